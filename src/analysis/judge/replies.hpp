// An outside system that answers a stage's asynchronous requests later than it used to. While there is room for more
// requests no worker waits for it, so no path shows that the job's results are late.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// Learns each stage's usual time, and returns a finding for the stage that is furthest beyond it for long enough.
std::optional<Finding> find_late_replies(const Case& now, WorkPast& past);

// Adds that delay to the job's latency.
void add_late_replies(const Finding& finding, Symptom& symptom);

}  // namespace holdup::analysis
