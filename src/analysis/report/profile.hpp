// The stacks on a window's critical path. The time that the path spent in one worker's operator is shared equally among
// the stacks that were sampled there, so work that is off the path has no weight, however much of it there is.
#pragma once

#include "analysis/judge/case.hpp"
#include "analysis/report/json.hpp"

namespace holdup::analysis {

// Null if there are none. Its size has a bound.
Json profile_json(const Case& now);

}  // namespace holdup::analysis
