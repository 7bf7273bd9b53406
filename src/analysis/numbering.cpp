#include "analysis/numbering.hpp"

#include <numeric>

namespace holdup::analysis {

Numbering::Numbering(std::vector<WorkerId> numbers) : numbers_(std::move(numbers)) {
  if (!std::ranges::is_sorted(numbers_)) std::ranges::sort(numbers_);
  numbers_.erase(std::unique(numbers_.begin(), numbers_.end()), numbers_.end());
}

Numbering Numbering::up_to(std::uint32_t workers) {
  Numbering all;
  all.numbers_.resize(workers);
  std::iota(all.numbers_.begin(), all.numbers_.end(), 0);
  return all;
}

std::optional<WorkerId> Numbering::index(WorkerId number) const {
  if (number < size() && numbers_[number] == number) return number;
  const auto found = std::ranges::lower_bound(numbers_, number);
  if (found == numbers_.end() || *found != number) return std::nullopt;
  return found - numbers_.begin();
}

Numbering Numbering::with(std::span<const WorkerId> more) const {
  std::vector<WorkerId> all = numbers_;
  all.insert(all.end(), more.begin(), more.end());
  return Numbering(std::move(all));
}

std::vector<WorkerId> Numbering::indexes_in(const Numbering& other) const {
  std::vector<WorkerId> indexes;
  indexes.reserve(size());
  for (const WorkerId number : numbers_) indexes.push_back(other.index(number).value_or(kStranger));
  return indexes;
}

}  // namespace holdup::analysis
