// Asks peers for early answers all through a run, and holds those to their rules:
//  - An early answer is marked, and cannot be chained on.
//  - One that lacks somebody is no all-clear.
//  - One that claims to lack nobody has all the events of each process that had registered by its window's close.
// That no report depends on one is the oracle's check that reports replay.
#pragma once

#include "sim/cluster.hpp"

namespace holdup::sim {

class EarlyReader {
 public:
  explicit EarlyReader(Cluster& cluster) : cluster_(cluster) {}

  // Of any peer, about any job.
  void ask();
  // Throws Violation. Call it once the jobs have delivered all that they will.
  void check() const;

 private:
  Cluster& cluster_;
  // A peer's task may outlive this.
  std::shared_ptr<std::set<std::string>> answers_ = std::make_shared<std::set<std::string>>();
};

}  // namespace holdup::sim
