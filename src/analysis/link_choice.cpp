#include "analysis/link_choice.hpp"

#include <tuple>

namespace holdup::analysis {
namespace {

constexpr std::int64_t kSampledLinks = 2048;
constexpr std::size_t kSlowestLinks = 256;

// Moves the first `count` by `measure`, and returns the least that they measure, or -1 if there were too few.
Nanos move_slowest(std::vector<LinkDelays>& from, std::vector<LinkDelays>& to, Nanos LinkDelays::*measure,
                   std::size_t count) {
  const bool enough = from.size() >= count;
  const auto end = enough ? from.begin() + static_cast<std::ptrdiff_t>(count) : from.end();
  std::partial_sort(from.begin(), end, from.end(), [&](const LinkDelays& a, const LinkDelays& b) {
    return std::tie(b.*measure, a.from, a.to) < std::tie(a.*measure, b.from, b.to);
  });
  to.insert(to.end(), from.begin(), end);
  from.erase(from.begin(), end);
  return enough ? to.back().*measure : -1;
}

}  // namespace

std::vector<LinkDelays> LinkChoice::choose() {
  if (offered_ > kSampledLinks) limit_ = scale(UINT32_MAX, kSampledLinks, offered_);
  std::vector<LinkDelays> chosen;
  std::erase_if(candidates_, [&](const LinkDelays& link) {
    if (link_hash(link.from, link.to) > limit_) return false;
    chosen.push_back(link);
    return true;
  });
  waited_floor_ = move_slowest(candidates_, chosen, &LinkDelays::waited_sum, kSlowestLinks);
  least_floor_ = move_slowest(candidates_, chosen, &LinkDelays::least, kSlowestLinks);
  return chosen;
}

void LinkChoice::keep(LinkDelays link) {
  candidates_.push_back(link);
  if (candidates_.size() < prune_at_) return;
  candidates_ = choose();
  prune_at_ = 2 * candidates_.size();
}

void LinkChoice::finish(Survey& survey) {
  std::ranges::move(choose(), std::back_inserter(survey.links));
  survey.link_limit = limit_;
}

}  // namespace holdup::analysis
