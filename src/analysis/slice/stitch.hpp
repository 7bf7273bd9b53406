// Matches receives to their sends: within a slice for its survey, and for other slices in look-ups.
#pragma once

#include <span>

#include "analysis/slice/timeline.hpp"
#include "analysis/slice/transfers.hpp"

namespace holdup::analysis {

// For each worker, the slice's number for each of its timeline's operators.
using OpNumbers = std::vector<std::vector<OpId>>;

// Fills the survey's `links`, `link_limit`, `edges`, `late` and `open`. `lines` has every worker's timeline.
void stitch(std::span<const Timeline> lines, const OpNumbers& ops, const Traffic& traffic, Survey& survey);

// What the timeline of their sender shows of these messages, which are sorted.
std::vector<Sighting> look_for(const Timeline& sender, std::span<const MessageId> messages);

}  // namespace holdup::analysis
