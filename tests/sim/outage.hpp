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
  // Before `sit_out`: each process's links have so little to spare that its backlog clears slowly.
  void thin_links();
  // Two peers or more restart, up to three times, while the backlog lasts. No event may be lost, and no report be
  // partial. Throws Violation.
  void restart_during_backlog();

 private:
  void pass(Nanos time);
  void check_nothing_lost();
  void check_answer(const Job& job, const Machine& machine);

  Cluster& cluster_;
  Stage& stage_ = cluster_.stage;
  std::function<void()> tick_;
  const Nanos began_ = stage_.world.now();
  const bool kills_ = stage_.random.one_in(2);
};

}  // namespace holdup::sim
