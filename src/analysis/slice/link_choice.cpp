#include "analysis/slice/link_choice.hpp"

#include <tuple>

#include "segment/vectors.hpp"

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

// This is rough_log, read off a float's exponent and first digits. A cleared bit below those stops any rounding.
std::uint32_t rough_log_of(Offset delay) {
  const Offset bits = delay < 16 ? 16 : delay;
  const auto real = static_cast<float>(static_cast<std::int32_t>(bits & ~(bits >> 8U)));
  return (std::bit_cast<std::uint32_t>(real) >> 19U) - 16 * (127 + 3);
}

// What LinkDelays::add would make of them, in a form that the compiler makes vectors of.
LinkDelays sum_up(WorkerId from, std::span<const Match> matches) {
  std::int64_t woken_sum = 0, woken_logs = 0, logs = 0;
  std::uint32_t woken = 0;
  Offset waited_sum = 0;  // the waits do not overlap
  Offset least = UINT32_MAX, woken_most = 0, queued_most = 0, waited_most = 0;
  for (const Match& match : matches) {
    const Offset delay = match.delay, if_waking = -match.waking, waited = std::min(delay, Offset{match.wait});
    woken += match.waking;
    woken_sum += delay & if_waking;
    waited_sum += waited;
    logs += rough_log_of(delay);
    woken_logs += rough_log_of(delay) & if_waking;
    least = std::min(least, delay);
    woken_most = std::max(woken_most, delay & if_waking);
    queued_most = std::max(queued_most, delay & ~if_waking);
    waited_most = std::max(waited_most, waited);
  }
  return {from,      matches.front().to, woken,      std::ssize(matches) - woken,
          woken_sum, woken_most,         woken_logs, logs - woken_logs,
          least,     queued_most,        waited_sum, waited_most};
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

// A link has a few matches, so a branch at its end would often be mispredicted. There is none.
std::span<const LinkChoice::Outline> LinkChoice::outline(std::span<const Match> matches) {
  if (outlines_.size() <= matches.size()) outlines_.resize(2 * matches.size() + 1);
  Outline* link = outlines_.data();
  Outline sum;
  std::uint32_t to = kNoPeer;
#pragma GCC unroll 4
  for (const Match& match : matches) {
    link += match.to != std::exchange(to, match.to) ? 1 : 0;
    sum.waited_sum += std::min(match.delay, match.wait);
    ++sum.matches;
    *link = sum;
  }
  return {outlines_.data() + 1, link + 1};
}

void LinkChoice::offer(WorkerId from, std::span<const Match> matches) {
  Outline before;
  for (const Outline& link : outline(matches)) {
    ++offered_;
    const std::span own = matches.subspan(before.matches, link.matches - before.matches);
    const auto is_slow = [&](const Match& match) { return match.delay > least_floor_; };
    if (link.waited_sum - before.waited_sum > waited_floor_ || link_hash(from, own.front().to) <= limit_ ||
        (is_slow(own.front()) && std::ranges::all_of(own, is_slow))) {
      keep(from, own);
    }
    before = link;
  }
}

void LinkChoice::keep(WorkerId from, std::span<const Match> matches) {
  candidates_.push_back(segment::with_best_instructions([=] { return sum_up(from, matches); }));
  if (candidates_.size() < prune_at_) return;
  candidates_ = choose();
  prune_at_ = 2 * candidates_.size();
}

void LinkChoice::finish(Survey& survey) {
  std::ranges::move(choose(), std::back_inserter(survey.links));
  survey.link_limit = limit_;
}

}  // namespace holdup::analysis
