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
      std::tie(own.first, own.count, own.elsewhere) = std::tuple(first, end - first, false);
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

void Timelines::note(Addressees addressees) {
  if (addressees.ends.empty() || rows_[addressees.ends.front().first].addressees) return;
  const std::span<const std::uint16_t> all = addressees_.emplace_back(std::move(addressees.all));
  line_bytes_ += addressees_.back().capacity() * sizeof(std::uint16_t);
  for (std::size_t begin = 0; const auto& [worker, end] : addressees.ends) {
    rows_[worker].addressees = all.subspan(begin, end - begin);
    begin = end;
  }
}

std::vector<WorkerId> Timelines::present() const {
  std::vector<WorkerId> workers;
  for (WorkerId worker = 0; worker < size(); ++worker) {
    if (!segments(worker).empty()) workers.push_back(worker);
  }
  return workers;
}

std::vector<std::vector<WorkerId>> Timelines::divide() const {
  const std::vector<WorkerId> all = present();
  if (holdings_.needs_much_scratch) return {all};
  std::vector<std::vector<WorkerId>> parts;
  for (const auto [first, end] : ranges_of(all.size())) parts.emplace_back(all.begin() + first, all.begin() + end);
  return parts;
}

void Timelines::for_each_part(std::size_t parts, const std::function<void(std::size_t)>& turn) const {
  side_by_side(size(), parts, [&](std::size_t part) {
    const Events::Question decoding(0);
    turn(part);
  });
}

void Timelines::require(std::span<const WorkerId> workers) const {
  std::vector<WorkerId> numbers;
  for (const WorkerId worker : workers) {
    if (is_elsewhere(worker)) numbers.push_back(numbering_.number(worker));
  }
  if (!numbers.empty()) throw Lacking(std::move(numbers));
}

}  // namespace holdup::analysis
