// Step 7: why the culprit is slow, from its vital signs, and whether a restart would help.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// For how long its process was stopped or throttled, and with `or_queued` its thread also waited for a core. Nothing
// if that is not known.
std::optional<Nanos> time_stopped(const WorkerFacts& worker, bool or_queued);

// Sets the finding's cause and frame. Excess that is in a wait for an outside system becomes `slow_dependency`.
void find_cause(const Case& now, Finding& finding);

// `windows` is how long it has lasted.
bool restart_helps(const Finding& finding, int windows);

}  // namespace holdup::analysis
