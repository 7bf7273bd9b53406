#include "traces/clock_steps.hpp"

#include <algorithm>

namespace holdup::traces {
namespace {

// A clock that stepped back leaves at least this many equal stamps in a row, and this part of all that it would usually
// have made meanwhile. A broadcast leaves a few as well.
constexpr Nanos kFrozenStamps = 8, kFrozenDivisor = 4;
constexpr std::size_t kStretchesRemembered = 12;

}  // namespace

void StepFinder::begin_stretch(std::vector<ClockEvidence::Passage> lives, Nanos length, Nanos drift,
                               std::size_t unsettled) {
  recent_.push_front(std::move(lives));
  if (recent_.size() > kStretchesRemembered) recent_.pop_back();
  length_ = length;
  drift_ = drift;
  unsettled_ = unsettled;
}

void StepFinder::learn_delays(const std::vector<Link>& links, const Offsets& offsets, Nanos tolerance) {
  Delays slow;
  standing_.clear();
  for (const Link& link : links) {
    const Nanos delay = link.wakes > 0 ? link.waking + offsets[link.to] - offsets[link.from] : 0;
    if (delay <= tolerance) continue;
    slow[{link.from, link.to}] = delay;
    if (const auto before = slow_.find({link.from, link.to}); before != slow_.end())
      standing_[before->first] = std::min(delay, before->second);
  }
  slow_ = std::move(slow);
}

std::optional<Step> StepFinder::locate(std::size_t life, Nanos move) const {
  const std::size_t stretches =
      std::min<std::size_t>(recent_.size(), std::max<std::size_t>(3, 2 + unsettled_) + std::abs(move) / kSecond);
  const Nanos usual_stamps = recent_.front()[life].stamps * (move / kMillisecond) / (length_ / kMillisecond);
  const Nanos least = move < 0 ? -move - drift_ : std::max(kFrozenStamps, usual_stamps / kFrozenDivisor);
  std::vector<Scar> scars;
  for (std::size_t i = 0; i < stretches; ++i) {
    const ClockEvidence::Passage& passage = recent_[i][life];
    if ((move < 0 ? passage.hole.size : passage.most_equal) >= least)
      scars.push_back(move < 0 ? passage.hole : passage.thaw);
  }
  if (scars.empty()) return std::nullopt;
  const Scar deepest = std::ranges::max(scars, {}, &Scar::size);
  const auto rivals = std::ranges::count_if(scars, [&](const Scar& scar) { return 2 * scar.size > deepest.size; });
  const Nanos doubt = rivals <= 1 ? kSliceLength : static_cast<Nanos>(stretches) * length_;
  return Step{deepest.at, std::abs(move) + doubt};
}

std::optional<Offsets> StepFinder::fit(const std::vector<std::uint32_t>& places, std::vector<Link> links,
                                       const Offsets& prior, Nanos tolerance) const {
  for (Link& link : links) {
    const auto standing = standing_.find({link.from, link.to});
    if (link.wakes > 0 && standing != standing_.end()) link.waking -= standing->second;
  }
  const Clocks clocks = group_lives(places, links);
  const ClockGraph& graph = clocks.graph;
  const Offsets free = graph.best_fit(prior);
  std::vector<Nanos> sizes;
  for (std::size_t clock = 0; clock < free.size(); ++clock) {
    if (const Nanos size = std::abs(free[clock] - prior[clock]); size > drift_) sizes.push_back(size);
  }
  if (sizes.empty()) return std::nullopt;
  std::ranges::sort(sizes);
  const Nanos size = sizes[sizes.size() / 2];

  Offsets offsets = prior;
  for (std::size_t clock = 0; clock < free.size(); ++clock) {
    if (std::abs(std::abs(free[clock] - prior[clock]) - size) <= drift_) offsets[clock] = free[clock];
  }
  graph.polish(offsets, drift_);
  if (graph.violation(offsets) > drift_) return std::nullopt;
  graph.repair(offsets);
  if (graph.slow_links(offsets, tolerance + drift_) > graph.slow_links(free, tolerance)) return std::nullopt;
  if (graph.violation(prior) > drift_) blame_the_scarred(clocks, prior, offsets);
  return offsets;
}

// Messages cannot tell a step of some clocks from the opposite step of all the others, but the stamps can.
void StepFinder::blame_the_scarred(const Clocks& clocks, const Offsets& prior, Offsets& offsets) const {
  std::vector<std::vector<std::size_t>> lives(offsets.size());
  for (std::size_t life = 0; life < clocks.of_life.size(); ++life) lives[clocks.of_life[life]].push_back(life);
  for (const std::vector<std::uint32_t>& part : clocks.graph.parts(false)) {
    const auto move_of = [&](std::uint32_t clock) { return offsets[clock] - prior[clock]; };
    const auto unscarred = [&](Nanos shift) {
      std::ptrdiff_t count = 0;
      for (const std::uint32_t clock : part) {
        const Nanos move = move_of(clock) - shift;
        if (std::abs(move) > drift_)
          count += std::ranges::count_if(lives[clock], [&](std::size_t life) { return !locate(life, move); });
      }
      return count;
    };
    const Nanos step = move_of(std::ranges::max(part, {}, [&](std::uint32_t c) { return std::abs(move_of(c)); }));
    if (unscarred(0) == 0 || unscarred(step) > 0) continue;
    for (const std::uint32_t clock : part) offsets[clock] -= step;
  }
}

}  // namespace holdup::traces
