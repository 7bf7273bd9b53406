// Jobs that work on demand, such as a Dask cluster, which run whatever their users submit whenever they do.
//
// Such a job is elastic, and has a *dispatcher*: a worker that takes the others' answers, and alone tells how much work
// is unfinished as its backlog. To have been given nothing is then no fault. Nor is the pace of one program the measure
// of the next, so the job's past begins again with other work, and after a long rest. What is known of its machines
// stays.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// Replaces a verdict that comes only of a rest, or of a change of work.
void allow_for_demand(const Case& now, Verdict& verdict);

// Whether it has a dispatcher, which has had nothing to give out for some time.
bool is_at_rest(const Case& now);

}  // namespace holdup::analysis
