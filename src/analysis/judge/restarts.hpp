// Whether the job keeps failing and starting again, or has not come back.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// If so, `restarting` becomes the verdict, and the earlier one its second.
void count_restarts(const Case& now, Verdict& verdict);
// For a verdict that is otherwise done. If the job's manager says that it is down, so does the verdict, unless that
// already names what the job has lost.
void heed_manager(const Case& now, Verdict& verdict);

}  // namespace holdup::analysis
