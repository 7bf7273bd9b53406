// What is expected of a machine among many whose hosts take some of their time.
//
// One of those is always the slowest, and has the path. If it recovered, the next in line would take its place. So the
// job has lost to such a machine only what it is slower than that one, or what it has fallen behind by. The rest is the
// job's usual, and makes a note at most.
#pragma once

#include "analysis/judge/hierarchy.hpp"
#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {

// Leaves each of `workers` the excess that the job would gain without it, and brings the crowd in `next` up to date.
void allow_for_the_crowd(const Case& now, const Symptom& symptom, std::vector<Witness>& workers, Past& next);

// Whether the job has such a crowd, in which the next in line is markedly slow.
bool has_a_crowd(const Case& now);
// Whether the worker's machine is one of that crowd in this window.
bool is_in_the_crowd(const Case& now, WorkerId id);
// Whether it names a machine of that crowd, for the time that its host takes.
bool is_of_the_crowd(const Case& now, const Finding& finding);

}  // namespace holdup::analysis
