// Weighs the judges' findings over time. Strong evidence accuses at once, weak evidence must persist, and an accusation
// outlives its evidence by one window at most.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

struct Verdict {
  std::vector<Track> findings;  // the first is the verdict, and any other the second suspect
  bool unknown = false;         // with no finding: too much is missing to tell
  bool saturated = false;
  bool abstained = false;
  History next;
};

Verdict reach_verdict(const Case& now);
// For a window on which a judge has failed: no finding, and a history that starts afresh.
Verdict abstain(const Case& now);

}  // namespace holdup::analysis
