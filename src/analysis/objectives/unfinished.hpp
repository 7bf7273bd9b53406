// The work that a job has been given and has not finished. Results cannot show it, as what is stuck gives none.
//
// Work waits in a source's backlog, on a link, in a worker's queue of messages, in a run, for an asynchronous reply, or
// where the worker says that it holds some. Each of those has an age. A stage has that of its oldest worker, and the
// stages' ages add up along the job's edges. What a window or a timer keeps is in none of them.
#pragma once

#include "analysis/judge/verdict.hpp"
#include "analysis/objectives/past.hpp"

namespace holdup::analysis {

struct Unfinished {
  Nanos age = 0;             // of the oldest, from its input
  Nanos last_age = 0;        // the same, a window ago
  Nanos stuck_for = 0;       // the longest that all workers of one stage have been in overdue runs
  Nanos told_stuck_for = 0;  // the longest that a worker says one of its queries has made no progress
  WindowId stood_for = 0;    // the windows for which the oldest has been the same
  bool input_waits = false;  // in a backlog that is told
  bool hides_input = false;  // a source has no time to spare, and nothing shows how long its input has waited
  bool delivers = false;     // a worker that passes nothing on has finished records
  Nanos lag = -1;            // of what a driver says that it holds: its streams' input, or work that keeps failing
};

// It reads all of the job's workers, and not only a focus. Brings `past.unfinished` up to this window.
Unfinished measure_unfinished(const Case& now, const Verdict& verdict, LevelsPast& past);

}  // namespace holdup::analysis
