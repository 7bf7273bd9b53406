// What part of its speed a fault leaves the job. A report's `gain` is the inverse.
//
// It is counted over the incident: the work that was done, against the work that was due. The symptom's throughput will
// not do for that, as it gives the job the benefit of every doubt so that nothing pages by chance.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// For a window with a finding, once `incident` has counted it, and while it still has the calm before it.
void follow_pace(const Case& now, const Verdict& verdict, Incident& incident);

}  // namespace holdup::analysis
