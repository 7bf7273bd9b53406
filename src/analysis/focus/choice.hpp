// Which of a large job's workers the judge reads. README.md explains it.
#pragma once

#include "analysis/focus/roll.hpp"
#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// `job` has more workers than its spec's `focus`. The result has that many, unless a cycle of waits needs more.
FocusAges choose_focus(const Case& job, const FocusAges& before);

}  // namespace holdup::analysis
