#pragma once

#include <set>

#include "cluster/keepers.hpp"
#include "replication/disks.hpp"
#include "replication/replicate.hpp"

namespace holdup::replication {

// Whether a window that is not sealed yet has a holder that `matches`.
bool unsealed_seat(const cluster::Context& context, const std::function<bool(const wire::Seat&)>& matches);

// Whether a peer that stays has found that one drained, and all the disks that it counted on stay and have lost
// nothing.
bool is_drained(const cluster::Context& context, const wire::Address& peer);
// What still keeps it from being drained, in words; nothing if it is drained, or is not a live peer that drains.
std::string drain_awaits(const cluster::Context& context, const wire::Address& peer);

// Restores two copies of sealed segments after a peer has died, restarted, found damage or begun to drain, and knows
// when another failure would be safe.
//
// A pass walks all that is not retired, newest first. As no peer deletes any of that, what a pass has shown stays true
// until a disk is lost.
//
// A peer that drains takes no part in deciding that it is drained, as its disk may be why it is leaving. It lists what
// it has, from memory, and is read only for what no other peer has. The first in line of those that stay does the rest.
class Repair {
 public:
  Repair(cluster::Context& context, store::ReportStore& reports);

  // What is left of the failure that this peer came back from, or joined after, in words. Once nothing is, it stays so.
  const std::string& recovering() const { return recovering_; }
  // Whether a lost peer's windows are still unsealed, or some retained segments, reports or pins may be on one disk
  // only.
  bool under_way() const;

  // Rises whenever a peer comes, goes, restarts or changes its duty.
  std::uint64_t lineup() const { return lineup_; }
  // Every pinned incident had two copies on peers that stay, as of that lineup. Until told, it takes there to be none.
  void note_pins_doubled(std::uint64_t lineup) { pins_doubled_ = lineup; }

 private:
  // One pass over all retained windows. What it shows stays true while only new peers are added.
  struct Pass {
    std::optional<Disks> disks;  // nothing once one of them has been lost, or one that it did not hear is back
    wire::Address leaver;        // if it is for that peer's drain, in which no draining peer's copy counts
    std::set<wire::Address> unheard;
    bool succeeded = false;
    bool thin = false;  // it has left some window with too few copies, for want of peers to take them

    // Returns whether the pass can go on.
    bool note(Replicated outcome);
    void review(const cluster::Context& context);
    bool holds() const { return succeeded && !thin && disks; }
  };

  struct Drain {
    Pass pass;
    std::uint64_t boot = 0;  // the leaver's
    ledger::Revision began = 0;
    bool ended = false;  // only the loss of a disk that stays can undo that
  };

  wire::Task<> recover();
  wire::Task<> keep_reviewing();
  wire::Task<> keep_repairing();
  wire::Task<> keep_draining();

  Pass begin_pass() const;
  bool first_in_line(const Disks& among) const;
  // Whether some peer's pass holds for the disks as they are now.
  bool passed_somewhere() const;
  // Raw events and pins.
  bool events_doubled() const;
  // Whether those peers have fetched what they lacked of all live peers' reports.
  bool reports_compared(const Disks& among) const;
  bool never_had_a_job() const;
  bool peer_away() const;
  bool lost_seats() const;
  bool pins_doubled() const { return pins_doubled_.value_or(lineup_) == lineup_; }
  // The disks that stay and can be written to. One that cannot fetches nothing, just as a peer that is down.
  Disks heirs() const;
  // What is left of a drain whose raw events have been copied, in words.
  std::string rest_of(const Drain& drain) const;

  wire::Task<bool> replicate_needed(Pass& pass);
  wire::Task<bool> replicate_retained(Pass& pass);

  cluster::Context& context_;
  store::ReportStore& reports_;
  std::string recovering_;
  Pass repair_;
  std::map<wire::Address, Drain> drains_;  // none is erased, as a pass may be at work on it
  Nanos lost_at_;                          // when a disk last was
  std::uint64_t lineup_ = 1;
  std::optional<std::uint64_t> pins_doubled_;
  wire::Scope scope_;
};

}  // namespace holdup::replication
