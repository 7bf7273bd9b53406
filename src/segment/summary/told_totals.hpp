// What a summary tells of a worker's results, its tasks and the message that it waits for. A worker that tells of none
// of them costs one pass over its outputs.
#pragma once

#include "segment/summary.hpp"
#include "segment/summary/draft.hpp"

namespace holdup::segment {

// Fills the summary's `results`, `tasks` and `expected`, for the slice that opens in `opening` at `start`.
void total_told(const Draft& draft, const State& opening, Nanos start, Summary& summary);

}  // namespace holdup::segment
