#pragma once

#include "cluster/keepers.hpp"
#include "store/segment_store.hpp"

namespace holdup::peer {

// A peer that keeps raw events for a shorter time than two others do, for its budget or for its disk, has them copied
// to those before it evicts them. Otherwise the older events would have one copy, in a cluster that is Healthy.
class Handover {
 public:
  Handover(cluster::Context& context, store::SegmentStore& store);

 private:
  // Where this peer's store ends.
  struct Edge {
    WindowId evicted = 0;  // through this window
    WindowId oldest = 0;   // that it has; 0 if there is none
    WindowId doomed = 0;   // the windows through this one are evicted, or soon will be; 0 while it has room
  };

  Edge edge() const;
  bool has_heirs(const Edge& own) const;
  // The last window that no live peer has any events of, nor of an earlier one.
  WindowId gone_everywhere() const;
  wire::Task<> keep_reviewing();
  void start_after(WindowId window);
  wire::Task<> keep_handing_over();
  wire::Task<bool> hand_over();
  wire::Task<bool> hand_over(std::string job, std::set<cluster::Holding> holdings);

  cluster::Context& context_;
  store::SegmentStore& store_;
  WindowId settled_ = 0;                  // no copy of a window up to this one rests on this peer
  WindowId aim_ = 0;                      // the last window of the round that is under way; 0 calls that off
  std::map<std::string, WindowId> next_;  // where each job has got to in it
  wire::Scope scope_;
};

}  // namespace holdup::peer
