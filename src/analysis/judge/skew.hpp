// More work is skew only if something imposes it, and it limits the job. A worker also does more than its like when it
// clears a backlog, or has time to spare for background work.
#pragma once

#include "analysis/judge/contrast.hpp"

namespace holdup::analysis {

// `finding` has its culprit, witness and excess.
Strength weigh_skew(const Case& now, const Workload& load, const Contrast& c, const Finding& finding,
                    const Standing& standing);

}  // namespace holdup::analysis
