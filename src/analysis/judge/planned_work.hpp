// Work that the job itself has marked as planned, such as a checkpoint or an evaluation.
//
// While it holds the job up, the window is an interlude (recess.hpp) with no finding: the job has not stopped, and the
// worker that does the work is no straggler. A worker that is lost or frozen meanwhile, a deadlock, and a fault that
// the job already had all stay the verdict. Planned work that is in every step is ordinary work, and excuses nothing.
//
// Work that lasts beyond its stated limit, or without one far beyond its earlier runs, is a finding and a harm.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// Returns whether planned work has decided the window, so that nothing need be guessed about a recess.
bool allow_for_planned_work(const Case& now, Verdict& verdict);

inline bool is_overrun(const Finding& finding) { return finding.evidence.measure == "planned_ms"; }

}  // namespace holdup::analysis
