// Finds the sources whose input has stopped, when that is what holds the job up.
#pragma once

#include "analysis/judge/verdict.hpp"
#include "analysis/judge/wait_graph.hpp"

namespace holdup::analysis {

std::vector<Finding> find_quiet_sources(const WaitGraph& waits);

// Whether a stream has done all that it was given: its readers tell that nothing is unread, and no work is held.
bool only_lacks_input(const Case& now, const Verdict& verdict);

}  // namespace holdup::analysis
