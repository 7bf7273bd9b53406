#pragma once

#include <memory>

#include "assembler/split_rule.hpp"
#include "base/cpu_use.hpp"
#include "base/memory_budget.hpp"
#include "base/settings.hpp"
#include "cluster/manifest.hpp"
#include "ledger/ledger.hpp"
#include "peer/status.hpp"
#include "store/report_store.hpp"
#include "store/segment_store.hpp"
#include "wire/loop.hpp"
#include "wire/rpc.hpp"

namespace holdup::peer {

class Retrieval;

// One boot of a peer: all of its protocol logic, on whatever loop, network, ledger and disks it is given. It belongs
// to the loop's thread. Stop the loop before destroying it, and destroy the router straight after.
class Node {
 public:
  static constexpr std::size_t kFleetAbove = 32;

  struct Options {
    wire::Address address;
    MemoryBudget memory;
    std::filesystem::path crash_file;  // see cluster::CrashRecord
    // The state of this peer's ledger member, if it has one that does not vote. The peer is then not ready.
    std::function<std::string()> member_trouble = [] { return ""; };
    // Why this peer takes no part in the ledger that it has found, if it does not.
    std::function<std::string()> ledger_refusal = [] { return ""; };
    // Called once if its seat was taken, and whatever took it has gone. Only a new boot can enrol again.
    std::function<void()> start_again = [] {};
    std::function<bool()> member_votes = [] { return false; };
    // Whether the disk works, as far as something other than the stores can tell.
    std::function<bool()> disk_passes_probe = [] { return true; };
    std::function<std::string()> warning = [] { return ""; };  // as in PeerState
    std::string zone;                                          // these two as in cluster::PeerRecord
    int tolerate = 1;
    assembler::SplitRule split;
    bool early_answers = true;
    std::function<void(const std::string& job, const std::string& answer)> on_present;  // see early::OnPresent
    std::size_t fleet_above = kFleetAbove;           // running jobs; see cluster::Keeping
    std::optional<std::uint64_t> least_shed_weight;  // in place of cluster::kLeastShedWeight
    std::function<CpuUse()> measure_cpu;             // these two as in assembler::AdmissionControl
    std::size_t assured_jobs = kFleetAbove;
    std::function<Nanos()> loop_time;  // for which the loop's thread has run
    cluster::CellNumber cell = 0;      // these two as in cells::Membership
    std::vector<wire::Address> cell_seeds;
  };

  Node(Options options, wire::Loop& loop, wire::Network& network, wire::Router& router, ledger::Ledger& ledger,
       store::SegmentStore& segments, store::ReportStore& reports);
  ~Node();

  // The fields about the ledger's members are left empty.
  Status status(bool with_jobs = true);
  // Whether the ledger has a later boot at this peer's address.
  bool is_displaced() const;
  // As cluster::Roll judges them.
  std::set<wire::Address> starved_peers() const;
  // Returns once it hears from the ledger, or after `timeout`.
  wire::Task<> wait_for_ledger(Nanos timeout);
  // A node that is never told takes there to be no pins.
  void note_pins(PinState pins);
  wire::Task<bool> retire_pins(std::vector<std::string> names);           // see api::Backend
  wire::Task<std::string> early_answer(std::string job, WindowId after);  // likewise
  cluster::CellNumber cell_of(const std::string& job) const;              // these two as in api::Backend
  std::vector<std::string> names_in(cluster::CellNumber cell) const;
  Retrieval& retrieval();
  // These throw Error; see api::Backend.
  void check(Order order, const wire::Address& peer) const;
  wire::Task<std::string> administer(Order order, wire::Address peer);
  wire::Task<std::string> accept_pace(std::string job);
  wire::Task<ObjectiveTexts> update_objectives(std::string job, std::optional<std::string> ordered);
  wire::Task<std::string> dismiss_workers(std::string job, std::set<WorkerId> workers);

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::peer
