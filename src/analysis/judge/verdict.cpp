#include "analysis/judge/verdict.hpp"

#include "analysis/judge/backlog.hpp"
#include "analysis/judge/chance.hpp"
#include "analysis/judge/judges.hpp"
#include "analysis/judge/pauses.hpp"
#include "analysis/judge/spells.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kTracks = 6, kWindowsRemembered = 7;
constexpr int kHabitWindows = 8;

// Where runs are uneven, some worker stands out in most windows, and seldom the same one.
bool suspicion_wanders(const History& before) {
  const auto came_and_went = [](const Track& track) {
    return track.finding.culprit.kind == Culprit::Kind::slow_worker && !track.accused &&
           track.count(5, Strength::fair) > 0 && track.count(1, Strength::weak) == 0;
  };
  return std::ranges::count_if(before.tracks, came_and_went) >= 2;
}

// Pauses need not fall in every window.
bool comes_and_goes(const Track& track) {
  const std::string& all = track.strengths;
  const auto seen = [](char c) { return c >= Track::digit(Strength::weak); };
  const auto gap = std::find_if_not(std::ranges::find_if(all, seen), all.end(), seen);
  const bool fitful = pause_in(track.finding) > 0 || (track.finding.culprit.kind == Culprit::Kind::slow_worker &&
                                                      track.count(kWindowsRemembered, Strength::strong) >= 3);
  return fitful && std::any_of(gap, all.end(), seen);
}

// An accusation that is `patient` outlives its evidence by a window. A `wary` one needs longer to begin.
bool holds(const Track& track, bool patient, bool wary) {
  using enum Strength;
  const bool in_work = track.finding.culprit.kind <= Culprit::Kind::skew;
  // Some machine is always a little slower than the rest, and could stay accused for good.
  const bool lingers = in_work && track.count(3, weak) == 0 && track.finding.excess < percent(15);
  if (track.windows > 0 && patient && comes_and_goes(track)) return track.count(3, weak) > 0;
  if (track.windows > 0)
    return patient ? track.count(2, weak) > 0 || (track.count(2, fading) == 2 && !lingers)
                   : track.count(1, fading) == 1;
  if ((patient || !in_work) && track.accused && track.count(4, weak) >= 2 && track.count(1, weak) == 1) return true;
  if (track.count(1, overwhelming) == 1) return true;
  // A slowness that chance often gives is no sign that the pauses are back.
  const bool is_back = track.count(1, pause_in(track.finding) > 0 ? weak : fair) == 1;
  if (comes_and_goes(track) && is_back && track.count(kWindowsRemembered, weak) >= 3) return true;
  if (wary) return track.count(3, strong) == 3 || track.count(4, weak) == 4;
  if (track.count(1, strong) == 1 && track.count(2, weak) == 2) return true;
  // A fault near a threshold falls just short of it in some windows, but never vanishes.
  if (track.count(1, weak) == 1 && track.count(5, fading) == 5 && track.count(5, weak) >= 3) return true;
  return track.count(1, weak) == 1 &&
         (track.count(5, weak) >= 4 || (track.count(4, weak) >= 3 && track.count(4, fair) >= 2));
}

void record(Track& track, const Finding& finding) {
  measure_spell(track, finding);
  track.strengths += Track::digit(finding.strength);
  if (track.strengths.size() > kWindowsRemembered) track.strengths.erase(0, 1);
  if (finding.strength >= Strength::weak || (finding.strength == Strength::fading && finding.op == track.finding.op))
    track.finding = finding;
  track.finding.strength = finding.strength;
}

// An idle worker is no longer the suspect once the job waits for another.
bool displaced(const Case& now, const Finding& finding) {
  if (finding.witness == kNoWitness || finding.witness_to != kNoWitness || finding.members != 1) return false;
  const bool idle = now.seen.workers.at(finding.witness).total(&WorkerSummary::busy) == 0;
  return idle && std::ranges::max(now.members, {}, &Member::share).share >= percent(90);
}

// What is left on the path of a finding that this window does not bear out.
Ratio share_left(const Case& now, const Finding& finding) {
  if (finding.witness == kNoWitness) return 0;
  if (finding.witness_to == kNoWitness) return now.members.at(finding.witness).share;
  const auto link = now.path.charges.find({Activity::message, finding.witness, finding.witness_to});
  return link == now.path.charges.end() ? 0 : of_window(link->second.time);
}

std::vector<Track> follow(const Case& now, const std::vector<Finding>& findings) {
  const History& before = now.before;
  std::vector<Track> tracks = before.tracks;
  for (const Finding& finding : findings) {
    const auto same = [&](const Track& track) { return track.finding.culprit == finding.culprit; };
    if (!finding.stale && finding.strength != Strength::none && std::ranges::none_of(tracks, same))
      tracks.push_back({finding});
  }
  for (Track& track : tracks) {
    const auto finding = std::ranges::find(findings, track.finding.culprit, &Finding::culprit);
    const bool stale = finding != findings.end() && finding->stale;
    track.unseen = stale ? track.unseen + 1 : 0;
    if (stale && track.unseen <= before.patience() && !displaced(now, track.finding)) {
      track.finding.share = finding->share;
      track.windows += track.windows > 0 ? 1 : 0;
      continue;
    }
    record(track, finding == findings.end() || stale ? Finding() : *finding);
    if (track.finding.strength < Strength::weak)
      track.finding.share = finding == findings.end() ? share_left(now, track.finding) : finding->share;
    const bool wary = track.finding.culprit.kind == Culprit::Kind::slow_worker && suspicion_wanders(before);
    const bool patient = before.step < kWindowLength && track.finding.culprit.kind != Culprit::Kind::stalled;
    const bool premature = track.windows == 0 && may_pass(now, track);
    track.windows = !premature && holds(track, patient, wary) ? track.windows + 1 : 0;
    track.accused |= track.windows > 0;
  }
  std::erase_if(tracks,
                [](const Track& t) { return t.windows == 0 && t.count(kWindowsRemembered, Strength::weak) == 0; });
  // One that is already the verdict keeps its place against a slightly larger rival.
  const auto rank = [](const Track& t) {
    const Ratio weight = t.finding.excess + (t.windows > 1 ? t.finding.excess / 4 : 0);
    const bool fresh = t.finding.strength >= Strength::weak;
    return std::tuple(t.windows > 0, fresh && t.finding.culprit.kind != Culprit::Kind::slow_operator,
                      t.finding.strength != Strength::none, weight);
  };
  keep_first(tracks, kTracks, [&](const Track& a, const Track& b) {
    return std::tuple(rank(b), a.finding.culprit) < std::tuple(rank(a), b.finding.culprit);
  });
  return tracks;
}

bool too_much_missing(const Case& now) {
  const Ratio hidden = now.of_active(ratio(now.path.time_in(Activity::unknown), kWindowLength));
  return now.mostly_missing() || hidden >= percent(50);
}

// Either nobody waits for input, or the path lies on workers with no time to spare.
bool is_saturated(const Case& now, const Workload& load) {
  Ratio flat_out = 0;
  bool idles = false;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    if (now.members[id].bystander) continue;
    const WorkerFacts& worker = now.seen.workers[id];
    idles |= worker.total(&WorkerSummary::idle) >= kWindowLength / 50;
    if (load.busy[id] + of_window(worker.total(&WorkerSummary::blocked)) >= percent(97))
      flat_out += now.members[id].share;
  }
  return now.active >= percent(25) && (!idles || now.of_active(flat_out) >= percent(50));
}

void learn_pace(const Case& now, const Workload& load, History& next) {
  const auto follow_value = [](std::int64_t& usual, std::int64_t value) {
    usual = usual == 0 ? value : usual + (value - usual) / kHabitWindows;
  };

  if (!next.backlogged) next.paced = std::ranges::max(load.busy) < percent(97);
  follow_value(next.outputs, now.seen.total(&WorkerSummary::outputs));
  follow_value(next.busy, now.seen.total(&WorkerSummary::busy));
}

// The job's own past tells what it can do, if it has been seen doing more. Otherwise the path would shorten by the
// excess, until the next busiest worker became the limit.
Ratio likely_gain(const Case& now, const Workload& load, const Finding& finding) {
  if (finding.excess >= kOne) return 0;
  const auto habit = now.before.habits.find(finding.op);
  const auto stage = load.stages.find(finding.op);
  Ratio gain = ratio(kOne, kOne - times(finding.excess, now.active));
  if (habit != now.before.habits.end() && stage != load.stages.end() && habit->second.windows >= 2) {
    const Ratio fall = ratio(times(habit->second.work, load.windows), stage->second.total(&Instance::work));
    return std::min(fall, 2 * gain);
  }
  if (stage != load.stages.end() && finding.culprit.kind != Culprit::Kind::slow_operator) {
    std::vector<Ratio> busy;
    for (const Instance& instance : stage->second.instances) busy.push_back(load.busy[instance.worker]);
    gain = std::min(gain, ratio(kOne, median(busy)));
  }
  return gain;
}

// The workers of a slow process or host do not all show it in every window, least of all as it begins and ends.
bool is_part_of_suspect(const Case& now, const Finding& finding, const std::vector<Finding>& findings) {
  const Culprit& part = finding.culprit;
  if (part.kind != Culprit::Kind::slow_worker || now.before.accuses(part)) return false;
  const auto contains = [&](const Finding& other) {
    const Culprit& whole = other.culprit;
    const bool wider = whole.worker == kNobody && (part.worker != kNobody || whole.process.empty()) && whole != part;
    return whole.kind == part.kind && wider && now.is_among(finding.witness, whole);
  };
  const auto is_live = [&](const Track& t) {
    return (t.windows > 0 || t.count(1, Strength::weak) > 0) && contains(t.finding);
  };
  const auto is_new = [&](const Finding& f) { return f.strength >= Strength::weak && contains(f); };
  return std::ranges::any_of(now.before.tracks, is_live) || std::ranges::any_of(findings, is_new);
}

// One long run need not end to accuse its worker, but its neighbours' may only now be turning out as long.
bool has_slow_neighbour(const Case& now, const std::vector<Lead>& leads, const Finding& finding) {
  const int worker = finding.culprit.worker;
  if (finding.culprit.kind != Culprit::Kind::slow_worker || worker == kNobody) return false;
  const segment::Names& names = now.members.at(worker).names;
  if (names.process.empty() && names.host.empty()) return false;
  const Culprit place{.process = names.process, .host = names.host};
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    if (id == finding.witness || !now.is_among(id, place)) continue;
    const WorkerFacts& neighbour = now.seen.workers[id];
    const auto habit = now.before.habits.find(now.seen.ops[neighbour.last().op]);
    if (habit != now.before.habits.end() &&
        now.seen.running_for(neighbour) > std::max(kSliceLength, 2 * habit->second.longest_run))
      return true;
  }
  return std::ranges::any_of(leads, [&](const Lead& lead) {
    return lead.trait == Trait::cost && lead.level >= percent(30) && lead.worker != finding.witness &&
           now.is_among(lead.worker, place);
  });
}

std::vector<Finding> gather_findings(const Case& now, const Workload& load, const Workload& window,
                                     const std::vector<Lead>& leads, const std::vector<Link>& links) {
  std::vector<Finding> findings = judge_stalls(now);
  for (auto more : {judge_workers(now, load, window), judge_links(now, load, links), judge_stages(now, load)}) {
    for (Finding& finding : more) {
      finding.gain = likely_gain(now, load, finding);
      findings.push_back(std::move(finding));
    }
  }
  for (Finding& finding : findings) {
    if (finding.strength == Strength::overwhelming && has_slow_neighbour(now, leads, finding))
      finding.strength = Strength::strong;
  }
  const std::vector<Finding> all = findings;
  std::erase_if(findings, [&](const Finding& f) {
    return is_part_of_suspect(now, f, all) || (f.strength != Strength::none && is_echo_of_pauses(now, f, all));
  });
  // A message that is late in a job that still runs is more likely held up by something else that was found.
  const auto accuses = [](const Finding& f) {
    return f.culprit.kind < Culprit::Kind::slow_operator && f.strength >= Strength::weak;
  };
  if (std::ranges::any_of(findings, accuses)) {
    std::erase_if(findings, [](const Finding& f) {
      return f.culprit.kind == Culprit::Kind::stalled && f.strength != Strength::overwhelming;
    });
  }
  return findings;
}

void keep_roll(const Case& now, History& next) {
  next.shared.clear();
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    next.lives[id] = static_cast<char>(now.members[id].life);
    next.voices[id] = static_cast<char>(now.members[id].voice);
    next.quiet[id] = static_cast<char>('0' + now.members[id].quiet);
    next.usual_quiet[id] = static_cast<char>('0' + now.members[id].usual_quiet);
    if (const std::uint32_t lives = now.seen.workers[id].last().lives_out; lives > 1) next.shared[id] = lives;
  }
  for (std::string* digits : {&next.quiet, &next.usual_quiet}) digits->erase(digits->find_last_not_of('0') + 1);
  next.crews = now.crews;
  next.arrears = now.arrears;
}

}  // namespace

Verdict reach_verdict(const Case& now) {
  Verdict verdict{.next = now.before};
  History& next = verdict.next;
  next.age = std::min(next.age + 1, kHabitWindows);
  next.at_work = std::min(now.windows_at_work() + 1, kHabitWindows);
  next.most_events = std::max(next.most_events, now.seen.total(&WorkerSummary::events));
  keep_roll(now, next);
  Workload window = measure_window(now);
  const Workload load = pool_window(now, window, next);
  const std::vector<Link> links = tabulate_links(now, load);
  remember_links(now, links, next);
  next.leads = weigh_runs(now.before, load, window, false);
  next.tracks = follow(now, gather_findings(now, load, window, next.leads, links));
  remember_fans(now, links, next);
  reckon_backlogs(now, load, next);
  remember_pauses(now, window, next);
  remember_spells(now, next);
  learn_scatter(now, load, window, next);

  for (const Track& track : next.tracks) {
    if (track.windows == 0 || verdict.findings.size() == 2) break;
    const bool borne_out = track.finding.strength >= Strength::weak;
    // An accusation gets no benefit of the doubt from a window that could hardly have cleared it.
    if (now.mostly_missing() && (!borne_out || track.unseen > 0)) continue;
    if (verdict.findings.empty() || borne_out) verdict.findings.push_back(track);
  }
  verdict.unknown = too_much_missing(now);
  verdict.saturated = is_saturated(now, load);
  // What is usual is learned only while nothing is suspected of having changed.
  const auto unusual = [](const Track& track) {
    return track.finding.strength >= Strength::weak && !track.finding.evidence.front().measure.ends_with("_percent");
  };
  if (std::ranges::none_of(next.tracks, unusual)) {
    learn_habits(load, next);
    learn_pace(now, load, next);
  }
  return verdict;
}

Verdict abstain(const Case& now) {
  Verdict verdict{.unknown = true, .abstained = true};
  History& next = verdict.next;
  for (std::string* each : {&next.lives, &next.voices, &next.quiet, &next.usual_quiet})
    each->resize(now.members.size());
  keep_roll(now, next);
  return verdict;
}

}  // namespace holdup::analysis
