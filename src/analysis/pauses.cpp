#include "analysis/pauses.hpp"

#include "analysis/link_table.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kPausesRemembered = 8;
constexpr int kFadingWindows = 64;
// A worker that has been accused for this long is at fault, and no example of what is common.
constexpr int kConvicted = 3;

bool same_process(const Case& now, WorkerId a, WorkerId b) {
  const segment::Names& ours = now.members.at(a).names;
  const segment::Names& theirs = now.members.at(b).names;
  return a == b || (!ours.process.empty() && ours.process == theirs.process && ours.host == theirs.host);
}

}  // namespace

Nanos common_pause(const Case& now, WorkerId worker) {
  std::vector<Nanos> others;
  for (const auto& [other, pause] : now.before.pauses) {
    if (!same_process(now, worker, other)) others.push_back(pause);
  }
  keep_first(others, 2, std::greater());
  return others.size() < 2 ? 0 : others.back();
}

void remember_pauses(const Case& now, const Workload& window, History& next) {
  std::vector<Nanos> longest = find_deaf_spells(now);
  for (const auto& [worker, pause] : now.before.pauses)
    longest.at(worker) = std::max(longest.at(worker), pause - pause / kFadingWindows);
  for (const auto& [op, stage] : window.stages) {
    const Nanos usual = scale(stage.typical(&Instance::time), Instance::kParts, stage.typical(&Instance::runs));
    for (const Instance& instance : stage.instances) {
      if (instance.longest_run >= 4 * usual)
        longest[instance.worker] = std::max(longest[instance.worker], instance.longest_run);
    }
  }
  std::vector<std::pair<Nanos, WorkerId>> ranked;
  for (WorkerId worker = 0; worker < longest.size(); ++worker) {
    const auto convicts = [&](const Track& track) {
      return track.windows >= kConvicted && track.finding.culprit.kind == Culprit::Kind::slow_worker &&
             same_process(now, worker, track.finding.witness);
    };
    if (2 * longest[worker] >= kLeastPause && std::ranges::none_of(next.tracks, convicts))
      ranked.emplace_back(longest[worker], worker);
  }
  std::ranges::sort(ranked, std::greater());
  next.pauses.clear();
  for (const auto& entry : ranked) {
    const auto beside = [&](const auto& kept) { return same_process(now, entry.second, kept.first); };
    if (next.pauses.size() < kPausesRemembered && std::ranges::none_of(next.pauses, beside))
      next.pauses[entry.second] = entry.first;
  }
}

}  // namespace holdup::analysis
