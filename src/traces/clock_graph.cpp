#include "traces/clock_graph.hpp"

#include <algorithm>
#include <numeric>

namespace holdup::traces {
namespace {

constexpr int kPolishRounds = 4;
constexpr Nanos kLeastAllowance = 10 * kMicrosecond;
// Bounds the work of one search for offsets, in links visited.
constexpr std::size_t kRelaxBudget = 4'000'000, kLeastRelaxRounds = 16;
// Only this many slow links, the slowest, are checked for ambiguity.
constexpr std::size_t kSlowLinksChecked = 32;

bool wakes_anyone(const Link& link) { return link.waking != kUnmeasured; }
Nanos slack(const Link& link, const Offsets& at) { return link.least + at[link.to] - at[link.from]; }
Nanos delay(const Link& link, const Offsets& at) { return link.waking + at[link.to] - at[link.from]; }
std::uint32_t other_end(const Link& link, std::uint32_t clock) { return link.from == clock ? link.to : link.from; }

}  // namespace

ClockGraph::ClockGraph(std::vector<std::uint32_t> weights, std::vector<Link> links)
    : weights_(std::move(weights)), links_(std::move(links)), touching_(weights_.size()) {
  for (const Link& link : links_) {
    touching_[link.from].push_back(&link);
    touching_[link.to].push_back(&link);
  }
}

Nanos ClockGraph::violation(const Offsets& offsets) const {
  Nanos worst = 0;
  for (const Link& link : links_) worst = std::max(worst, -slack(link, offsets));
  return worst;
}

std::vector<Nanos> ClockGraph::delays(const Offsets& offsets) const {
  std::vector<Nanos> delays;
  for (const Link& link : links_) {
    if (wakes_anyone(link)) delays.push_back(std::abs(delay(link, offsets)));
  }
  std::ranges::sort(delays);
  return delays;
}

Nanos ClockGraph::typical_delay(std::uint32_t clock, const Offsets& offsets) const {
  std::vector<Nanos> delays;
  for (const Link* link : touching_[clock]) {
    if (wakes_anyone(*link)) delays.push_back(std::abs(delay(*link, offsets)));
  }
  if (delays.empty()) return 0;
  const auto middle = delays.begin() + std::ssize(delays) / 2;
  std::ranges::nth_element(delays, middle);
  return *middle;
}

std::ptrdiff_t ClockGraph::slow_links(const Offsets& offsets, Nanos tolerance) const {
  return std::ranges::count_if(
      links_, [&](const Link& link) { return wakes_anyone(link) && std::abs(delay(link, offsets)) > tolerance; });
}

std::uint32_t ClockGraph::wakes(std::uint32_t clock) const {
  std::uint32_t wakes = 0;
  for (const Link* link : touching_[clock]) wakes += link->wakes;
  return wakes;
}

Offsets ClockGraph::best_fit(const Offsets& prior) const {
  Offsets offsets = fit(prior);
  repair(offsets);
  center(offsets, prior);
  return offsets;
}

Offsets ClockGraph::fit(const Offsets& prior) const {
  Offsets offsets = prior;
  const std::vector<std::vector<std::uint32_t>> waking_parts = parts(true);
  Flags placed(weights_.size());
  for (const std::vector<std::uint32_t>& part : waking_parts) {
    for (const std::uint32_t clock : part) {
      const auto [least, most] = median_move(clock, offsets, placed);
      offsets[clock] += std::abs(least) < std::abs(most) ? least : most;
      placed[clock] = true;
    }
  }
  settle(offsets);
  // Between parts there are only bounds, so each moves no more than those demand.
  placed.assign(placed.size(), false);
  for (const std::vector<std::uint32_t>& part : waking_parts) {
    const auto [least, most] = room(part, offsets, placed);
    const Nanos move = std::max(least, std::min<Nanos>(most, 0));
    for (const std::uint32_t clock : part) {
      offsets[clock] += move;
      placed[clock] = true;
    }
  }
  polish(offsets, kUnmeasured);
  return offsets;
}

// It ignores the bounds, so that a clock that is far off is put right before it can drag others along.
void ClockGraph::settle(Offsets& offsets) const {
  const Flags all(weights_.size(), true);
  for (int round = 0; round < kPolishRounds; ++round) {
    for (std::uint32_t clock = 0; clock < weights_.size(); ++clock) {
      const auto [least, most] = median_move(clock, offsets, all);
      offsets[clock] += std::clamp<Nanos>(0, least, most);
    }
  }
}

void ClockGraph::settle_violators(Offsets& offsets, Nanos tolerance) const {
  const auto violations = [&](std::uint32_t clock) {
    return std::ranges::count_if(touching_[clock],
                                 [&](const Link* link) { return slack(*link, offsets) < -tolerance; });
  };
  std::multimap<std::ptrdiff_t, std::uint32_t, std::greater<>> worst_first;
  for (std::uint32_t clock = 0; clock < weights_.size(); ++clock) worst_first.emplace(violations(clock), clock);
  const Flags all(weights_.size(), true);
  for (const auto& [count, clock] : worst_first) {
    if (violations(clock) == 0) continue;
    const Range allowed = room({&clock, 1}, offsets, all), wanted = median_move(clock, offsets, all);
    const Nanos move = std::clamp<Nanos>(0, wanted.least, wanted.most);
    offsets[clock] += allowed.least <= allowed.most ? std::clamp(move, allowed.least, allowed.most) : move;
  }
}

void ClockGraph::polish(Offsets& offsets, Nanos reach) const {
  const Flags all(weights_.size(), true);
  for (int round = 0; round < kPolishRounds; ++round) {
    for (std::uint32_t clock = 0; clock < weights_.size(); ++clock) {
      const Range wanted = median_move(clock, offsets, all);
      const bool is_narrow = wanted.most - wanted.least < std::min(reach, kMillisecond);
      Nanos move =
          is_narrow ? std::midpoint(wanted.least, wanted.most) : std::clamp<Nanos>(0, wanted.least, wanted.most);
      const Range allowed = room({&clock, 1}, offsets, all);
      if (allowed.least <= allowed.most) move = std::clamp(move, allowed.least, allowed.most);
      if (std::abs(move) <= reach) offsets[clock] += move;
    }
  }
}

Nanos ClockGraph::repair(Offsets& offsets) const {
  for (Nanos allowance = 0;; allowance = std::max(kLeastAllowance, 4 * allowance)) {
    if (Offsets relaxed = offsets; relax(relaxed, allowance)) {
      offsets = std::move(relaxed);
      return allowance;
    }
  }
}

// Bellman-Ford, sweeping the links in alternate directions. False if it does not settle.
bool ClockGraph::relax(Offsets& offsets, Nanos allowance) const {
  const std::size_t rounds = std::min(weights_.size() + 1, kLeastRelaxRounds + kRelaxBudget / (links_.size() + 1));
  for (std::size_t round = 0; round < rounds; ++round) {
    bool settled = true;
    for (std::size_t i = 0; i < links_.size(); ++i) {
      const Link& link = links_[round % 2 == 0 ? i : links_.size() - 1 - i];
      if (const Nanos lack = -slack(link, offsets) - allowance; lack > 0) {
        offsets[link.to] += lack;
        settled = false;
      }
    }
    if (settled) return true;
  }
  return false;
}

void ClockGraph::center(Offsets& offsets, const Offsets& prior) const {
  for (const std::vector<std::uint32_t>& part : parts(false)) {
    std::vector<Nanos> moves;
    for (const std::uint32_t clock : part) moves.insert(moves.end(), weights_[clock], offsets[clock] - prior[clock]);
    std::ranges::sort(moves);
    // Of two equal halves the later stays, since clocks step forward more often than back.
    const Nanos median = moves[moves.size() / 2];
    for (const std::uint32_t clock : part) offsets[clock] -= median;
  }
}

std::vector<Nanos> ClockGraph::ambiguity(const Offsets& offsets, const Offsets* anchor, Nanos tolerance) const {
  std::vector<const Link*> slow;
  for (const Link& link : links_) {
    if (wakes_anyone(link) && slack(link, offsets) > tolerance && delay(link, offsets) > tolerance)
      slow.push_back(&link);
  }
  std::ranges::stable_sort(slow, std::greater(), [&](const Link* link) { return slack(*link, offsets); });
  slow.resize(std::min(slow.size(), kSlowLinksChecked));
  std::vector<Nanos> doubt(weights_.size());
  Nanos most = kUnmeasured;
  if (anchor != nullptr && !slow.empty()) {
    std::vector<Nanos> moves(slow.size());
    std::ranges::transform(slow, moves.begin(),
                           [&](const Link* link) { return std::abs(slack(*link, offsets) - slack(*link, *anchor)); });
    std::ranges::sort(moves);
    most = 2 * moves[moves.size() / 2];
    if (most <= tolerance) return doubt;
  }
  for (const Link* link : slow) {
    if (can_move_delay(*link, true, offsets, tolerance) || can_move_delay(*link, false, offsets, tolerance)) {
      for (const std::uint32_t end : {link->from, link->to}) {
        doubt[end] = std::max(doubt[end], std::min(most, delay(*link, offsets)));
      }
    }
  }
  return doubt;
}

// A slow link becomes quick if its receiver's clock is set back, or its sender's forward, along with every clock that
// would otherwise see a violation. That is a rival fit unless it makes far more links slow than quick.
bool ClockGraph::can_move_delay(const Link& slow, bool receiver, const Offsets& offsets, Nanos tolerance) const {
  const auto near_end = [&](const Link& link) { return receiver ? link.to : link.from; };
  const Nanos enough = slack(slow, offsets) / 2;
  std::vector<std::uint32_t> moved{near_end(slow)};
  Flags is_moved(weights_.size());
  is_moved[moved[0]] = true;
  for (std::size_t i = 0; i < moved.size(); ++i) {
    for (const Link* link : touching_[moved[i]]) {
      const std::uint32_t other = other_end(*link, moved[i]);
      if (near_end(*link) != moved[i] || is_moved[other] || slack(*link, offsets) >= enough) continue;
      is_moved[other] = true;
      moved.push_back(other);
    }
  }
  if (is_moved[slow.from] && is_moved[slow.to]) return false;
  std::size_t quickened = 0, slowed = 0, same_sender = 0, same_receiver = 0;
  for (const std::uint32_t clock : moved) {
    for (const Link* link : touching_[clock]) {
      if (!wakes_anyone(*link) || is_moved[other_end(*link, clock)]) continue;
      const bool is_slow = delay(*link, offsets) > tolerance;
      if (near_end(*link) != clock) {
        slowed += is_slow ? 0 : 1;
      } else if (is_slow) {
        ++quickened;
        same_sender += link->from == slow.from ? 1 : 0;
        same_receiver += link->to == slow.to ? 1 : 0;
      }
    }
  }
  // If many links of one clock are slow, the culprit is the same whichever way they point.
  return slowed <= 2 * quickened && (quickened == 1 || std::max(same_sender, same_receiver) < quickened);
}

std::vector<std::vector<std::uint32_t>> ClockGraph::parts(bool waking_only) const {
  std::vector<std::vector<std::uint32_t>> parts;
  Flags reached(weights_.size());
  for (std::uint32_t start = 0; start < weights_.size(); ++start) {
    if (reached[start]) continue;
    reached[start] = true;
    std::vector<std::uint32_t>& part = parts.emplace_back(1, start);
    for (std::size_t i = 0; i < part.size(); ++i) {
      for (const Link* link : touching_[part[i]]) {
        const std::uint32_t other = other_end(*link, part[i]);
        if (reached[other] || (waking_only && !wakes_anyone(*link))) continue;
        reached[other] = true;
        part.push_back(other);
      }
    }
  }
  std::ranges::stable_sort(parts, std::greater(), [](const auto& part) { return part.size(); });
  return parts;
}

ClockGraph::Range ClockGraph::room(std::span<const std::uint32_t> clocks, const Offsets& offsets,
                                   const Flags& fixed) const {
  Range range;
  for (const std::uint32_t clock : clocks) {
    for (const Link* link : touching_[clock]) {
      if (!fixed[other_end(*link, clock)]) continue;
      if (link->to == clock) range.least = std::max(range.least, -slack(*link, offsets));
      if (link->from == clock) range.most = std::min(range.most, slack(*link, offsets));
    }
  }
  return range;
}

// The two middle ones of the moves that would each bring one link's waking delay to nothing.
ClockGraph::Range ClockGraph::median_move(std::uint32_t clock, const Offsets& offsets, const Flags& placed) const {
  std::vector<Nanos> moves;
  for (const Link* link : touching_[clock]) {
    if (!wakes_anyone(*link) || !placed[other_end(*link, clock)]) continue;
    moves.push_back(link->to == clock ? -delay(*link, offsets) : delay(*link, offsets));
  }
  if (moves.empty()) return {0, 0};
  const auto upper = moves.begin() + std::ssize(moves) / 2;
  std::ranges::nth_element(moves, upper);
  return {moves.size() % 2 == 1 ? *upper : *std::max_element(moves.begin(), upper), *upper};
}

}  // namespace holdup::traces
