#pragma once

#include "synth/mesh.hpp"

namespace holdup::synth {

// Runs this process's workers of the fraud-scoring job, each on a thread, until the job ends or any of its processes
// is stopped. `load` is the share of a core that a healthy worker computes for; 0 chooses one that leaves the machine
// well unsaturated. Throws Error.
Outcome run_real_job(const Settings& settings, const Placement& placement, double load, Control& control);

}  // namespace holdup::synth
