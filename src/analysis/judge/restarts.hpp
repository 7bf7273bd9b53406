// Whether the job keeps failing and starting again, or has not come back.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// If so, `restarting` becomes the verdict, and the earlier one its second.
void count_restarts(const Case& now, Verdict& verdict);

}  // namespace holdup::analysis
