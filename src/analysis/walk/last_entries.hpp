// Finds who entered a collective last in a slice. It notes who entered which, in four bytes an entry at most, and
// reads the times only of the collectives that it is asked about.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "analysis/slice/timeline.hpp"

namespace holdup::analysis {

class LastEntries {
 public:
  struct Found {
    WorkerId worker = 0;
    Moment moment;
  };

  explicit LastEntries(std::span<const Timeline> lines);

  // Of those at the same time, the lowest worker's.
  std::optional<Found> find(std::uint32_t group, std::uint64_t seq);

 private:
  std::span<const Timeline> lines_;
  std::deque<std::uint32_t> marks_;  // in order: a hash of a group and of nearby seqs, and below it a worker
  std::map<std::pair<std::uint32_t, std::uint64_t>, std::optional<Found>> known_;
};

}  // namespace holdup::analysis
