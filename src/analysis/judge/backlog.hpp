// A worker that has fallen behind will later do more than its like, which looks just like a hot key. Under
// back-pressure its backlog waits at the senders, where no event shows it, so it is reckoned from what the worker
// missed.
#pragma once

#include "analysis/judge/workload.hpp"

namespace holdup::analysis {

// Updates the history's `debts` and `recovering`. Its tracks must be this window's.
void reckon_backlogs(const Case& now, const Workload& load, History& next);

}  // namespace holdup::analysis
