// The walk as its definition has it: over a whole trace at once, one path at a time, with no slices, merging, sampling
// or integer arithmetic. It shares no code with the engine.
#pragma once

#include "analysis/script.hpp"

namespace holdup::analysis {

// Shares, by the fields of the report's entry.
struct ReferenceShares {
  std::map<Json, double> path, blocked;
};

// Each worker must have one incarnation, with its lines in time order. `window` counts from 0.
ReferenceShares walk_plainly(const Script& script, int window, bool from_outputs);

}  // namespace holdup::analysis
