#pragma once

#include <span>

#include "analysis/messages.hpp"

namespace holdup::analysis {

// For a window that cannot be analysed: a survey that only counts each worker's events and notes what it lacks. It
// decodes one worker at a time and builds nothing, so it needs little memory and little of the engine.
Survey take_census(std::span<const std::vector<Blob>> segments_by_worker);

// The same without decoding. It cannot see who dropped events, so it vouches for nobody: each counts as having done so.
Survey count_heads(std::span<const std::vector<Blob>> segments_by_worker);

}  // namespace holdup::analysis
