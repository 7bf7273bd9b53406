// A flat-out job may become slower as a whole by its own design, and then records the same events as under a fault.
//
// - A stream's first seconds may have been its fastest, while its state still fitted in memory.
// - A job's outputs may come to stand for more runs each, as when gradients are accumulated. Only their `records` say
// so.
//
// Such a change is named at once, but does not page. If it lasts, the new pace becomes the usual, so that a later
// fault is measured against that. The change then stays as a standing finding, until it is undone or accepted.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// Sets `may_be_routine` if the job's harm is such a change.
void allow_for_change_of_pace(const Case& now, Verdict& verdict);

// Learns a change that has lasted. From then on it is the verdict, if nothing else is.
void follow_change_of_pace(const Case& now, Verdict& verdict);

// Its evidence is the job's throughput as a percentage of the earlier one.
inline bool is_change_of_pace(const Finding& finding) {
  return finding.evidence.measure == "percent_of_first_pace" || finding.evidence.measure == "percent_of_outputs";
}

}  // namespace holdup::analysis
