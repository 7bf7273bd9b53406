// Which of the workers that have no time to spare holds the job up.
//
// A worker's *overtime* is the time for which it has worked beyond its usual since it last had any to spare. That grows
// with the queue before it, whether its work is dearer or more, and any part of a window shows it. Among many machines,
// some have a *burst* of overtime in every window. Those pass, so what counts there is overtime that outlasts them.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// Among fewer workers, bursts that keep coming are a fault that moves or returns.
inline constexpr int kLeastCrowd = 32;

// Adds the window to the overtime of `members`.
std::vector<Member> add_overtime(const Observation& seen, const Past& past, std::vector<Member> members);

// The overtime that few of the job's bursts exceed; or 0, unless it is large and they keep coming.
Ratio usual_burst_of(const Past& past, const JobTotals& totals);

// Brings the bursts in `next` up to this window.
void note_bursts(const Case& now, Past& next);

// Whether it has overtime, in a job that has bursts.
bool is_in_overtime(const Case& now, WorkerId id);
// Whether it accuses such a worker, or its machine.
bool has_overtime(const Case& now, const Finding& finding);

// The part of its busy time that may count against the job, though no path leads through it. Time is lost only once, so
// in a job that has bursts this is little for all but the worker that is furthest behind.
Ratio claim_of(const Case& now, WorkerId id);

}  // namespace holdup::analysis
