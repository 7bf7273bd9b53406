// What shows that a job goes on, beside its outputs. A result may need a whole graph of tasks, or a rare match.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// Whether one worker deals out the job's tasks, takes their results, and tells how many are unfinished.
bool has_driver(const Case& now);

// Whether its outputs have a rhythm to be held to. A few that happen to be near each other give none.
bool has_due_outputs(const Member& member);

// Notes whether the driver's unfinished tasks have become fewer.
void follow_tasks(const Case& now, StallPast& past);

// Whether they have lately. `past` is as `follow_tasks` left it.
bool finishes_tasks(const Case& now, const StallPast& past);

// While a query outlasts the job's usual ones and its tasks get done: the work that those do at their usual cost, times
// the usual. It is at most 1. A larger query has its results later, and loses no time.
std::optional<Ratio> pace_of_a_long_query(const Case& now, const Past& next);

// The worker that has an elastic job's tasks, if it waits for an outside system and no other worker does anything.
std::optional<WorkerId> find_unserved(const Case& now);

// The crews whose outputs come only by chance, and which work through their input as it comes.
std::set<WorkerId> find_sifting_crews(const Case& now);

// When the outputs of such a crew are overdue all the same. A few gaps say little of how long one may be.
constexpr Nanos rarely_overdue(Nanos usual) { return std::max(times(usual, kRarelyOverdue), kLongestPhase); }

}  // namespace holdup::analysis
