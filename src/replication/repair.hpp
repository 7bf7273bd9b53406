#pragma once

#include <set>

#include "cluster/keepers.hpp"
#include "replication/disks.hpp"
#include "replication/replicate.hpp"

namespace holdup::replication {

// Whether a window that is not sealed yet has a holder that `matches`.
bool unsealed_seat(const cluster::Context& context, const std::function<bool(const wire::Seat&)>& matches);

// Whether that peer says that it is drained, and all the disks that it has counted on stay and have lost nothing.
bool is_drained(const cluster::Context& context, const wire::Address& peer);

// Restores two copies of sealed segments after a peer has died, restarted, found damage or begun to drain, and knows
// when another failure would be safe.
//
// A pass walks all that is not retired, newest first. As no peer deletes any of that, what a pass has shown stays true
// until a disk is lost.
class Repair {
 public:
  Repair(cluster::Context& context, const store::SegmentStore& segments, store::ReportStore& reports);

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
    bool staying_only = false;   // a draining peer's copy does not count
    std::set<wire::Address> unheard;
    bool succeeded = false;
    bool thin = false;  // it has left some window with too few copies, for want of peers to take them

    // Returns whether the pass can go on.
    bool note(Replicated outcome);
    void review(Disks now);
    bool holds() const { return succeeded && !thin && disks; }
  };

  wire::Task<> recover();
  wire::Task<> keep_reviewing();
  wire::Task<> keep_repairing();
  wire::Task<> keep_draining();

  Pass begin_pass(bool staying_only) const;
  bool first_in_line() const;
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
  bool draining() const;
  bool still_seated() const;
  // What still keeps this peer from being drained, in words; nothing if it is drained or not draining.
  std::string drain_awaits() const;

  wire::Task<bool> replicate_needed(Pass& pass);
  wire::Task<bool> replicate_retained(Pass& pass);

  cluster::Context& context_;
  const store::SegmentStore& segments_;
  store::ReportStore& reports_;
  std::string recovering_;
  Pass repair_, drain_;
  ledger::Revision drain_began_ = 0;
  Nanos lost_at_;  // when a disk last was
  std::uint64_t lineup_ = 1;
  std::optional<std::uint64_t> pins_doubled_;
  wire::Scope scope_;
};

}  // namespace holdup::replication
