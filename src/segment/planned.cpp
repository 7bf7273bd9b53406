#include "segment/planned.hpp"

#include <algorithm>

#include "segment/bytes.hpp"
#include "segment/names.hpp"

namespace holdup::segment {

void add_mark(std::vector<PlannedMark>& marks, PlannedMark mark) {
  if (!marks.empty() && (marks.back().offset_ns >= mark.offset_ns || marks.size() == kMaxPlannedMarks)) {
    mark.offset_ns = std::max(mark.offset_ns, marks.back().offset_ns);
    marks.pop_back();
  }
  marks.push_back(std::move(mark));
}

std::vector<PlannedMark> carried_over(const std::vector<PlannedMark>& marks) {
  if (marks.empty() || marks.back().name.empty()) return {};
  const PlannedMark& last = marks.back();
  return {{last.name, last.limit, std::min(last.elapsed + kSliceLength - last.offset_ns, kLongestPlanned)}};
}

void write_marks(Writer& out, const std::vector<PlannedMark>& marks) {
  out.number(marks.size());
  for (const PlannedMark& mark : marks) {
    out.number(mark.offset_ns);
    out.text(mark.name);
    out.number(mark.limit / kMillisecond);
    out.number(mark.elapsed);
  }
}

std::vector<PlannedMark> read_marks(Reader& in) {
  std::vector<PlannedMark> marks(in.number(kMaxPlannedMarks));
  for (PlannedMark& mark : marks) {
    mark.offset_ns = in.number(kSliceLength - 1);
    mark.name = read_name(in);
    mark.limit = static_cast<Nanos>(in.number(kLongestPlannedMs)) * kMillisecond;
    mark.elapsed = static_cast<Nanos>(in.number(kLongestPlanned));
  }
  require(std::ranges::adjacent_find(marks, std::greater_equal(), &PlannedMark::offset_ns) == marks.end(),
          "its marks of planned work are out of order");
  return marks;
}

}  // namespace holdup::segment
