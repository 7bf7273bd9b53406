// The vital signs that a kernel would give for a simulated job.
#pragma once

#include "plan.hpp"

namespace holdup::accuracy::grammar {

// Adds them to the history's trace, at the end of each slice. `faults` are those that it ran with, besides its quirks.
void add_vitals(History& history, const Plan& plan, std::vector<Fault> faults, Random& random);

}  // namespace holdup::accuracy::grammar
