// An outage of the whole cluster, after which a slow ledger makes the backlog last. If nothing else is amiss, the
// present must come first: from 5 s after the return, every job with a backlog has a recent early answer at every peer.
#pragma once

#include "sim/cluster.hpp"

namespace holdup::sim {

class Outage {
 public:
  // It begins at once. `tick` lets a moment pass.
  Outage(Cluster& cluster, std::function<void()> tick);

  // Returns as the peers do. `meanwhile` is called before each tick.
  void sit_out(const std::function<void()>& meanwhile);
  // Throws Violation.
  void check_present();

 private:
  void check_answer(const Job& job, const Machine& machine);

  Cluster& cluster_;
  Stage& stage_ = cluster_.stage;
  std::function<void()> tick_;
  const bool kills_ = stage_.random.one_in(2);
};

}  // namespace holdup::sim
