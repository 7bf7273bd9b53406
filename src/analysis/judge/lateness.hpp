// In a window that is not sealed, a worker with no events may only be late with them, and must not be accused.
//
// It is late until a report lists it too, unless it has plainly stopped. Its source must have stopped asking for the
// time, and its process must have sent nothing since. That is not enough, as a source that has only lost its way to the
// cluster is as quiet, and sends nothing if the job halts for another reason. So the workers that are present must also
// show that it came first: the job halted or began to wait just then, or went on for a while without its messages.
#pragma once

#include "analysis/judge/wait_graph.hpp"

namespace holdup::analysis {

// How long ago a silent worker last sent. A message that has only just come may have waited in a queue, so it shows no
// more than the time in which the worker usually sends its surplus.
Nanos since_last_send(const Member& member);
// Whether that was well after its events ceased.
bool has_sent_in_silence(const Member& member);

// None in a sealed window.
std::set<WorkerId> find_late(const Case& now, const Symptom& symptom);

// Machines that fall quiet together may only have lost their way to the cluster, just as one of them halted the job. So
// these `silent` workers are leads until a report lists them.
void doubt_if_cut_off(const Case& now, std::vector<Finding>& silent);

}  // namespace holdup::analysis
