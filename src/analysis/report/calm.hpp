// Puts a verdict that has no finding into sentences.
#pragma once

#include "analysis/report/wording.hpp"

namespace holdup::analysis {

Words describe_calm(const Case& now, const Verdict& verdict);

// Whether the job goes as fast as its workers can, and not as its input comes.
bool is_saturated(const Case& now);
// Whether too much is missing for a verdict with no finding to be `none`.
bool is_unknown(const Verdict& verdict);

}  // namespace holdup::analysis
