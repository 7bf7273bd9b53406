// Lets a large job's steps use several cores. They read every worker's row, and a report waits for each in turn.
//
// A process has one set of helper threads. A step that finds them taken runs alone, as the cores are then busy anyway.
// No result may depend on how the workers are divided, or on which thread takes which turn.
#pragma once

#include <functional>
#include <vector>

#include "base/units.hpp"

namespace holdup::analysis {

struct WorkerRange {
  WorkerId first = 0, end = 0;
};

// A range of fewer workers is done before another thread has woken.
inline constexpr std::size_t kLeastRangeWorkers = 1024;

// For the whole process, which begins with one core. No step may be under way.
void use_cores(unsigned cores, std::size_t least_range_workers = kLeastRangeWorkers);

// So many workers, divided among the cores. There is at least one range.
std::vector<WorkerRange> ranges_of(std::size_t workers);

// Calls `turn` with every number below `count`: side by side, if a job of so many workers has several ranges. The turns
// draw on the caller's Allowance, and leave its LastWords. If some throw, it rethrows what the lowest threw.
void side_by_side(std::size_t workers, std::size_t count, const std::function<void(std::size_t)>& turn);

// Calls `visit` with every worker's index.
void for_each_worker(std::size_t workers, auto visit) {
  const std::vector<WorkerRange> ranges = ranges_of(workers);
  side_by_side(workers, ranges.size(), [&](std::size_t i) {
    for (WorkerId id = ranges[i].first; id < ranges[i].end; ++id) visit(id);
  });
}

// What `work` gives for each range of so many workers, in order.
template <class Work>
auto map_ranges(std::size_t workers, Work work) {
  const std::vector<WorkerRange> ranges = ranges_of(workers);
  std::vector<std::invoke_result_t<Work, WorkerRange>> results(ranges.size());
  side_by_side(workers, ranges.size(), [&](std::size_t i) { results[i] = work(ranges[i]); });
  return results;
}

}  // namespace holdup::analysis
