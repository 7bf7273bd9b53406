// A bundle as Chrome trace JSON, which Perfetto opens.
//
// A worker is a thread of its process, with a slice for each run and wait. A send and its receive are marks joined by
// a flow arrow. The first process has two tracks from the reports: each window's verdict, and its heaviest path.
// Times are microseconds from the start of the first window, which "otherData" gives.
#pragma once

#include <set>

#include "traces/bundle.hpp"

namespace holdup::traces {

// More would make a file that a browser cannot open.
inline constexpr std::uint64_t kMaxPerfettoEvents = 5'000'000;

// Throws Error if `write_perfetto` would show more than that. It uses up the reader, but decodes nothing.
void check_perfetto_limit(BundleReader& bundle, const std::set<WorkerId>& workers);
// Shows only `workers`, unless it is empty. Throws Error.
void write_perfetto(BundleReader& bundle, const std::set<WorkerId>& workers, const ByteSink& sink);

}  // namespace holdup::traces
