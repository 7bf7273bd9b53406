#pragma once

#include "sim/cluster.hpp"

namespace holdup::sim {

// Counts the copies on the peers' disks, to hold Healthy and `drained` to their word. Every check throws Violation.
// It goes by the stores alone, and not by what the peers tell each other.
class Census {
 public:
  explicit Census(Cluster& cluster) : cluster_(cluster) {}

  // Call every tick. Notes what budgets have let go.
  void observe();
  // Every segment that two peers have room for is on two disks, and every report on each disk with room for it.
  void check_healthy() const;
  // The peers that stay have all of this one's segments and reports, twice if two of them have room.
  void check_drained(const Machine& leaving, const std::vector<Machine*>& staying) const;
  // No store has evicted events while it keeps many older ones.
  void check_order(const Machine& machine) const;

  const Machine* slowed = nullptr;  // whose disk takes long over each call

 private:
  struct Retention {
    bool at_budget = false;
    SliceId too_old = 0;
    std::deque<SliceId> lately;  // what that has been
  };

  // The slices up to this one are of windows that do not fit in its budget.
  SliceId too_old_for(const Machine& machine) const;
  void tell_usage(const Machine& machine) const;
  // A drain needs only two peers that are current, so the others `may_lag`.
  void check_reports(const Machine& machine, bool may_lag) const;
  // Calls `visit` for each segment of each published window.
  void for_each_segment(
      const std::function<void(const std::string& job, StreamId, SliceId, const segment::Key&)>& visit) const;

  Cluster& cluster_;
  std::map<const Machine*, Retention> retention_;
  SliceId too_old_for_two_ = 0;  // at some time, for the budgets or disks of all peers but one
};

}  // namespace holdup::sim
