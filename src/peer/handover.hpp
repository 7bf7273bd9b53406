#pragma once

#include "cluster/keepers.hpp"
#include "peer/disks.hpp"
#include "peer/doubling.hpp"
#include "store/segment_store.hpp"

namespace holdup::peer {

// A peer that keeps raw events for a shorter time than two others do, for its budget or for its disk, has them copied
// to those before it evicts them. Otherwise the older events would have one copy, in a cluster that is Healthy.
// Peers of earlier releases do not, so the first peer that does sees to theirs too.
class Handover {
 public:
  Handover(cluster::Context& context, store::SegmentStore& store);

 private:
  // Where a store ends.
  struct Edge {
    WindowId evicted = 0;  // through this window
    WindowId oldest = 0;   // that it has; 0 if there is none
    WindowId next = 0;     // its next eviction goes through this one
    WindowId doomed = 0;   // the windows through this one are evicted, or soon will be; 0 while it has room
    WindowId instead = 0;  // likewise, while an export holds older ones. That passes, and so makes nobody an heir.
    WindowId evicted_instead = 0;
  };
  // Goes through the windows that one peer is about to evict, oldest first, and has other peers keep each.
  class Walk {
   public:
    Walk(cluster::Context& context, DoublingTerms terms);

    // It is to reach `aim`, need not go through `skipped`, and goes back to what follows `relied_on_after`.
    void direct(WindowId aim, WindowId skipped, WindowId relied_on_after);
    // Whether no published window up to this one rests on the owner.
    bool has_passed(WindowId window) const;

   private:
    WindowId next_of(const std::string& job) const;
    wire::Task<> play_round(WindowId aim);
    wire::Task<bool> hand_over(std::string job, std::set<cluster::Holding> holdings, WindowId aim, WindowId saved);

    cluster::Context& context_;
    const DoublingTerms terms_;
    WindowId skipped_ = 0;
    WindowId reached_ = 0, aim_ = 0;        // by the last round that was finished, and by any since
    std::map<std::string, WindowId> next_;  // for each job, as one with a backlog publishes old windows late
    std::set<wire::Address> asked_;         // by the round that is under way, if one is
    std::optional<wire::Scope> round_;
  };
  struct Estate {
    Estate(cluster::Context& context, const wire::Address& peer);

    const wire::Address owner;
    // The first may wait for an heir. Eviction does not, and the owner's copy may be the last.
    Walk doubling, rescue;
    bool has_heirs = false;  // two
    bool behind = false;
    Disks disks;  // as of the last review
  };

  WindowId last_published() const;
  Edge edge() const;
  Edge edge_of_older(const wire::Address& peer) const;
  // The peers that keep events for longer. Silent ones count too, if any other does.
  int count_heirs(const Estate& estate, const Edge& its) const;
  // `copied` is the oldest window of which the owner has lately taken a copy. Returns whether it has evicted too soon.
  bool review(Estate& estate, const Edge& its, WindowId copied) const;
  // The last window that no live peer has any events of, nor of an earlier one.
  WindowId gone_everywhere() const;
  wire::Task<> keep_reviewing();
  void review_wards();
  wire::Task<> keep_asking_older_peers();

  cluster::Context& context_;
  store::SegmentStore& store_;
  Estate own_;
  std::map<wire::Address, WindowId> evicted_by_older_;  // of the live peers whose Health has no `doomed`
  std::map<wire::Address, Estate> of_older_;
  wire::Scope scope_;
};

}  // namespace holdup::peer
