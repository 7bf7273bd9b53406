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

// Counts the events that `write_perfetto` would show, from their segments' headers.
class PerfettoLimit {
 public:
  explicit PerfettoLimit(std::set<WorkerId> workers) : workers_(std::move(workers)) {}

  // These throw Error as soon as there are too many. The second uses up the reader.
  void count(const segment::Header& segment);
  void count(BundleReader& bundle);
  // For a bundle that is going to repeat the slices from this one on.
  void forget_from(SliceId slice);

 private:
  std::set<WorkerId> workers_;
  std::map<SliceId, std::uint64_t> by_slice_;
  std::uint64_t events_ = 0;
};

// Shows only `workers`, unless it is empty. Throws Error.
void write_perfetto(BundleReader& bundle, const std::set<WorkerId>& workers, const ByteSink& sink);

}  // namespace holdup::traces
