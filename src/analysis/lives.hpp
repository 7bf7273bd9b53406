// A worker may have no segment in a slice, a malformed one, or one for each of several incarnations.
#pragma once

#include <span>

#include "analysis/messages.hpp"
#include "segment/segment.hpp"

namespace holdup::analysis {

// Decodes a worker's segments into the one that the analysis follows, which is a single gap if there is nothing to
// follow. Lives that come one after another are joined, and of those that overlap the busiest is kept. The choice
// depends on what the segments hold, never on their order or incarnations.
//
// Returns the part of the summary that needs no pass over the events.
WorkerSummary join_lives(std::span<const Blob> segments, segment::Segment& into);

}  // namespace holdup::analysis
