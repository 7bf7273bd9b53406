// In a window that is not sealed, a worker with no events may only be late with them, and must not be accused.
//
// It is late until a report lists it too, unless it has plainly stopped: its source has stopped asking for the time,
// and the workers that are present have missed it from just that moment. Neither is enough. A source that has only lost
// its way to the cluster is as quiet, and a job that halts for another reason misses everyone. If the job has not
// halted, nobody may have received from its process since, either. If it has, what is received was in a queue.
#pragma once

#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {

// None in a sealed window.
std::set<WorkerId> find_late(const Case& now, const Symptom& symptom);

// Machines that fall quiet together may only have lost their way to the cluster, just as one of them halted the job. So
// these `silent` workers are leads until a report lists them.
void doubt_if_cut_off(const Case& now, std::vector<Finding>& silent);

}  // namespace holdup::analysis
