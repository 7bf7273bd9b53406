#include "analysis/judge/verdict.hpp"

#include "analysis/judge/cause.hpp"
#include "analysis/judge/excess.hpp"
#include "analysis/judge/sequential_test.hpp"
#include "analysis/judge/speeds.hpp"
#include "analysis/judge/stall.hpp"
#include "analysis/slice/outside.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kMostSuspects = 24, kMostListed = 8, kMostNotes = 3;

// Machines that have always been slow take turns on the path, so the worst of them stands for all.
void pool_standing(std::vector<Finding>& suspects) {
  for (auto worst = suspects.begin(); worst != suspects.end(); ++worst) {
    for (Finding& other : std::span(worst + 1, suspects.end())) {
      if (other.culprit.kind != Trouble::slow_worker || worst->culprit.kind != Trouble::slow_worker ||
          other.slowness < times(worst->slowness, kAlike))
        continue;
      worst->excess = std::min(kOne, worst->excess + other.excess - other.fresh);
      other.excess = other.fresh;
      if (other.fresh + other.off_path < kAllowance / 2 && worst->pieces.size() < kMostSuspects)
        worst->pieces.push_back(other.witness);
    }
  }
}

// A job that is flat out and works as much as ever has only come to larger steps.
Ratio unexplained_harm(const Case& now, const Symptom& symptom) {
  if (!symptom.is_slower()) return 0;
  if (!symptom.halted.empty() || symptom.latency) return *symptom.harm;
  Ratio busy = 0, usual = 0;
  for (const Member& member : now.members) {
    busy += member.is_live() && member.is_whole() ? member.busy : 0;
    usual += member.is_live() && member.is_whole() ? member.usual_busy : 0;
  }
  return std::min(*symptom.harm, beyond(usual, busy));
}

std::vector<Finding> find_suspects(const Case& now, const Symptom& symptom, Past& next) {
  measure_speeds(now, next.stages);
  WorkExcess work = excess_in_work(now, symptom, next.stages);
  const std::vector<Witness> links = excess_in_links(now, work.dearer, next);
  if (now.mostly_missing()) return {};
  // Where work goes to the least loaded, the like of a very slow worker get more, through no fault of theirs.
  std::set<std::string> lamed;
  for (const Witness& worker : work.dearer) {
    if (worker.finding && worker.slowness >= log_of(kOverdue)) lamed.insert(worker.finding->op);
  }
  std::erase_if(work.more, [&](const Finding& more) {
    return lamed.contains(more.op) && work.dearer.at(more.witness.first).slowness < log_of(kOverdue);
  });
  std::vector<Finding> suspects = explain(now, work.dearer);
  if (now.has_past()) pool_standing(suspects);
  for (const std::vector<Finding>& more : {explain(now, links), work.more, work.stages}) {
    suspects.insert(suspects.end(), more.begin(), more.end());
  }
  std::ranges::stable_sort(suspects, std::greater(),
                           [&](const Finding& f) { return std::pair(cost_of(f, symptom), f.excess); });
  if (suspects.size() > kMostSuspects) suspects.resize(kMostSuspects);
  for (Finding& suspect : suspects) {
    find_cause(now, suspect);
  }
  if (const Ratio harm = unexplained_harm(now, symptom); harm > 0)
    suspects.push_back({.excess = harm, .fresh = harm, .since_start = harm});
  return suspects;
}

// Those that the latest window bears out come first, what is new before what stands, and any name before none.
void take_accused(Verdict& verdict) {
  std::vector<const Track*> accused;
  for (const Track& track : verdict.next.tracks) {
    if (track.accused) accused.push_back(&track);
  }
  // Work that a slow network keeps from some workers goes to the others.
  const bool diverted = std::ranges::any_of(accused, [](const Track* track) {
    return track->finding().culprit.in_network() && !is_standing(track->finding()) && track->doubt < kClear / 2;
  });
  std::ranges::stable_sort(accused, std::greater(), [&](const Track* track) {
    const Finding& finding = track->finding();
    const bool is_new = !is_standing(finding), named = finding.culprit.kind != Trouble::unexplained;
    // More work is often only what another fault leaves behind.
    const bool secondary = finding.cause == Cause::more_work;
    const bool has_gross_cause = finding.culprit.kind == Trouble::slow_worker && finding.cause != Cause::unknown &&
                                 finding.slowness >= log_of(kGross);
    return std::tuple(!finding.culprit.by_design, named, track->doubt < kClear / 2, is_new, has_gross_cause,
                      diverted && finding.culprit.kind == Trouble::skew
                          ? 0
                          : (finding.excess + finding.off_path) / (secondary ? 2 : 1));
  });
  if (accused.empty()) return;
  verdict.cost = accused.front()->cost;
  verdict.fading = accused.front()->cost < kAllowance / 2;
  for (const Track* track : accused) {
    const Finding& finding = track->finding();
    if (track != accused.front() && (track->doubt > 0 || finding.culprit.kind == Trouble::unexplained)) continue;
    if (verdict.findings.empty() || finding.culprit.kind == verdict.findings.front().culprit.kind) {
      verdict.findings.push_back(finding);
    } else if (!verdict.second &&
               !(finding.cause == Cause::more_work && finding.culprit.op == verdict.findings.front().op &&
                 !finding.culprit.is_accused())) {
      // A stage that is busier because of its own slow instance is no second fault.
      verdict.second = finding;
    }
  }
}

// A root replaces the accused, unless it is only the latest sign of one of them.
void take_root(const Case& now, std::vector<Finding> roots, Verdict& verdict) {
  // A stall lasts until something moves, though workers that end or fall silent take its evidence with them.
  const std::optional<Finding>& last = now.before.root;
  const bool came_later = last && !roots.empty() && roots.front().culprit.kind == Trouble::silent_worker &&
                          roots.front().evidence.value + kWindowLength / kMillisecond < last->evidence.value;
  if ((roots.empty() || came_later) && last && !verdict.symptom.halted.empty()) {
    roots = {*last};
    roots.front().evidence.value += kWindowLength / kMillisecond;
  }
  // A job that is ended while it has stopped did not recover.
  if (now.before.stopped && now.before.harmed && now.before.incident.finding.certain &&
      std::ranges::any_of(now.members, [](const Member& m) { return m.life == Life::ended; }) &&
      now.seen.total(&WorkerSummary::outputs) + now.seen.total(&WorkerSummary::sent) +
              now.seen.total(&WorkerSummary::entries) ==
          0 &&
      roots.empty())
    roots = {now.before.incident.finding};
  verdict.next.root.reset();
  if (roots.empty()) return;
  // A message or a source may be held up for long behind a culprit that is still at work.
  const Trouble kind = roots.front().culprit.kind;
  const bool is_indirect = kind == Trouble::starved || (kind == Trouble::stalled && roots.front().cycle.empty());
  if (is_indirect && !verdict.findings.empty() && verdict.cost >= kAlike) {
    const Finding& accused = verdict.findings.front();
    if (accused.culprit.kind != Trouble::unexplained && accused.cause != Cause::more_work && !accused.culprit.by_design)
      return;
  }
  if (is_indirect) verdict.next.root = roots.front();
  if (roots.front().culprit.kind == Trouble::slow_worker) roots = explain_overdue(now, roots);
  const Finding& root = roots.front();
  const bool may_be_slow = root.culprit.kind == Trouble::slow_worker || root.culprit.kind == Trouble::slow_operator;
  if (may_be_slow && !verdict.findings.empty() && !verdict.fading && verdict.findings.front().members > root.members &&
      (root.overlaps(verdict.findings.front()) ||
       (root.op == verdict.findings.front().culprit.op && verdict.findings.front().cause != Cause::more_work &&
        now.before.harmed)))
    return;
  for (Finding& finding : roots) find_cause(now, finding);
  verdict.findings = std::move(roots);
  verdict.second.reset();
  verdict.fading = false;
  verdict.cost = verdict.symptom.harm.value_or(verdict.symptom.halted.empty() ? 0 : kOne);
}

void count_restarts(const Case& now, Verdict& verdict) {
  Past& next = verdict.next;
  const bool again =
      now.seen.spec.window == now.seen.spec.earliest ? false : std::ranges::any_of(now.members, &Member::reborn);
  if (again && next.since_restart > 0) ++next.restarts;
  next.since_restart = again ? 0 : std::min(next.since_restart, kRestartWindows) + 1;
  if (next.since_restart > kRestartWindows) next.restarts = 0;
  if (!verdict.findings.empty() && verdict.findings.front().culprit.kind == Trouble::silent_worker) {
    const segment::Names& names = now.members.at(verdict.findings.front().culprit.worker).names;
    next.lost = {.process = names.process, .host = names.host};
    next.failure.clear();
  } else if (next.restarts == 0 && !now.before.stopped) {
    next.lost = {};
  }
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const Member& member = now.members[id];
    // A process that dies leaves its workers silent, while the others end.
    if (member.absence == Member::Absence::silent && member.silent_slices > 0 && member.is_alive() &&
        next.lost == Culprit())
      next.lost = {.process = member.names.process, .host = member.names.host};
    if (now.seen.workers[id].vitals.failures > 0)
      std::tie(next.lost, next.failure) = std::pair(Culprit(), now.seen.workers[id].vitals.frame);
  }
  const bool is_down = next.restarts > 0 && next.lost != Culprit() &&
                       std::ranges::none_of(now.members, [](const Member& m) { return m.is_alive(); });
  if (next.restarts < kRestarts && !is_down) return;
  if (!verdict.findings.empty()) verdict.second = verdict.findings.front();
  verdict.findings = {{.culprit = next.lost,
                       .evidence{"restarts", next.restarts},
                       .since_start = kOne,
                       .certain = true,
                       .frame = next.failure}};
  verdict.findings.front().culprit.kind = Trouble::restarting;
}

// It harms no throughput, and large state takes long to store. So one that lags behind the rest is only a note.
void note_upload(const Case& now, Verdict& verdict) {
  const auto age = [](const WorkerFacts& worker) { return worker.vitals.upload_ns.value_or(0); };
  const std::vector<WorkerFacts>& workers = now.seen.workers;
  const auto oldest = std::ranges::max_element(workers, {}, age);
  if (oldest == workers.end() || age(*oldest) < kTrustAfter * kWindowLength ||
      2 * std::ranges::count(workers, 0, age) < std::ssize(workers))
    return;
  verdict.notes.resize(std::min(verdict.notes.size(), kMostNotes - 1));
  verdict.notes.push_back({.culprit{Trouble::slow_dependency, static_cast<int>(oldest - workers.begin())},
                           .op = join_op("", "checkpoint storage"),
                           .evidence{"upload_ms", age(*oldest) / kMillisecond}});
}

// The part of the job's time that the verdict's culprit costs. A test leans toward its suspect, and this must not.
Ratio loss_of(const Verdict& verdict) {
  if (verdict.findings.empty()) return 0;
  const Finding& finding = verdict.findings.front();
  if (finding.certain) return verdict.cost;
  if (!is_standing(finding) && verdict.symptom.is_slower()) return std::min(verdict.cost, *verdict.symptom.harm);
  const Evidence& evidence = finding.evidence;
  const bool timed = evidence.measure.starts_with("ns_") && evidence.like > 0;
  return std::min(finding.excess, timed ? beyond(evidence.value, evidence.typical) : kOne);
}

// Two findings are one fault unless each accuses something, and those have nothing in common. After a calm, it is not
// enough for two workers to share a host, unless the calm was short and the fault is of a kind that machines have.
bool same_fault(const Case& now, const Finding& a, const Finding& b) {
  const Incident& incident = now.before.incident;
  const bool pauses = a.evidence.measure == "pause_us" && b.evidence.measure == "pause_us";
  const bool of_machine = pauses || (a.cause != Cause::unknown && a.cause != Cause::more_work);
  const int calm = incident.calm + (incident.faded ? 1 : 0);
  const bool runs_on = calm < now.span * (of_machine ? kRateSteps + 2 : 1) || a.culprit.in_network();
  return !a.culprit.is_accused() || !b.culprit.is_accused() || a.overlaps(b) ||
         (runs_on && now.share_a_machine(a.witness, b.witness));
}

void follow_incident(const Case& now, Verdict& verdict) {
  Incident& incident = verdict.next.incident;
  if (verdict.findings.empty()) {
    if (incident.began != 0 && ++incident.calm > kIncidentGap) incident = {};
    return;
  }
  const Finding& finding = verdict.findings.front();
  const auto is_it = [&](const Finding& other) { return same_fault(now, incident.finding, other); };
  const bool was_suspect = std::ranges::any_of(
      now.before.tracks, [&](const Track& t) { return t.accused && t.finding().overlaps(finding); });
  const bool goes_on = std::ranges::any_of(verdict.findings, is_it) ||
                       (verdict.second && verdict.second->culprit.is_accused() && is_it(*verdict.second)) ||
                       (was_suspect && incident.calm == 0);
  const bool newly_harmed =
      incident.standing && !is_standing(finding) && (verdict.symptom.is_slower() || finding.certain);
  // A standing finding that an incident had hidden is no part of it.
  const bool uncovered = is_standing(finding) && !incident.standing && !incident.finding.overlaps(finding) &&
                         !(finding.culprit.is_accused() && incident.finding.culprit.is_accused() && is_it(finding));
  if (incident.began == 0 || !goes_on || newly_harmed || uncovered) {
    incident = {.began = now.seen.spec.window, .finding = finding, .standing = is_standing(finding)};
  }
  if ((finding.culprit.is_accused() && !verdict.fading) || !incident.finding.culprit.is_accused())
    incident.finding = finding;
  incident.calm = 0;
  incident.faded = verdict.fading && !verdict.symptom.is_slower();
  incident.windows = std::min(incident.windows, kMostLessons) + 1;
  incident.lost = bounded(incident.lost + times(kWindowLength, verdict.cost));
}

// Nothing is learnt while the job is harmed, unless that has lasted so long, with no culprit, that it is the new usual.
void learn(const Case& now, Verdict& verdict) {
  Past& next = verdict.next;
  const Finding* finding = verdict.findings.empty() ? nullptr : &verdict.findings.front();
  next.stopped = finding != nullptr && finding->certain && finding->culprit.kind != Trouble::restarting;
  next.harmed = finding != nullptr && !next.incident.standing;
  const bool accepted =
      next.harmed && !finding->culprit.is_accused() && !finding->certain && next.incident.windows > kAcceptAfter;
  const bool harmed = (next.harmed && !accepted) || now.mostly_missing();
  const bool suspect = std::ranges::any_of(next.tracks, [](const Track& t) { return !is_standing(t.finding()); });
  const bool well =
      !harmed && (accepted || !(verdict.symptom.is_slower() || suspect) || next.job.slow_for > kTrustAfter * now.span);
  // A job may idle for long before its work begins.
  if (next.lessons == 0 && now.seen.total(&WorkerSummary::busy) < kWindowLength / 200) {
    next.stopped = true;
    return;
  }
  const bool begun = next.age > 0;
  // A burst that has no culprit, and passes soon, joins the past. So it is usual when it recurs.
  const bool burst = harmed && finding != nullptr && finding->culprit.kind == Trouble::unexplained &&
                     next.job.slow_for < kTrustAfter * now.span && next.job.slow_for > 0;
  if (begun) learn_symptom(now, verdict.symptom, harmed && !burst, next);
  if (burst) next.usual_step = std::max(next.usual_step, now.step);
  learn_speeds(now, well, next.stages);
  learn_links(now, well, next);
  next.age = std::min(next.age, kMostLessons) + 1;
  if (!well) return;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    Member& member = next.members[id];
    if (!member.is_whole() || !member.is_alive()) continue;
    const WorkerFacts& worker = now.seen.workers[id];
    member.usual_sent =
        now.learn(member.usual_sent,
                  (worker.total(&WorkerSummary::sent) + worker.total(&WorkerSummary::entries)) * kOne, next.lessons);
    member.usual_busy = now.learn(member.usual_busy, member.busy, next.lessons);
    member.usual_outputs = now.learn(member.usual_outputs, worker.total(&WorkerSummary::outputs) * kOne, next.lessons);
  }
  next.usual_step = std::max(now.step, now.learn(next.usual_step, 0, kMostLessons));
  next.lessons = std::min(next.lessons, kMostLessons) + 1;
}

Verdict::Health health_of(const Case& now, const Verdict& verdict) {
  using enum Verdict::Health;
  if (verdict.findings.empty()) return now.mostly_missing() ? unknown : fine;
  if (verdict.findings.front().certain &&
      std::ranges::none_of(now.members, [](const Member& m) { return m.is_live() && m.is_whole(); }))
    return stopped;
  if (!verdict.next.harmed) return verdict.symptom.halted.empty() || now.span > 1 ? fine : stopped;
  return verdict.symptom.halted.empty() ? slower : stopped;
}

}  // namespace

Verdict reach_verdict(const Case& now) {
  Verdict verdict{.next = now.before};
  Past& next = verdict.next;
  next.members = now.members;
  next.arrears = now.arrears;
  next.fillers = now.fillers;
  next.active = now.active;
  verdict.symptom = measure_symptom(now, next.job);
  const std::vector<Finding> suspects = find_suspects(now, verdict.symptom, next);
  test_suspects(now, verdict.symptom, suspects, next);
  if (!now.mostly_missing()) take_accused(verdict);
  take_root(now, find_root(now, verdict.symptom), verdict);
  count_restarts(now, verdict);
  if (verdict.findings.size() > kMostListed) verdict.findings.resize(kMostListed);
  for (const Finding& suspect : suspects) {
    const auto covers = [&](const Track& track) { return track.accused && track.finding().overlaps(suspect); };
    const bool stands_out = suspect.culprit.is_accused() && suspect.excess >= kAllowance / 2;
    if (stands_out && verdict.notes.size() < kMostNotes && std::ranges::none_of(next.tracks, covers))
      verdict.notes.push_back(suspect);
  }
  note_upload(now, verdict);
  verdict.cost = loss_of(verdict);
  follow_incident(now, verdict);
  learn(now, verdict);
  verdict.health = health_of(now, verdict);
  return verdict;
}

Verdict abstain(const Case& now) {
  Verdict verdict{.abstained = true};
  if (now.seen.spec.unanalysed != Unanalysed::no) verdict.next = now.before;
  verdict.next.members = now.members;
  return verdict;
}

}  // namespace holdup::analysis
