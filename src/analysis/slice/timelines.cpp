#include "analysis/slice/timelines.hpp"

namespace holdup::analysis {

Timelines::Timelines(SliceId slice, std::uint32_t declared, Numbering numbering, const Holdings& holdings)
    : slice_(slice), numbering_(std::move(numbering)), holdings_(holdings), rows_(numbering_.size()) {
  if (size() != declared) peers_.emplace(numbering_, declared);
  for (const WorkerId number : holdings.elsewhere) {
    if (const std::optional<WorkerId> worker = numbering_.index(number)) rows_[*worker].elsewhere = true;
  }
  place_segments();
}

void Timelines::place_segments() {
  const std::vector<WorkerId>& owners = holdings_.owners;
  for (std::uint32_t first = 0, end = 0; first < owners.size(); first = end) {
    while (end < owners.size() && owners[end] == owners[first]) ++end;
    if (const std::optional<WorkerId> worker = numbering_.index(owners[first])) {
      Row& own = rows_[*worker];
      own = {first, end - first, false, std::move(own.line)};
    }
  }
}

std::span<const Blob> Timelines::segments(WorkerId worker) const {
  require({&worker, 1});
  return std::span(holdings_.segments).subspan(rows_[worker].first, rows_[worker].count);
}

const Timeline& Timelines::keep(Timeline line) {
  std::unique_ptr<Timeline>& kept = rows_[line.worker].line;
  const std::size_t added_bytes = kept ? 0 : line.memory_bytes();
  kept = std::make_unique<Timeline>(std::move(line));
  line_bytes_ += added_bytes;
  return *kept;
}

void Timelines::require(std::span<const WorkerId> workers) const {
  std::vector<WorkerId> numbers;
  for (const WorkerId worker : workers) {
    if (is_elsewhere(worker)) numbers.push_back(numbering_.number(worker));
  }
  if (!numbers.empty()) throw Lacking(std::move(numbers));
}

}  // namespace holdup::analysis
