// One run of upkeep, and the steps that its operator may take.
#pragma once

#include <fmt/format.h>

#include <ranges>

#include "cluster/records.hpp"
#include "sim/census.hpp"

namespace holdup::sim::upkeep {

inline constexpr Nanos kUpkeepTick = 50 * kMillisecond;
// Pings, and a look at the disk.
inline constexpr Nanos kNewsSpreadsWithin = kSecond;
inline constexpr Nanos kStepWithin = 40 * kSecond;
inline constexpr Nanos kSlowDisk = 600 * kMillisecond, kSlowFor = 12 * kSecond;
// A peer reads again what has failed, after twice as long each time.
inline constexpr Nanos kReadAgainWithin = 15 * kSecond;
inline constexpr std::size_t kMostMachines = 9;
inline constexpr std::uint64_t kFewReportBytes = 16 * kKiB;
inline constexpr WindowId kFewReportWindows = 25;

class Upkeep {
 public:
  Upkeep(std::uint64_t seed, bool narrated, bool laid_out)
      : stage_(seed, narrated), layout_(laid_out ? Layout::draw(random_) : Layout{}) {}

  std::uint64_t play();
  std::uint64_t play_chores();

 private:
  struct Backups {
    std::map<Machine*, Disk::Image> disks;
    std::map<std::string, std::map<const Machine*, WindowId>> first_reports;  // by job
    LedgerServer ledger;                                                      // as of one of those
    Machine* unnamed = nullptr;  // it was added late, and no other copy has heard of it
  };

  // run.cpp
  std::uint64_t take_some_of(const std::vector<void (Upkeep::*)()>& steps);
  void pass(Nanos duration);
  void note_retirements();
  void tell_hazards();
  void await(const char* what, const std::function<bool()>& condition);
  void await_healthy();
  Machine& any_machine(const Machine* except = nullptr);
  void restart(Machine& machine, Machine::Settings settings);
  void empty(Machine& machine);
  cluster::PeerRecord record(const Machine& machine) const;
  void order_until(peer::Order order, const Machine& about, const std::function<bool()>& done);

  // disks.cpp
  void replace_disk();
  void replace_disk_behind_an_absence();
  void replace_disk_over_bad_links();
  void replace_disks();
  void squeeze_disk();
  void hang_disk();
  void damage_reports();
  void read_all(const Machine& machine);
  void fail_reads();

  // peers.cpp
  void give_up_and_return();
  void restart_in_turn();
  void replace_at_a_new_address();
  void give_up_keepers();
  void lower_and_raise_budgets();
  void drain();
  void retire(const std::vector<Machine*>& leaving, const std::vector<Machine*>& staying);
  void drain_full_disk();
  void drain_one_too_many(std::vector<Machine*>& leaving, std::vector<Machine*>& staying);

  // jobs.cpp
  void forget(Job& job);
  void end_jobs(std::size_t count);
  void rest_a_job();
  void deliver_backlog();
  void export_slowly();

  // backups.cpp
  Backups back_up_in_turn();
  Machine& change_peers();
  WindowId first_owed(const Machine& machine, const std::string& job, const std::map<const Machine*, WindowId>& firsts);
  void restore(Backups backups);
  void start_from(const Backups& backups, bool is_told, std::map<std::string, WindowId>& latest);
  void check_chains();

  Stage stage_;
  Random& random_ = stage_.random;
  const Layout layout_;
  Cluster cluster_{stage_, true, {}, layout_};
  const std::uint64_t tight_bytes_ = cluster_.settings.segment_bytes * 5 / 4;
  const Nanos disk_delay_ = random_.between(1, 5) * kMillisecond;
  const bool idle_ = random_.one_in(4);  // all jobs end before the changes
  bool is_restored_ = false;
  std::map<const Machine*, store::ReportStore::Surplus> retired_since_restore_;
  Machine* slowed_ = nullptr;
  Nanos slow_until_ = 0;
  Census census_{cluster_};
};

}  // namespace holdup::sim::upkeep
