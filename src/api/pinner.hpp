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
// up, the next few step in. Each also lists the others' pins now and then, and whenever the peers change, and does its
// part of the plan that they all make (pin_plan.hpp). It first stops offering a copy that the plan does not give it,
// and deletes that once a later listing shows the others to have done their part, and the ledger has retired it. So a
// pin that any peer offers is on enough disks throughout.
//
// A needless copy would evict a pin for good. So a peer that comes late to an onset, as after a restart, first looks at
// the others' shelves.
class Pinner {
 public:
  Pinner(Backend& backend, Index& index, PinStore& store, std::optional<wire::Credentials> credentials);

  // Onsets that this peer should have pinned and could not. Thread-safe.
  std::uint64_t failures() const { return failures_; }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr Nanos kKeepersTake = 8 * kSecond;  // as a rule, from a pin's last window

  struct Plan {
    Windows windows;
    Keep keep;
    bool revisited = false;  // an earlier boot may have dealt with the onset
  };
  enum class Copying { nothing, all_but_the_latest, all };
  struct Tended {
    bool listed = false;
    bool settled = false;  // no peer has anything left to do, and no pin is being written
    bool awaits_others = false;
    bool copied = false;  // every pin has the copies that the quotas have room for
    std::string trouble;  // as in Backend
  };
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
    Clock::time_point since;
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
  // Pins it, if that has fallen to this peer. Returns whether there is nothing more to do about it.
  bool settle(Awaited& awaited, const peer::Status& status, const std::stop_token& stop);
  void give_up(const std::string& job, WindowId onset, const std::exception& error);
  Plan plan(const Incident& incident, bool smallest) const;
  bool holds(const std::string& job, Windows windows) const;
  // Whether the onset still lacks a pin, by the shelves as last listed.
  Need need_of(const std::string& job, WindowId onset, const Plan& planned, const peer::Status& status) const;
  // Returns what was kept, and how long that took, in words.
  std::string pin(PinId id, const std::function<void(const traces::ByteSink&)>& write, const std::stop_token& stop);
  void sleep_until(Clock::time_point time, const std::stop_token& stop);
  // A peer whose disk has failed still lists its pins, from memory.
  static bool has_shelf(const peer::PeerState& peer) { return peer.live && !peer.disk_failed; }

  // In pinner_copying.cpp.
  // Returns why some live peer's could not be listed.
  std::string list_shelves(const peer::Status& status, const std::stop_token& stop);
  // Lists the shelves, and does some of this peer's part of the plan. Returns what it found before that.
  Tended tend(const peer::Status& status, Copying copying, const std::stop_token& stop);
  Tended review(const PinPlan& plan, const PinTerms& terms, std::string failure) const;
  // Deletes the pins that are leaving, once they are in place by that plan or have waited too long.
  void retire_leaving(const std::optional<PinPlan>& plan);
  // From any peer whose copy is sound. Returns why it could not.
  std::string make_copy(const PinCopy& copy, const std::stop_token& stop);
  // The new pins that their other keepers are still to write, by the shelves as last listed.
  std::set<PinId> being_written(const peer::Status& status) const;

  Backend& backend_;
  Index& index_;
  PinStore& store_;
  const std::optional<wire::Credentials> credentials_;
  std::atomic<std::uint64_t> failures_ = 0;
  std::vector<PeerShelf> shelves_;  // as last listed, with its own first
  std::map<PinId, Clock::time_point> leaving_since_;
  Clock::time_point leased_at_, shelves_at_, started_at_ = Clock::now();
  bool may_lack_copies_ = false;  // of a pin since the last listing
  WindowId started_in_ = 0;
  std::vector<Awaited> awaited_;
  std::string copy_failure_;
  std::mutex mutex_;
  std::condition_variable_any stopped_;
  std::jthread thread_;
};

// Whether `status.self` is in one of the first teams to pin this onset. Each team is just enough peers for its copies.
bool is_keeper(const peer::Status& status, const std::string& job, WindowId onset, int teams = 1);

}  // namespace holdup::api
