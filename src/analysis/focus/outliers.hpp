// The workers that stand out in a window. Each list is the first few by one measure, so ranges of workers could make
// their own and have them merged.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

struct Outliers {
  std::vector<std::vector<WorkerId>> lists;  // each with its foremost first
  std::vector<WorkerId> foremost;            // whose neighbours would show whether a fault is their machine's
};

Outliers find_outliers(const Case& job);

// The order in which workers join the sample. Neighbouring numbers are mostly of one machine, and join together.
constexpr std::uint64_t lot_of(WorkerId number) { return from_halves(number, mix(number / 8, 1)); }

}  // namespace holdup::analysis
