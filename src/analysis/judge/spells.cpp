#include "analysis/judge/spells.hpp"

#include "analysis/judge/pauses.hpp"

namespace holdup::analysis {
namespace {

constexpr int kLongestSpell = 20, kSpellFading = 512;  // windows
// By how much it is slower than its like.
constexpr Ratio kMildestSpell = percent(10), kWorstSpell = kOne;

// Or 0 if no spell could explain it.
Ratio depth_of(const Track& track) {
  return track.lasted <= kLongestSpell && track.depth < kWorstSpell ? track.depth : 0;
}

}  // namespace

void measure_spell(Track& track, const Finding& finding) {
  if (finding.strength == Strength::none || finding.culprit.kind != Culprit::Kind::slow_worker) return;
  if (track.count(1, Strength::fading) == 0) track.depth = track.lasted = 0;
  ++track.lasted;
  const Evidence& evidence = finding.evidence.front();
  track.depth =
      std::max(track.depth, pause_in(finding) > 0 ? kWorstSpell : ratio(evidence.value, evidence.typical) - kOne);
}

bool may_pass(const Case& now, const Track& track) {
  const Ratio depth = depth_of(track);
  if (depth <= 0 || common_to_others(now, now.before.spells, track.finding.witness) == 0) return false;
  return std::ranges::any_of(now.before.spells,
                             [&](const auto& spell) { return depth <= times(spell.second, percent(150)); });
}

void remember_spells(const Case& now, History& next) {
  std::vector<Ratio> depths(now.members.size());
  for (const auto& [worker, depth] : now.before.spells) depths.at(worker) = depth - depth / kSpellFading;
  for (const Track& track : next.tracks) {
    const bool passed = track.count(1, Strength::fading) == 0 && track.count(2, Strength::fading) == 1;
    if (passed && track.count(track.strengths.size(), Strength::weak) >= 2 && depth_of(track) > 0)
      depths.at(track.finding.witness) = std::max(depths.at(track.finding.witness), depth_of(track));
  }
  next.spells = worst_by_process(now, depths, kMildestSpell);
}

}  // namespace holdup::analysis
