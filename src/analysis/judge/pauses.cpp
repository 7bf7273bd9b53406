#include "analysis/judge/pauses.hpp"

#include "analysis/judge/link_table.hpp"

namespace holdup::analysis {
namespace {

constexpr int kFadingWindows = 64;
// A worker that has been accused for this long is at fault, and no example of what is common.
constexpr int kConvicted = 3;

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

// How late a message or two woke the worker, in this window or the last; or 0 if that is common.
Nanos late_waking(const Case& now, WorkerId worker) {
  std::map<WorkerId, Nanos> late;
  for (const auto& [ends, delays] : now.seen.links) {
    if (held_a_few(delays)) late[ends.second] = std::max(late[ends.second], delays.waited_most);
  }
  for (const SlowLink& link : now.before.slow_links) {
    if (!link.steady) late[link.to] = std::max(late[link.to], link.delay);
  }
  const Nanos ours = late[worker];
  return ours >= std::max(kLeastPause, 2 * common_to_others(now, late, worker)) ? ours : 0;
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
  // In long steps a link has one message to show, and a worker that was accused lately may have been slow to wake.
  const Track* receiver = now.before.track_of({Culprit::Kind::slow_worker, static_cast<int>(finding.witness_to)});
  const bool lone_message = finding.members == 1 && link->second.woken + link->second.queued == 1;
  if (lone_message && receiver != nullptr && receiver->accused && !now.before.accuses(culprit)) return true;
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
  const bool plain = longest >= 4 * usual;
  // Among long runs a pause hardly shows. But no chance makes a worker overrun and oversleep by about as much.
  const Nanos late = !plain && 3 * overrun(worst) >= longest ? late_waking(now, finding.witness) : 0;
  const bool matched = late <= 2 * overrun(worst) && overrun(worst) <= 3 * late;
  const Nanos in_run = overrun(worst) >= kLeastPause && (plain || recurs || matched) ? longest : 0;
  const Nanos pause = std::max(in_run, stop >= 4 * usual_stop ? stop : 0);
  if (pause < kLeastPause || worst.longest_runs.empty()) return;
  if (now.seen.workers[finding.witness].most(&WorkerSummary::clock_uncertainty) >= pause / 2) return;
  if (pause < 2 * common_to_others(now, now.before.pauses, finding.witness)) return;

  finding.run_pause = in_run == 0 ? known : plain ? longest : std::max(overrun(worst), matched ? late : 0);
  const bool slow_anyway = finding.culprit.kind == Culprit::Kind::slow_worker && finding.strength >= Strength::weak;
  if (slow_anyway && times(finding.excess, kWindowLength) > 4 * times(standing.share, pause)) return;
  const Ratio part = now.of_active(ratio(pause, kWindowLength)), share = std::max(standing.share, part / 2);
  finding.strength = std::max(slow_anyway ? finding.strength : Strength::none, strength_of_pause(pause, share));
  finding.culprit.kind = Culprit::Kind::slow_worker;
  if (!slow_anyway)
    finding.op = std::ranges::max_element(contrasts, {}, [](const Contrast& c) { return c.ours.time; })->op;
  finding.excess = std::max(finding.excess, std::min(share, part));
  finding.evidence.insert(
      finding.evidence.begin(),
      {"pause_us", pause / kMicrosecond, (recurs || matched ? longest - overrun(worst) : usual) / kMicrosecond});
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
  for (const Track& track : next.tracks) {
    if (track.windows < kConvicted || track.finding.culprit.kind != Culprit::Kind::slow_worker) continue;
    for (WorkerId worker = 0; worker < longest.size(); ++worker) {
      if (now.same_process(worker, track.finding.witness)) longest[worker] = 0;
    }
  }
  next.pauses = worst_by_process(now, longest, kLeastPause / 2);
}

}  // namespace holdup::analysis
