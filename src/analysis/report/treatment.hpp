// The advice for a slow worker, which follows from its cause.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// What to restart, as nobody can restart a thread.
std::string runner_of(const Case& now, const Finding& finding);

struct Treatment {
  std::string advice, restart;  // as in Words
};

// `windows` is how long it has lasted.
Treatment treatment_of(const Case& now, const Finding& finding, int windows);

// For a whole stage whose cause is measured in its machines; or empty.
std::string advice_for_all_machines(const Finding& finding);

}  // namespace holdup::analysis
