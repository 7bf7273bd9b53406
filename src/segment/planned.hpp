// Planned work, such as a checkpoint or an evaluation, which a job marks so that it is not taken for a fault.
#pragma once

#include <string>
#include <vector>

#include "base/units.hpp"

namespace holdup::segment {

class Reader;
class Writer;

inline constexpr std::size_t kMaxPlannedMarks = 32;  // in a segment
inline constexpr Nanos kLongestPlanned = Nanos{365} * 24 * 3600 * kSecond;
inline constexpr std::uint64_t kLongestPlannedMs = kLongestPlanned / kMillisecond;

// From its time until the next mark, the worker is in this planned work, or in none if the name is empty. Work that
// goes on from an earlier slice has a mark at the slice's start, so a segment needs no other.
struct PlannedMark {
  std::string name;
  Nanos limit = 0;    // that the job has stated, in whole milliseconds, or 0
  Nanos elapsed = 0;  // by the mark's time
  std::uint32_t offset_ns = 0;

  bool operator==(const PlannedMark&) const = default;
};

// Keeps them in order. It replaces the last one if that is no earlier, or if there is no room.
void add_mark(std::vector<PlannedMark>& marks, PlannedMark mark);
// The next slice's marks, before any is added.
std::vector<PlannedMark> carried_over(const std::vector<PlannedMark>& marks);

void write_marks(Writer& out, const std::vector<PlannedMark>& marks);
// Throws Error.
std::vector<PlannedMark> read_marks(Reader& in);

}  // namespace holdup::segment
