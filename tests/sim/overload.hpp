#pragma once

#include "sim/cluster.hpp"

namespace holdup::sim {

// Leaves all peers short of time for analysis, or all sources short of bandwidth, or both, by a degree that changes now
// and then. It runs beside whatever faults there are.
class Overload {
 public:
  explicit Overload(Cluster& cluster) : cluster_(cluster) {}

  // Call every tick, as peers and processes come and go.
  void sustain();
  void end();

 private:
  void apply();

  Cluster& cluster_;
  Nanos survey_time_ = 0, blob_time_ = 0;
};

}  // namespace holdup::sim
