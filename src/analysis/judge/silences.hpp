// What a worker whose events have ceased can be blamed for.
//
// It may be frozen or dead, or may only have lost its way to the cluster. The job's own progress tells which. A silence
// is *recent* if the job's trouble began with it. It is *old* if the job went on for long after it began, and then it
// says no more of a new trouble than of any other second.
#pragma once

#include "analysis/judge/wait_graph.hpp"

namespace holdup::analysis {

// The silent workers that the job misses, as roots. Only the recent ones come before a root that is in sight.
struct Silences {
  std::vector<Finding> recent, old_and_awaited, old;
};

// `root_in_sight` is the age of the root that the workers who are present show, if they show one.
Silences find_silences(const WaitGraph& waits, std::optional<Nanos> root_in_sight);

// A silence that has just begun may be why the job loses time, until the job's progress shows that it is not.
struct OpenSilence {
  bool may_explain = false;  // so no other place has earned a new loss
  bool halts = false;        // the job halted with it, so what was found before says nothing of that
};
OpenSilence find_open_silence(const Case& now, const Symptom& symptom);

}  // namespace holdup::analysis
