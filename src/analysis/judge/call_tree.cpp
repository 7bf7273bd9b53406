#include "analysis/judge/call_tree.hpp"

#include "base/hash.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kMostCallPaths = 20;

}  // namespace

std::string CallTree::path_of(std::span<const std::uint32_t> frames, std::span<const std::string> texts) {
  std::string path;
  for (const std::uint32_t frame : frames) {
    const std::uint64_t digest = hash(texts[frame]);
    path += {static_cast<char>(digest), static_cast<char>(digest >> 8U)};
  }
  return path;
}

void CallTree::limit(int samples) {
  while (weights_.size() > kMostCallPaths) prune_leaf();
  const std::int64_t whole = weight_under("");
  if (whole <= samples * kSample) return;
  for (auto& [path, weight] : weights_) weight = scale(weight, samples * kSample, whole);
  std::erase_if(weights_, [](const auto& entry) { return entry.second == 0; });
}

int CallTree::samples() const { return static_cast<int>(weight_under("") / kSample); }

Ratio CallTree::share_under(const std::string& path) const { return ratio(weight_under(path), weight_under("")); }

Ratio CallTree::share_at(const std::string& path) const {
  return weights_.contains(path) ? ratio(weights_.at(path), weight_under("")) : 0;
}

std::int64_t CallTree::weight_under(const std::string& path) const {
  std::int64_t sum = 0;
  for (auto entry = weights_.lower_bound(path); entry != weights_.end() && entry->first.starts_with(path); ++entry)
    sum += entry->second;
  return sum;
}

// In the map's order a path's descendants follow it, and its nearest relative is one of its neighbours.
void CallTree::prune_leaf() {
  auto leaf = std::prev(weights_.end());
  for (auto entry = weights_.begin(), next = std::next(entry); next != weights_.end(); entry = next++) {
    if (entry->second < leaf->second && !next->first.starts_with(entry->first)) leaf = entry;
  }
  const auto shared_with = [&](auto other) -> std::size_t {
    return std::ranges::mismatch(leaf->first, other->first).in1 - leaf->first.begin();
  };
  const std::size_t shared = std::max(leaf == weights_.begin() ? 0 : shared_with(std::prev(leaf)),
                                      std::next(leaf) == weights_.end() ? 0 : shared_with(std::next(leaf)));
  const auto pruned = weights_.extract(leaf);
  std::int32_t& fork = weights_[pruned.key().substr(0, shared - shared % kFrameBytes)];
  fork = std::clamp<std::int64_t>(std::int64_t{fork} + pruned.mapped(), 0, INT32_MAX / 2);
}

}  // namespace holdup::analysis
