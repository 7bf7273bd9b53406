// A *lull* is a time in which a job is given little to do. It says nothing of how the job copes with its usual input.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

struct LowInput {
  Ratio part = 0;        // of its usual
  bool is_lull = false;  // nothing holds the sources back, and the path mostly waits for them
};

// Nothing unless the job's sources give under a third of their usual.
std::optional<LowInput> find_low_input(const Case& now);

}  // namespace holdup::analysis
