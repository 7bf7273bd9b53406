// A *lull* is a time in which a job is given little to do. It says nothing of how the job copes with its usual input.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

struct LowInput {
  Ratio part = 0;        // of its usual
  bool is_lull = false;  // nothing holds the sources back, and the path mostly waits for them
  Ratio usual = 0;
};

// Nothing unless the job's sources give under a third of their usual.
std::optional<LowInput> find_low_input(const Case& now);

// Whether the job's first lull goes on. Its trickle may meanwhile have become the usual, and made the steps longer.
bool is_still_in_first_lull(const Case& now);

}  // namespace holdup::analysis
