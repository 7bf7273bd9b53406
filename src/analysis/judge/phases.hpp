// Tells when a program moves on to other work.
//
// Without outputs, a job's progress is read from its messages and its paths. That holds only while it repeats itself.
// In a new phase its past says nothing, and a long run may be a phase of its own.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// Brings `next.phase` up to this window. A new phase also ends what was usual for the job as a whole.
void follow_phase(const Case& now, Past& next);

// For how long the worker's present run may be a phase of its own. Work that is seen to be on a core gets longer.
Nanos longest_phase(const Case& now, const PhasePast& phase, WorkerId id);

// A new operator that holds everything up may be other work: a start-up that compiles, in a young job with no output
// yet, or a pass over other records that all workers make together. It stays a lead for as long as a phase may last.
// The outputs that end such a start-up begin the job's past afresh.
void allow_for_other_work(const Case& now, Verdict& verdict);

// Whether it is only a lead because it may be another phase of the job.
inline bool may_be_other_work(const Finding& finding) {
  const Trouble kind = finding.culprit.kind;
  return finding.guessed &&
         (kind == Trouble::slow_operator || kind == Trouble::unexplained || !finding.culprit.op.empty());
}

}  // namespace holdup::analysis
