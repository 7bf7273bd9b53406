// Finds who entered a collective last in a slice. Every event may be an entry to a collective of its own, so this takes
// five bytes for each at most, and reads the rest from the timelines.
#pragma once

#include <optional>
#include <span>

#include "analysis/slice/timeline.hpp"

namespace holdup::analysis {

class LastEntries {
 public:
  struct Found {
    WorkerId worker = 0;
    Entry entry;
  };

  explicit LastEntries(std::span<const Timeline> lines);

  // Of those at the same time, the lowest worker's first.
  std::optional<Found> find(std::uint32_t group, std::uint64_t seq) const;

 private:
  // False if there are too many collectives for so many slots.
  bool fill(std::size_t slots);
  // The slot that has the collective, or else the empty one where it belongs.
  std::size_t slot_of(std::uint32_t group, std::uint64_t seq) const;
  Found at(std::uint32_t number) const;

  std::span<const Timeline> lines_;
  std::vector<std::uint32_t> firsts_;  // the number of each worker's first wait, among all
  std::vector<std::uint32_t> slots_;   // such a number, below a few bits of its collective's hash; or 0
};

}  // namespace holdup::analysis
