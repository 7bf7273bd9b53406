#include "traces/clock_steps.hpp"

#include <algorithm>

namespace holdup::traces {
namespace {

// A clock that stepped back leaves equal stamps in a row: this part of all that it would usually have made meanwhile,
// at least. A broadcast leaves a few as well, so it takes this many unless the life is known to make none.
constexpr Nanos kFrozenStamps = 8, kFrozenDivisor = 4;
constexpr std::size_t kStretchesRemembered = 12;

}  // namespace

void StepFinder::begin_stretch(std::vector<ClockEvidence::Passage> lives, Nanos length, Nanos drift,
                               std::size_t unsettled) {
  recent_.push_front(std::move(lives));
  slow_.emplace_front();
  recent_.resize(std::min(recent_.size(), kStretchesRemembered));
  slow_.resize(recent_.size());
  length_ = length;
  drift_ = drift;
  unsettled_ = unsettled;
}

void StepFinder::learn_delays(const std::vector<Link>& links, const Offsets& offsets, Nanos tolerance) {
  standing_.clear();
  for (const Link& link : links) {
    const Nanos delay = link.wakes > 0 ? link.waking + offsets[link.to] - offsets[link.from] : 0;
    if (delay <= tolerance) continue;
    slow_.front()[{link.from, link.to}] = delay;
    if (unsettled_ + 1 >= slow_.size()) continue;
    const Delays& before = slow_[unsettled_ + 1];
    if (const auto old = before.find({link.from, link.to}); old != before.end())
      standing_[old->first] = std::min(delay, old->second);
  }
}

// A life with few events has only a few in a short step, but those are more than it had in the stretches before.
Nanos StepFinder::unusual_equals(std::size_t life, std::size_t since) const {
  if (recent_.size() <= since) return kFrozenStamps;
  Nanos usual = 1;
  for (std::size_t i = since; i < recent_.size(); ++i) usual = std::max(usual, recent_[i][life].most_equal);
  return std::min(kFrozenStamps, usual + 2);
}

std::optional<Step> StepFinder::find_scar(std::size_t life, Nanos move) const {
  const std::size_t stretches =
      std::min<std::size_t>(recent_.size(), std::max<std::size_t>(3, 2 + unsettled_) + std::abs(move) / kSecond);
  const Nanos usual_stamps = recent_.front()[life].stamps * (move / kMillisecond) / (length_ / kMillisecond);
  const Nanos least =
      move < 0 ? -move - drift_ : std::max(unusual_equals(life, stretches), usual_stamps / kFrozenDivisor);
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

// How many stretches back the life's links were already as slow as this step makes them.
std::size_t StepFinder::stretches_since_prompt(std::size_t life, Nanos move) const {
  const auto is_made = [&](const Delays::value_type& slow) {
    const auto& [from, to] = slow.first;
    return (move < 0 ? to : from) == life && std::abs(slow.second - std::abs(move)) <= drift_;
  };
  std::size_t back = unsettled_;
  while (back + 1 < slow_.size() && std::ranges::any_of(slow_[back + 1], is_made)) ++back;
  return back;
}

// A short step hides among a life's ordinary holes. But it came no later than the first message that it made early,
// or the first stretch in which it made a link slow.
std::vector<std::optional<Step>> StepFinder::locate(const Offsets& before, const Offsets& after) const {
  std::vector<std::optional<Step>> steps(before.size());
  Nanos onset = kUnmeasured;
  std::size_t back = unsettled_;
  for (std::size_t life = 0; life < steps.size(); ++life) {
    const Nanos move = after[life] - before[life];
    if (std::abs(move) <= drift_) continue;
    steps[life] = find_scar(life, move);
    back = std::max(back, stretches_since_prompt(life, move));
    for (std::size_t i = 0; unsettled_ > 0 && i <= unsettled_ && i < recent_.size(); ++i) {
      const Nanos early = move < 0 ? recent_[i][life].early_send : recent_[i][life].early_recv;
      if (early != kUnmeasured) onset = std::min(onset, early + before[life]);
    }
  }
  if (onset == kUnmeasured) return steps;
  const auto start_of = [&](std::size_t stretch) {
    Nanos start = onset;
    for (std::size_t life = 0; life < steps.size(); ++life) {
      const Nanos from = recent_[std::min(stretch, recent_.size() - 1)][life].from;
      if (from != kUnmeasured) start = std::min(start, from + before[life]);
    }
    return start;
  };
  if (back > unsettled_) onset = start_of(back);
  const Nanos lead = onset - start_of(back + 1);
  for (std::size_t life = 0; life < steps.size(); ++life) {
    const Nanos size = std::abs(after[life] - before[life]), at = onset - before[life];
    const std::optional<Step> scar = steps[life];
    const bool is_plain = scar && scar->margin <= size + kSliceLength && scar->at <= at + scar->margin;
    if (size > drift_ && !is_plain) steps[life] = Step{at, size + kSliceLength, lead};
  }
  return steps;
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
  bool has_rival = false;  // a clock that is left alone may have made another step
  for (std::size_t clock = 0; clock < free.size(); ++clock) {
    const Nanos move = free[clock] - prior[clock];
    if (std::abs(std::abs(move) - size) <= drift_) {
      offsets[clock] = free[clock];
    } else if (std::abs(move) > drift_) {
      has_rival = has_rival || is_scarred(clocks, clock, move);
    }
  }
  graph.polish(offsets, drift_);
  if (graph.violation(offsets) > drift_) return std::nullopt;
  graph.repair(offsets);
  if (has_rival && graph.slow_links(offsets, tolerance + drift_) > graph.slow_links(free, tolerance))
    return std::nullopt;
  if (graph.violation(prior) > drift_) blame_the_scarred(clocks, prior, offsets);
  return offsets;
}

bool StepFinder::is_scarred(const Clocks& clocks, std::size_t clock, Nanos move) const {
  for (std::size_t life = 0; life < clocks.of_life.size(); ++life) {
    if (clocks.of_life[life] == clock && !find_scar(life, move)) return false;
  }
  return true;
}

// Messages cannot tell a step of some clocks from the opposite step of all the others, but the stamps can.
void StepFinder::blame_the_scarred(const Clocks& clocks, const Offsets& prior, Offsets& offsets) const {
  for (const std::vector<std::uint32_t>& part : clocks.graph.parts(false)) {
    const auto move_of = [&](std::uint32_t clock) { return offsets[clock] - prior[clock]; };
    const auto could_be = [&](Nanos shift) {
      return std::ranges::all_of(part, [&](std::uint32_t clock) {
        const Nanos move = move_of(clock) - shift;
        return std::abs(move) <= drift_ || is_scarred(clocks, clock, move);
      });
    };
    const Nanos step = move_of(std::ranges::max(part, {}, [&](std::uint32_t c) { return std::abs(move_of(c)); }));
    if (could_be(0) || !could_be(step)) continue;
    for (const std::uint32_t clock : part) offsets[clock] -= step;
  }
}

}  // namespace holdup::traces
