// What a survey tells of a worker's runs.
#pragma once

#include "analysis/slice/draft.hpp"
#include "analysis/slice/timeline.hpp"

namespace holdup::analysis {

// Fills the timeline's `uses`, and its summary's `busy` and `aside`. A run that opens the slice began at `since`, which
// counts from the slice's start.
void total_runs(Draft& draft, WorkerId worker, Nanos since, Timeline& line);

// Fills the summary's `awaited` and `awaited_for`. Returns the places of the receives that ended a longer loop than any
// before them.
std::vector<std::uint32_t> find_awaited(const Draft& draft, std::size_t workers, WorkerSummary& summary);

}  // namespace holdup::analysis
