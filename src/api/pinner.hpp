#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>

#include "api/backend.hpp"
#include "api/bundles.hpp"
#include "api/index.hpp"
#include "api/pin_plan.hpp"
#include "api/pin_store.hpp"
#include "traces/bundle.hpp"
#include "wire/credentials.hpp"

namespace holdup::api {

// Pins a bundle of each incident's onset before its raw events age out, on a thread of its own. It keeps to a
// pace, and not to a low priority, which on busy cores would let the events go first.
//
// Peers do not confer. Each sees the same incidents, and pins those for which it is one of the few peers that rank
// highest by a hash of the peer, the job and the onset, of those with a quota and the job's reports. If no pin turns
// up, the next few step in. Each also lists the others' pins now and then, and whenever the peers change, and takes its
// share of the copies that are missing (plan_pin_copies). A pin that has to make way is deleted only once the others
// have copied it, or would not keep it, and the ledger has retired it.
//
// A needless copy would evict a pin for good. So a peer that comes late to an onset, as after a restart, first looks at
// the others' shelves.
class Pinner {
 public:
  Pinner(Backend& backend, Index& index, PinStore& store, std::optional<wire::Credentials> credentials);

  // Onsets that this peer should have pinned and could not. Thread-safe.
  std::uint64_t failures() const { return failures_; }
  // The cluster's pins for whose other copies the quotas have no room, as last listed. Thread-safe.
  std::uint64_t past_quotas() const { return past_quotas_; }

 private:
  struct Plan {
    Windows windows;
    Keep keep;
    bool revisited = false;  // an earlier boot may have dealt with the onset
  };
  enum class Copying { nothing, all_but_the_latest, all };
  enum class Need { none, unknown, pin };
  struct Progress {
    WindowId next = 0;              // onsets before this have been dealt with
    int tries = 0;                  // at the next onset
    WindowId revisits_through = 0;  // the job's last report when this boot first saw it
    std::shared_ptr<void> lease;    // on the events of the next onset, while that waits its turn
  };
  // An onset that other peers are to pin, or whose events were out of reach.
  struct Awaited {
    std::string job;
    WindowId onset = 0;
    Plan plan;
    std::chrono::steady_clock::time_point since;
    int tries = 0;
  };

  void run(const std::stop_token& stop);
  // If many onsets wait for this peer, leases their events, which could be retired before their turn.
  void lease_waiting(std::map<std::string, Progress>& progress, const peer::Status& status);
  std::optional<Incident> next_incident(const store::ReportStore::Range& job, Progress& progress,
                                        const peer::Status& status);
  void visit(const store::ReportStore::Range& job, Progress& progress, peer::Status& status,
             const std::stop_token& stop);
  // Without the peers that keep no pins.
  peer::Status with_quotas(peer::Status status) const;
  Windows of_one_engine(const std::string& job, Windows windows, WindowId onset);
  void write_pin(const std::string& job, WindowId onset, Plan planned, const std::stop_token& stop);
  // Whether the quotas, as last listed, give all keepers' pins of an onset the same width.
  bool keepers_write_alike() const;
  // Pins it, if that has fallen to this peer. Returns whether there is nothing more to do about it.
  bool settle(Awaited& awaited, const peer::Status& status, const std::stop_token& stop);
  void give_up(const std::string& job, WindowId onset, const std::exception& error);
  Plan plan(const Incident& incident, bool smallest) const;
  bool holds(const std::string& job, Windows windows) const;
  // Whether the onset still lacks a pin, by the shelves as last listed.
  Need need_of(const std::string& job, WindowId onset, const Plan& planned, const peer::Status& status) const;
  // Returns why some live peer's could not be listed.
  std::string list_shelves(const peer::Status& status, const std::stop_token& stop);
  void list_last_copies(const std::string& failed);
  // Makes some of this peer's share of the missing copies. Returns whether none was missing anywhere.
  bool copy_missing(const peer::Status& status, Copying copying, const std::stop_token& stop);
  // Deletes the pins that are leaving, but for those that another peer may still be about to copy.
  void retire_leaving(bool all_listed, const std::vector<PinCopy>& plan);
  // Lets go of the copies that it displaces, unless another peer has just let go of its own. Returns whether it has.
  bool make_way(const PinCopy& copy, const std::stop_token& stop);
  // From any peer whose copy is sound. Returns why it could not.
  std::string make_copy(const PinCopy& copy, const std::stop_token& stop);
  // Returns what was kept, and how long that took, in words.
  std::string pin(PinId id, const std::function<void(const traces::ByteSink&)>& write, const std::stop_token& stop);
  void sleep_until(std::chrono::steady_clock::time_point time, const std::stop_token& stop);

  Backend& backend_;
  Index& index_;
  PinStore& store_;
  const std::optional<wire::Credentials> credentials_;
  std::atomic<std::uint64_t> failures_ = 0, past_quotas_ = 0;
  std::vector<PeerShelf> shelves_;  // as last listed
  std::map<PinId, std::chrono::steady_clock::time_point> leaving_since_;
  std::chrono::steady_clock::time_point leased_at_, shelves_at_, started_at_ = std::chrono::steady_clock::now();
  bool may_lack_copies_ = false;  // of a pin since the last listing, as its keepers may not write just the same
  bool lacks_copies_for_certain_ = false;  // as last listed: no keeper is about to write them
  std::vector<Awaited> awaited_;
  std::chrono::steady_clock::time_point set_aside_at_;  // when a pin last was
  std::string copy_failure_;
  std::mutex mutex_;
  std::condition_variable_any stopped_;
  std::jthread thread_;
};

// Whether `status.self` is in one of the first teams to pin this onset. Each team is just enough peers for its copies.
bool is_keeper(const peer::Status& status, const std::string& job, WindowId onset, int teams = 1);

}  // namespace holdup::api
