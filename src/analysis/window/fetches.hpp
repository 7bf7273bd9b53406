// A source that waits for a broker is either short of input or slow to get it. Only its backlog tells which.
#pragma once

#include <optional>

#include "analysis/window/observation.hpp"

namespace holdup::analysis {

// The records of the runs that it finished in the window, in the operator that had most.
std::int64_t records_read(const WorkerFacts& source);
// Whether it tells its backlog, and has next to none. A source usually reads `usual_read` records in a window.
bool has_caught_up(const WorkerFacts& source, std::int64_t usual_read);

// The window with the outside waits of each source that has caught up as waits for input; or nothing if it has none.
std::optional<Observation> with_fetches_as_input(const Observation& original, std::int64_t usual_read);

}  // namespace holdup::analysis
