// How long a result takes, against the job's own past. Where outputs tell the times of their input, those give it.
// Otherwise it is the length of the path behind an output.
#pragma once

#include "analysis/judge/measures/throughput.hpp"

namespace holdup::analysis {

// How many times later results come than the load accounts for, or 0 if the job has no usual latency.
struct Delay {
  Ratio later = 0;
  Ratio surely_later = 0;  // the same, allowing for the noise in latency
};

// Sets the symptom's figures of latency.
Delay measure_latency(const Case& now, const Pace& pace, JobPast& past, Symptom& symptom);

}  // namespace holdup::analysis
