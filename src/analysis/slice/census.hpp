#pragma once

#include "analysis/slice/timelines.hpp"

namespace holdup::analysis {

// For a window that cannot be analysed: a survey that only counts each worker's events and notes what it lacks. It
// decodes one worker at a time and builds nothing, so it needs little memory and little of the engine.
Survey take_census(const Timelines& lines);

// The same without decoding. It cannot see who dropped events, so it vouches for nobody: each counts as having done so.
Survey count_heads(const Timelines& lines);

}  // namespace holdup::analysis
