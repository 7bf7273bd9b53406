// Who talks to whom in the real job. Workers stand in rows of 32. Records move within a row, and each epoch's results
// down a column, so every output depends on every worker, at some sixty connections each in a job of a thousand.
#pragma once

#include <vector>

#include "base/units.hpp"

namespace holdup::synth {

inline constexpr std::uint32_t kRowWorkers = 32;

inline bool in_one_row(WorkerId a, WorkerId b) { return a / kRowWorkers == b / kRowWorkers; }
inline bool in_one_column(WorkerId a, WorkerId b) { return a % kRowWorkers == b % kRowWorkers; }
inline bool are_neighbours(WorkerId a, WorkerId b) { return in_one_row(a, b) || in_one_column(a, b); }

// The workers that stand in `relation` to `worker`, itself included, in order.
inline std::vector<WorkerId> mates(WorkerId worker, std::uint32_t workers, bool (*relation)(WorkerId, WorkerId)) {
  std::vector<WorkerId> found;
  for (WorkerId other = 0; other < workers; ++other) {
    if (relation(worker, other)) found.push_back(other);
  }
  return found;
}

}  // namespace holdup::synth
