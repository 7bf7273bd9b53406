#include "traces/clock_alignment.hpp"

#include <algorithm>
#include <deque>
#include <numeric>
#include <optional>
#include <utility>

#include "traces/clock_groups.hpp"

namespace holdup::traces {
namespace {

// A first look at this much of the trace finds rough offsets, by which its lives are then read in step.
constexpr Nanos kSurveyLength = 10 * kSecond;
// A link is slow above this many times the usual delay, within these limits.
constexpr Nanos kSlowFactor = 4, kLeastTolerance = 500 * kMicrosecond, kMostTolerance = 100 * kMillisecond;
// The least grows with the stretch, which is long when the job is slow-paced.
constexpr Nanos kToleranceDivisor = kSecond / kLeastTolerance;
// A clock that gains or loses more than one part in this many has stepped. NTP slews by one in 2,000 at most.
constexpr Nanos kDriftDivisor = 500;
// This many equal stamps in a row are the mark of a clock that stepped back.
constexpr Nanos kFrozenStamps = 8;
constexpr std::size_t kStretchesRemembered = 8;
constexpr int kMostMixed = 3;

Nanos quantile(const std::vector<Nanos>& sorted, std::size_t divisor) {
  return sorted.empty() ? 0 : sorted[(sorted.size() - 1) / divisor];
}

Nanos largest_move(const Offsets& from, const Offsets& to) {
  Nanos largest = 0;
  for (std::size_t i = 0; i < from.size(); ++i) largest = std::max(largest, std::abs(to[i] - from[i]));
  return largest;
}

// Takes the stretches in order, and keeps each life's corrections.
class Aligner {
 public:
  explicit Aligner(const Trace& trace)
      : places_(places_of(trace)),
        ties_(places_.size()),
        offsets_(places_.size()),
        is_known_(places_.size()),
        stretches_(places_.size()) {}

  const Offsets& offsets() const { return offsets_; }
  std::vector<Stretch> take(std::size_t life) { return std::move(stretches_[life]); }

  void add(ClockEvidence evidence) {
    recent_.push_front(std::move(evidence.lives));
    if (recent_.size() > kStretchesRemembered) recent_.pop_back();
    length_ = evidence.length;
    drift_ = evidence.length / kDriftDivisor + 2 * kLeastTolerance;
    ties_.add(evidence.links);
    check_places(evidence.links);
    Solution solution = solve(evidence.links);
    if (solution.allowance > kLeastTolerance && is_first_) {
      // Perhaps the names are wrong about who shares a clock.
      const std::vector<std::uint32_t> named = places_;
      share_nothing();
      Solution apart = solve(evidence.links);
      if (apart.allowance <= kLeastTolerance) solution = std::move(apart);
      if (solution.allowance > kLeastTolerance) places_ = named;
    }
    apply(solution);
    is_first_ = false;
  }

 private:
  struct Solution {
    Clocks clocks;
    Offsets prior, offsets;
    Nanos tolerance = 0, allowance = 0;
    bool is_only_fit = true;  // no other offsets leave fewer slow links
  };

  struct Step {
    Nanos at = 0;      // the first stamp after it
    Nanos margin = 0;  // stamps this near may have had the wrong correction
  };

  void share_nothing() { std::iota(places_.begin(), places_.end(), 0); }

  // Lives stop sharing a clock if a message between them arrives before it left, or if their link is slow.
  void check_places(const std::vector<Link>& links) {
    std::vector<bool> is_split(places_.size());
    for (const Link& link : links) {
      if (places_[link.from] != places_[link.to]) continue;
      if (link.least < -kLeastTolerance) return share_nothing();
      if (link.wakes >= (is_first_ ? 1 : kWakesToMove) && link.waking > drift_) is_split[places_[link.from]] = true;
    }
    for (std::uint32_t life = 0; life < places_.size(); ++life) {
      if (is_split[places_[life]]) places_[life] = life;
    }
  }

  Solution solve(const std::vector<Link>& links) {
    Solution solution{group_lives(places_, links)};
    const ClockGraph& graph = solution.clocks.graph;
    const Offsets& prior = solution.prior = by_clock(offsets_, solution.clocks);
    const Nanos violation = graph.violation(prior);

    Offsets& held = solution.offsets = prior;
    if (is_touched_) graph.polish(held, drift_);
    solution.allowance = graph.repair(held);
    graph.center(held, prior);
    Offsets fresh = graph.fit(prior);
    graph.repair(fresh);
    graph.center(fresh, prior);

    const std::vector<Nanos> held_delays = graph.delays(held), fresh_delays = graph.delays(fresh);
    const bool is_trusted = !is_touched_ && violation == 0;
    if (!held_delays.empty()) quickest_ = std::min(quickest_, quantile(held_delays, 4));
    const Nanos usual = std::max(quantile(fresh_delays, 2), is_trusted && !held_delays.empty() ? quickest_ : 0);
    const Nanos tolerance = solution.tolerance =
        std::clamp(kSlowFactor * usual, length_ / kToleranceDivisor, kMostTolerance);
    const auto slow = [&](const std::vector<Nanos>& delays) {
      return delays.end() - std::ranges::upper_bound(delays, tolerance);
    };
    const auto total = [](const std::vector<Nanos>& delays) { return std::reduce(delays.begin(), delays.end()); };
    if (slow(fresh_delays) >= slow(held_delays) && violation <= drift_) return solution;
    const bool is_better = total(fresh_delays) + tolerance < total(held_delays);
    if (violation > drift_ ? is_better || slow(fresh_delays) < slow(held_delays)
                           : is_better && could_happen(solution, fresh)) {
      // Moving just the clocks that stand out is the simpler story, if it fits as well.
      held = prior;
      graph.settle_violators(held, drift_);
      graph.repair(held);
      graph.center(held, prior);
      if (violation <= drift_ || slow(graph.delays(held)) > slow(fresh_delays)) held = std::move(fresh);
    } else {
      solution.is_only_fit = is_better || !is_first_ || slow(fresh_delays) >= slow(held_delays);
    }
    return solution;
  }

  Offsets by_clock(const Offsets& by_life, const Clocks& clocks) const {
    Offsets prior(*std::ranges::max_element(clocks.of_life) + 1);
    for (std::size_t life = offsets_.size(); life-- > 0;) {
      if (is_known_[life]) prior[clocks.of_life[life]] = by_life[life];
    }
    return prior;
  }

  // Whether every clock that `fresh` moves has enough messages to say so, and could have moved that far.
  bool could_happen(const Solution& solution, const Offsets& fresh) const {
    for (std::size_t life = 0; life < offsets_.size(); ++life) {
      const std::uint32_t clock = solution.clocks.of_life[life];
      const Nanos move = fresh[clock] - solution.offsets[clock];
      if (std::abs(move) <= solution.tolerance) continue;
      if (!is_touched_ && solution.clocks.graph.wakes(clock) < kWakesToMove && !ties_.is_newly_tied(life)) return false;
      const bool is_bound = is_known_[life] && !ties_.is_newly_tied(life) && recent_.front()[life].from != kUnmeasured;
      if (is_bound && std::abs(move) > drift_ + solution.tolerance && !step_of(life, move)) return false;
    }
    return true;
  }

  // Where a step that calls for this correction lately marked the life's stamps.
  std::optional<Step> step_of(std::size_t life, Nanos move) const {
    const std::size_t stretches = std::min<std::size_t>(recent_.size(), 3 + std::abs(move) / kSecond);
    std::vector<Scar> scars;
    for (std::size_t i = 0; i < stretches; ++i) {
      const Scar& scar = move < 0 ? recent_[i][life].hole : recent_[i][life].thaw;
      if (scar.size >= (move < 0 ? -move - drift_ : kFrozenStamps)) scars.push_back(scar);
    }
    if (scars.empty()) return std::nullopt;
    const Scar deepest = std::ranges::max(scars, {}, &Scar::size);
    const auto rivals = std::ranges::count_if(scars, [&](const Scar& scar) { return 2 * scar.size > deepest.size; });
    const Nanos doubt = rivals <= 1 ? kSliceLength : static_cast<Nanos>(stretches) * length_;
    return Step{deepest.at, std::abs(move) + doubt};
  }

  void apply(const Solution& solution) {
    const ClockGraph& graph = solution.clocks.graph;
    const Nanos moved = largest_move(solution.prior, solution.offsets);
    // A stretch with a step inside it has no right offsets. The next one does, and they apply from the step on.
    // A step can reach into the next stretch as well, which shows in that no offsets fit it.
    const bool may_mix = mixed_ == 0 || (mixed_ < kMostMixed && solution.allowance > drift_);
    const bool is_mixed = !is_first_ && may_mix && graph.violation(solution.prior) > drift_;
    const Nanos doubt = is_mixed ? std::max(moved, graph.violation(solution.prior)) : solution.allowance;
    const Offsets& offsets = is_mixed ? solution.prior : solution.offsets;
    const bool is_resolved = std::exchange(mixed_, is_mixed ? mixed_ + 1 : 0) > 0 && !is_mixed && moved > drift_;
    is_touched_ = is_touched_ || moved > 0 || doubt > 0;

    std::vector<Nanos> ambiguity(offsets.size());
    if (is_anchored_) anchor_ = offsets_;
    has_rival_ = (has_rival_ && !is_anchored_) || !solution.is_only_fit;
    if (moved > drift_ || has_rival_) is_anchored_ = false;
    if (!is_anchored_ && !is_mixed) {
      const Offsets anchor = by_clock(anchor_, solution.clocks);
      ambiguity = graph.ambiguity(offsets, has_rival_ ? nullptr : &anchor, solution.tolerance);
      // Messages from before a move can hide the delay that it left on a link, so only a later stretch can clear it.
      is_anchored_ = std::ranges::max(ambiguity) == 0 && (is_first_ || moved <= drift_);
    }
    std::vector<segment::Clock> clocks;
    for (std::uint32_t clock = 0; clock < offsets.size(); ++clock) {
      const Nanos noise = is_touched_ ? std::min(graph.typical_delay(clock, offsets), solution.tolerance) : 0;
      clocks.push_back({offsets[clock], noise + doubt + ambiguity[clock]});
    }
    for (std::size_t life = 0; life < offsets_.size(); ++life) {
      const std::uint32_t clock = solution.clocks.of_life[life];
      correct(life, clocks[clock], is_resolved);
      is_known_[life] = is_known_[life] || graph.wakes(clock) > 0 || offsets[clock] != 0;
    }
  }

  void correct(std::size_t life, segment::Clock clock, bool is_resolved) {
    std::vector<Stretch>& stretches = stretches_[life];
    const Nanos move = clock.offset - offsets_[life], from = recent_.front()[life].from;
    offsets_[life] = clock.offset;
    if (!is_known_[life]) {
      stretches.clear();
      if (clock != segment::Clock{}) stretches.push_back({0, clock});
      return;
    }
    if (stretches.empty()) stretches.emplace_back();
    // Once the step is found, the doubt about it is only that of the clocks that made it.
    if (is_resolved)
      stretches.back().clock.uncertainty = std::min(stretches.back().clock.uncertainty, clock.uncertainty);
    if (const std::optional<Step> step = std::abs(move) > drift_ ? step_of(life, move) : std::nullopt) {
      const Nanos doubt = clock.uncertainty + std::abs(move);
      const Stretch before{step->at - step->margin, {clock.offset - move, doubt}};
      while (!stretches.empty() && stretches.back().from >= before.from) stretches.pop_back();
      stretches.insert(stretches.end(), {before, {step->at, {clock.offset, doubt}}, {step->at + step->margin, clock}});
      return;
    }
    if (is_resolved) stretches.back().clock.uncertainty += std::abs(move);
    clock.uncertainty += std::abs(move);
    if (from == kUnmeasured || clock == stretches.back().clock) return;
    if (from <= stretches.back().from) {
      stretches.back().clock = clock;
    } else {
      stretches.push_back({from, clock});
    }
  }

  std::vector<std::uint32_t> places_;
  Ties ties_;
  Offsets offsets_;             // by life, as are the next two
  std::vector<bool> is_known_;  // messages have tied its clock to another
  std::vector<std::vector<Stretch>> stretches_;
  std::deque<std::vector<ClockEvidence::Passage>> recent_;  // the latest first
  Nanos length_ = 0;                                        // of the current stretch
  Nanos drift_ = 0;                                         // the most that a clock drifts in the current stretch
  Nanos quickest_ = kUnmeasured;                            // the usual delay, in the stretch in which it was least
  int mixed_ = 0;                                           // how many stretches in a row have had a step inside them
  bool is_first_ = true;
  bool is_touched_ = false;  // the clocks no longer pass as true
  bool is_anchored_ = true;  // the offsets come from a stretch that left no doubt where its delays lay
  bool has_rival_ = false;   // since then, other offsets have left fewer links slow
  Offsets anchor_;           // the offsets at that time, by life
};

// Workers that all end on the same nanosecond were stamped by one clock, if no message says otherwise.
bool has_one_clock(const Trace& trace, Pool& pool) {
  std::map<WorkerId, Nanos> ends;
  for (const Life& life : trace.lives()) {
    ends.erase(life.key.worker);
    if (life.ended) ends[life.key.worker] = life.events.last();
  }
  const auto is_common = [&](const auto& end) { return end.second == ends.begin()->second; };
  if (ends.size() < 2 || !std::ranges::all_of(ends, is_common)) return false;
  const Offsets none(trace.lives().size());
  for (ClockWitness witness(trace, pool, false); !witness.done();) {
    if (std::ranges::any_of(witness.next(kSurveyLength, none).links, [](const Link& link) { return link.least < 0; })) {
      return false;
    }
  }
  return true;
}

}  // namespace

void align_clocks(Trace& trace, Pool& pool) {
  if (trace.is_export() || has_one_clock(trace, pool)) return;
  Aligner survey(trace);
  survey.add(ClockWitness(trace, pool, true).next(kSurveyLength, survey.offsets()));
  Aligner aligner(trace);
  const Offsets* pace = &survey.offsets();
  for (ClockWitness witness(trace, pool, true); !witness.done(); pace = &aligner.offsets()) {
    aligner.add(witness.next(kSecond, *pace));
  }
  Nanos last_end = 0;
  for (std::size_t i = 0; i < trace.lives().size(); ++i) {
    Life& life = trace.lives()[i];
    life.stretches = aligner.take(i);
    life.not_before = life.key.incarnation == 1 ? 0 : last_end;
    last_end = std::max(life.not_before, life.events.last() + aligner.offsets()[i]);
  }
}

}  // namespace holdup::traces
