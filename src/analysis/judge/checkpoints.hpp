// Checkpoints that fail, or are slow to be stored. The job may keep its pace meanwhile, but a restart would lose all
// that it has done since the last whole checkpoint.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

void take_checkpoints(const Case& now, Verdict& verdict);

}  // namespace holdup::analysis
