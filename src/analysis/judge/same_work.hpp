// Whether two measurements are of the same work. Only then does a difference between them speak against a machine.
//
// A run takes some time for each record, and some whatever its size. So a record costs more in a small run than in a
// large one, on the same machine. But a slow worker has smaller runs too, if a timer cuts them. And records differ, so
// a few long runs may be costly ones.
#pragma once

#include "analysis/judge/speeds.hpp"
#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {

// The instance's records are dearer than its like's only in that it is given far fewer for each run.
bool has_only_smaller_runs(const Case& now, const Symptom& symptom, WorkerId id, const Stage& stage, const Like& like);

// The same for a whole stage, against its past.
bool has_only_smaller_runs(const Case& now, const Symptom& symptom, const Stage& stage, const Like& like);

// Whether too few of the slow workers' runs are known to be the usual work.
bool may_be_unlike_work(const Case& now, const Finding& slow, const std::map<std::string, Stage>& stages);

}  // namespace holdup::analysis
