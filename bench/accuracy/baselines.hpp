// Two simpler ways to pick a culprit. They rank, and never decline to accuse, so they are asked only about windows
// that have a culprit, and are given true clocks and every event.
#pragma once

#include "world.hpp"

namespace holdup::accuracy {

// A worker's own work, or, with `to`, a link.
struct Activity {
  WorkerId worker = 0;
  std::optional<WorkerId> to;

  auto operator<=>(const Activity&) const = default;
  // Generous: any part of a faulty host will do, and so will the worker behind a faulty network card.
  bool points_at(const Fault& fault) const;
};

struct Baselines {
  Activity busiest;        // what a dashboard shows
  Activity participation;  // SnailTrail's: on the most paths across the window, weighted by length
};

// One for each window of an undistorted trace.
std::vector<Baselines> run_baselines(const Trace& trace, WorkerId workers, WindowId windows);

}  // namespace holdup::accuracy
