// How much the job gets done, against its own past.
//
// A stream's throughput is the input that it works through (flow.hpp). Any other job's is the results that its outputs
// tell of, or else the rate of its outputs and messages. Each rate is taken over whole steps and batches. Throughput
// says nothing of a job that does all that it is given.
#pragma once

#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {

// Each is a factor, or 0 if the job has no past. A change that the past's range covers is none.
struct Pace {
  Ratio slower = 0;              // how much longer the job is at work for the same progress
  Ratio rarer = 0;               // how much rarer its results are, beyond what less work accounts for
  Ratio load = kOne;             // how much more it has to do, or 1
  bool outputs_suffice = false;  // they come often enough for what they tell to stand for the job
};

// Whether the window has enough of the job's steps, and of its outputs' cycles, for its amounts to be rates. That is
// always so unless slices were shed.
bool shows_rates(const Case& now);

// Sets the symptom's figures of throughput, and brings the latest slices in `next.job` up to date.
Pace measure_throughput(const Case& now, Past& next, Symptom& symptom);

}  // namespace holdup::analysis
