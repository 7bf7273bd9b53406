#pragma once

#include "base/units.hpp"

namespace holdup::assembler {

// When a job is split into ranges of workers (splitting.hpp). Peers need not agree on it.
struct SplitRule {
  std::uint64_t slice_bytes = 50 * kMiB;
  std::size_t least_seats = 6;      // with fewer, each peer takes a large part of the job either way
  std::uint32_t range_workers = 0;  // 0 to suit the job and the cluster
};

}  // namespace holdup::assembler
