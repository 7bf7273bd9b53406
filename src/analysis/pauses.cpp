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

// How long a pause two other processes than this worker's have had lately; or 0.
Nanos common_pause(const Case& now, WorkerId worker) {
  std::vector<Nanos> others;
  for (const auto& [other, pause] : now.before.pauses) {
    if (!same_process(now, worker, other)) others.push_back(pause);
  }
  keep_first(others, 2, std::greater());
  return others.size() < 2 ? 0 : others.back();
}

// A run is no pause just for being as slow as the worker's others, or for holding more records, as they do when a
// worker has a backlog.
Nanos longest_to_expect(const Contrast& c) {
  const Nanos other_runs = scale(c.ours.time - c.ours.longest_run, Instance::kParts, c.ours.runs - Instance::kParts);
  const Nanos their_runs = scale(c.stage->typical(&Instance::time), Instance::kParts, c.typical_runs);
  const Ratio size = ratio(ratio(c.ours.work, c.ours.runs), ratio(c.typical_work, c.typical_runs));
  const Ratio longer = std::max({kOne, size, 8 * other_runs >= c.ours.longest_run ? ratio(other_runs, their_runs) : 0});
  return std::max(times(quantile(c.longest_runs, percent(75)), longer), other_runs);
}

Strength strength_of_pause(Nanos pause, Ratio share) {
  if (share < percent(3)) return Strength::fading;
  if (pause < 2 * kLeastPause) return Strength::weak;
  return pause < 4 * kLeastPause || share < percent(10) ? Strength::fair : Strength::strong;
}

bool outlasts(Nanos pause, const LinkDelays& delays) { return pause > 0 && 4 * delays.woken_most <= 5 * pause; }

// A stop holds each message until it ends, so their delays differ.
bool is_fitful(const LinkDelays& delays) { return delays.woken_most >= 2 * delays.least; }

}  // namespace

Nanos pause_in(const Finding& finding) {
  const bool pauses = finding.culprit.kind == Culprit::Kind::slow_worker && !finding.evidence.empty() &&
                      finding.evidence.front().measure == "pause_us";
  return pauses ? finding.evidence.front().value * kMicrosecond : 0;
}

std::vector<Nanos> find_stops(const Case& now) {
  std::vector<Nanos> stops = find_deaf_spells(now), known(stops.size());
  for (const Track& track : now.before.tracks) {
    if (track.finding.run_pause > 0) known.at(track.finding.witness) = track.finding.run_pause;
  }
  for (const auto& [ends, delays] : now.seen.links) {
    if (outlasts(known[ends.second], delays) && is_fitful(delays) && 3 * delays.woken_most >= known[ends.second] &&
        delays.waited_most >= kLeastPause)
      stops[ends.second] = std::max(stops[ends.second], delays.woken_most);
  }
  return stops;
}

bool is_echo_of_pauses(const Case& now, const Finding& finding, const std::vector<Finding>& findings) {
  const Culprit& culprit = finding.culprit;
  if (culprit.kind != Culprit::Kind::slow_link && culprit.kind != Culprit::Kind::slow_network) return false;
  const auto link = now.seen.links.find({finding.witness, finding.witness_to});
  if (link == now.seen.links.end()) return false;
  const auto echoes = [&](const Finding& other) {
    const bool slow = other.culprit.kind == Culprit::Kind::slow_worker && other.strength >= Strength::weak;
    return other.witness == finding.witness_to &&
           (outlasts(other.run_pause, link->second) || (slow && link->second.woken_most >= 100 * link->second.least));
  };
  return culprit.worker != kNobody &&
         (culprit.to != kNobody || culprit.worker == static_cast<int>(finding.witness_to)) &&
         (std::ranges::any_of(findings, echoes) || std::ranges::any_of(now.before.tracks, echoes, &Track::finding));
}

void weigh_pauses(const Case& now, const std::vector<Nanos>& stops, const std::vector<Contrast>& contrasts,
                  const Standing& standing, Finding& finding) {
  const auto overrun = [](const Contrast& c) { return c.ours.longest_run - quantile(c.longest_runs, percent(75)); };
  const Contrast& worst = *std::ranges::max_element(contrasts, {}, overrun);
  const Nanos usual_stop = quantile(stops, percent(75)), stop = stops[finding.witness];
  const Nanos usual = std::max(longest_to_expect(worst), usual_stop);
  const Track* track = now.before.track_of({Culprit::Kind::slow_worker, static_cast<int>(finding.witness)});
  const Nanos longest = worst.ours.longest_run, known = track == nullptr ? 0 : track->finding.run_pause;
  // Two pauses among a few runs make each look usual.
  const bool recurs = known > 0 && 4 * std::abs(overrun(worst) - known) <= known;
  const Nanos in_run = overrun(worst) >= kLeastPause && (longest >= 4 * usual || recurs) ? longest : 0;
  const Nanos pause = std::max(in_run, stop >= 4 * usual_stop ? stop : 0);
  if (pause < kLeastPause || worst.longest_runs.empty()) return;
  if (now.seen.workers[finding.witness].most(&WorkerSummary::clock_uncertainty) >= pause / 2) return;
  if (pause < 2 * common_pause(now, finding.witness)) return;

  finding.run_pause = in_run > 0 ? in_run : known;
  const bool slow_anyway = finding.culprit.kind == Culprit::Kind::slow_worker && finding.strength >= Strength::weak;
  if (slow_anyway && times(finding.excess, kWindowLength) > 4 * times(standing.share, pause)) return;
  const Ratio part = now.of_active(ratio(pause, kWindowLength)), share = std::max(standing.share, part / 2);
  finding.strength = std::max(slow_anyway ? finding.strength : Strength::none, strength_of_pause(pause, share));
  finding.culprit.kind = Culprit::Kind::slow_worker;
  if (!slow_anyway)
    finding.op = std::ranges::max_element(contrasts, {}, [](const Contrast& c) { return c.ours.time; })->op;
  finding.excess = std::max(finding.excess, std::min(share, part));
  finding.evidence.insert(finding.evidence.begin(), {"pause_us", pause / kMicrosecond,
                                                     (recurs ? longest - overrun(worst) : usual) / kMicrosecond});
}

void remember_pauses(const Case& now, const Workload& window, History& next) {
  std::vector<Nanos> longest = find_deaf_spells(now);
  for (const auto& [worker, pause] : now.before.pauses)
    longest.at(worker) = std::max(longest.at(worker), pause - pause / kFadingWindows);
  for (const auto& [op, stage] : window.stages) {
    // A long run that every instance has, such as a window's firing, is work.
    const Nanos mean = scale(stage.typical(&Instance::time), Instance::kParts, stage.typical(&Instance::runs));
    const Nanos least = std::max(4 * mean, 2 * stage.typical(&Instance::longest_run));
    for (const Instance& instance : stage.instances) {
      if (instance.longest_run >= least)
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
