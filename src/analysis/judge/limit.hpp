// The stage that limits a job, where nothing smaller does.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// The stage whose round has so few tasks that half of the job's workers idle, if there is one. Only long tasks
// give it an excess. Brings the rounds in `next` up to date.
std::optional<Finding> find_narrow_stage(const Case& now, Past& next);

// A harm with no culprit goes to the stage that has most of the path, with what has changed in that stage: it has fewer
// tasks, more records, dearer records or more uneven runs. The harm has been tested already, so this needs no test.
void name_the_limit(const Case& now, Verdict& verdict);

}  // namespace holdup::analysis
