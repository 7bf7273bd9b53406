#pragma once

#include "cluster/context.hpp"

namespace holdup::assembler {

// Keeps spans appended a little ahead of cluster time, and tells sources about them. Peers join and leave the cluster
// by being in or out of the next span.
class Planner {
 public:
  // How far back the first span, or one after an outage, reaches: sources buffer no more than this.
  static constexpr WindowId kReachBackWindows = 300;

  explicit Planner(cluster::Context& context);

 private:
  wire::Task<wire::Locate::Reply> locate(wire::Locate request);
  wire::Task<> keep_ahead();
  // Empty unless at least two peers can take segments.
  std::vector<wire::Seat> choose_seats() const;

  cluster::Context& context_;
  wire::Scope scope_;
};

}  // namespace holdup::assembler
