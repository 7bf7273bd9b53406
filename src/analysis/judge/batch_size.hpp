// Workers in lock step may come to larger batches. They then make fewer steps for the same records, and are no slower.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// How many of the job's first steps one of its present steps stands for. That is over 1 only if the runs of every
// stage that counts records have grown, so a hot key or an operator that multiplies its records is still a harm.
Ratio weight_of_a_step(const Case& now);

// Batches may also grow by more runs in a step. This is the part of its usual records that every stage still gets
// through; or 0, if most of the path is in work that counts none. `stages` are up to date.
Ratio records_against_usual(const Case& now, const std::map<std::string, Stage>& stages);

void learn_first_sizes(Past& next);

}  // namespace holdup::analysis
