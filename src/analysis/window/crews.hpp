// A crew is the workers that have had to do with one another, by messages, waits or collectives. It tells the job
// proper from a compactor or a pair of heartbeat threads, which are busy whatever becomes of the rest.
#pragma once

#include "analysis/window/observation.hpp"

namespace holdup::analysis {

// For each worker, the lowest-numbered of its crew. `before` is that from the last window, or empty.
std::vector<WorkerId> join_crews(const Observation& seen, std::vector<WorkerId> before);

}  // namespace holdup::analysis
