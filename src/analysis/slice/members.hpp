// Who entered which collectives in a slice, as a sorted list of *marks*. A mark is a short hash of a group, and below
// it a worker. So the list may name too many members of a group, but never too few.
#pragma once

#include <span>

#include "analysis/numbers.hpp"

namespace holdup::analysis {

inline constexpr std::uint32_t kMarkedWorkers = 1U << 15U;
// A slice has at most this many, shared out among the workers.
inline constexpr std::size_t kMaxMarks = 262144;
// A worker in more groups than its share has the one mark of this group, and may be in any.
inline constexpr std::uint32_t kAnyGroup = 0;

constexpr std::uint32_t mark_of_group(std::uint32_t group) {
  return std::max(mix(group, 0) / kMarkedWorkers, 1U) * kMarkedWorkers;
}

// Calls `visit(worker)` for each that may be in the group.
void for_each_member(std::span<const std::uint32_t> marks, std::uint32_t group, auto visit) {
  for (const std::uint32_t wanted : {kAnyGroup, mark_of_group(group)}) {
    for (auto mark = std::ranges::lower_bound(marks, wanted); mark != marks.end() && *mark - wanted < kMarkedWorkers;
         ++mark)
      visit(*mark - wanted);
  }
}

}  // namespace holdup::analysis
