// A survey's first step, which is all that a large slice does for every worker and every message.
#pragma once

#include "analysis/slice/survey_steps.hpp"
#include "analysis/slice/timelines.hpp"

namespace holdup::analysis {

// For each of the parts, which are as from Timelines::divide.
std::vector<Totals> take_totals(Timelines& lines, bool sampled, std::span<const std::vector<WorkerId>> parts);
// As one part.
Totals take_totals(Timelines& lines, bool sampled);

}  // namespace holdup::analysis
