// Which of a fleet's jobs are grouped. A small job has all its slices on its group's holders, the first of which seals
// and analyses it alone. A larger one would burden those few, so it rotates.
#pragma once

#include "cluster/mirror.hpp"

namespace holdup::assembler {

// Analysing such a window takes some tens of milliseconds.
inline constexpr std::uint64_t kSmallJobEvents = 250'000;
inline constexpr std::uint32_t kSmallJobWorkers = 128;

bool is_small(const cluster::Manifest& manifest);

// Sets the span's `grouped` and `rotating`.
void plan_groups(const cluster::LedgerState& ledger, wire::Span& span);

// Swaps the first two holders of groups until no swap evens out the peers' analysis, starting from the latest span's
// order. Both are sent the segments, so nothing moves. Chance, or a lost peer, would give one a fifth more than
// another.
void level_groups(const cluster::LedgerState& ledger, wire::Span& span);

// A stream whose group has the number of the job's group of reports, so that as a rule the same peers have both.
StreamId stream_for(const std::string& job, WindowId now, std::uint64_t random);

}  // namespace holdup::assembler
