// Step 2: follows waits that are overdue to their root.
//
// The roots are tried in order of how much they explain: a cycle, a silent worker, a run that is overdue, a member that
// never entered a collective, a message that never came, and a source that went quiet.
#pragma once

#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {

// The root, and after it any others of its kind; or nothing.
std::vector<Finding> find_root(const Case& now, const Symptom& symptom);

}  // namespace holdup::analysis
