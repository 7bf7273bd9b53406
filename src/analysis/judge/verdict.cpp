#include "analysis/judge/verdict.hpp"

#include "analysis/judge/cause.hpp"
#include "analysis/judge/excess.hpp"
#include "analysis/judge/incident.hpp"
#include "analysis/judge/lag.hpp"
#include "analysis/judge/phases.hpp"
#include "analysis/judge/restarts.hpp"
#include "analysis/judge/sequential_test.hpp"
#include "analysis/judge/speeds.hpp"
#include "analysis/judge/stall.hpp"
#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kMostSuspects = 24, kMostListed = 8;

// Machines that have always been slow take turns on the path, so the worst of them stands for all.
void pool_standing(std::vector<Finding>& suspects) {
  for (auto worst = suspects.begin(); worst != suspects.end(); ++worst) {
    for (Finding& other : std::span(worst + 1, suspects.end())) {
      if (other.culprit.kind != Trouble::slow_worker || worst->culprit.kind != Trouble::slow_worker ||
          other.slowness < times(worst->slowness, kAlike))
        continue;
      const Ratio later = std::min(other.excess, std::max(other.fresh, other.since_start));
      const bool joins = is_standing(*worst) && is_standing(other) && other.excess - later >= percent(1);
      worst->excess = std::min(kOne, worst->excess + other.excess - later);
      other.excess = later;
      if (joins && later + other.off_path < kAllowance / 2 && worst->pieces.size() < kMostSuspects)
        worst->pieces.push_back(other.witness);
    }
  }
}

// Where messages have always been long on their way, a worker that is newly and grossly slow is set beside the rest of
// the path.
void discount_old_flights(const Case& now, const Past& next, std::vector<Finding>& workers) {
  Nanos flights = 0;
  for (const auto& [id, link] : next.links)
    flights += std::max(link.first, next.unlisted_link.first) >= kScheduling ? link.on_path : 0;
  const Ratio factor = std::clamp(ratio(now.active, std::max<Nanos>(1, now.active - flights)), kOne, kFewPaths);
  for (Finding& worker : workers) {
    if (is_standing(worker) || worker.is_fitful() || worker.slowness < log_of(kOverdue)) continue;
    for (const auto field : {&Finding::excess, &Finding::fresh, &Finding::since_start})
      worker.*field = std::min(kOne, times(worker.*field, factor));
  }
}

// Work that a slow link keeps from one instance goes to the others. Returns whether a link took the blame for `skew`.
bool credit_diversion(const Stage& stage, const Finding& skew, std::vector<Finding>& links) {
  const std::int64_t common = quantile(Like(stage).load.values, percent(90));
  const auto is_spared = [&](int worker) {
    const auto found = stage.instances.find(worker);
    return found != stage.instances.end() && times(found->second.load, kNotable) < common &&
           times(found->second.load, kGross) < stage.instances.at(skew.witness.first).load;
  };
  const auto link = std::ranges::find_if(links, [&](const Finding& late) {
    const auto [from, to] = late.witness;
    return late.evidence.value * kMicrosecond >= (late.fitful ? kLongPause : kScheduling) &&
           is_standing(late) == is_standing(skew) && from != skew.witness.first && to != skew.witness.first &&
           (is_spared(from) || is_spared(to));
  });
  if (link != links.end()) link->off_path += skew.fresh;
  return link != links.end();
}

// The instance that is working off the largest backlog, as all that there is to say of a harm.
Finding find_unexplained(const Past& next, Ratio harm) {
  Finding finding{.excess = harm, .fresh = harm, .since_start = harm};
  for (const auto& [op, stage] : next.stages) {
    for (const auto& [id, instance] : stage.instances) {
      const Nanos behind = times(kWindowLength, instance.debt);
      if (!instance.swamped || of_window(instance.busy) < kFlatOut || behind / kMillisecond <= finding.evidence.value)
        continue;
      finding.witness = {id, kNobody};
      finding.evidence = {"behind_ms", behind / kMillisecond};
    }
  }
  return finding;
}

// Among many machines some are always a little slow, and the slowest of them holds the path.
bool is_mild(const Finding& finding) {
  const Nanos length = finding.evidence.value * kMicrosecond;
  if (!finding.culprit.is_accused() || (finding.is_fitful() && length > kLongPause)) return false;
  return finding.culprit.in_network() ? length < kScheduling : finding.slowness < log_of(kGross);
}

// Tells each suspect who else has a claim to the job's harm, and who would take its place.
void set_side_by_side(const Case& now, std::vector<Finding>& suspects) {
  const auto place_of = [](const Finding& finding) {
    const bool one_end = finding.culprit.kind == Trouble::slow_network && finding.culprit.worker != kNobody;
    return one_end ? PieceId(finding.culprit.worker, kNobody) : finding.witness;
  };
  Ratio largest = 0;
  for (const Finding& suspect : suspects) largest = std::max(largest, suspect.fresh + suspect.off_path);
  for (Finding& suspect : suspects) {
    suspect.rival = largest;
    if (!is_mild(suspect)) continue;
    int others = 0;
    for (const Finding& other : suspects) {
      // Loads differ for a while as a slowness spreads, so they are no crowd for it to be lost in.
      const bool follows = other.culprit.kind == Trouble::skew && suspect.culprit.kind != Trouble::skew;
      if (!is_mild(other) || follows || now.share_a_machine(place_of(other), place_of(suspect))) continue;
      suspect.next_in_line += other.excess;
      ++others;
    }
    // One other is a second fault, and no crowd.
    if (others == 1) suspect.next_in_line = 0;
  }
}

// A job that is flat out and works as much as ever has only come to larger steps.
Ratio unexplained_harm(const Case& now, const Symptom& symptom) {
  // Latency takes a while to show its range, and a job begins with empty queues.
  const bool young = symptom.latency && symptom.halted.empty() && now.before.lessons < kTrustAfter - 1 &&
                     now.before.incident.began == 0;
  if (!symptom.is_slower() || young) return 0;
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
  // Where work goes to the least loaded, a very slow worker's like get more, through no fault of theirs.
  std::set<std::string> lamed;
  for (const Witness& worker : work.dearer) {
    if (worker.finding && worker.slowness >= log_of(kOverdue)) lamed.insert(worker.finding->op);
  }
  std::erase_if(work.more, [&](const Finding& more) {
    return lamed.contains(more.op) && work.dearer.at(more.witness.first).slowness < log_of(kOverdue);
  });
  std::vector<Finding> suspects = explain(now, work.dearer);
  if (now.has_past()) pool_standing(suspects);
  discount_old_flights(now, next, suspects);
  std::vector<Finding> in_links = explain(now, links);
  std::erase_if(work.more,
                [&](const Finding& more) { return credit_diversion(next.stages.at(more.op), more, in_links); });
  for (const std::vector<Finding>& more : {in_links, work.more, work.stages}) {
    suspects.insert(suspects.end(), more.begin(), more.end());
  }
  count_retransmissions(now, next);
  if (const std::optional<Finding> loss = symptom.is_slower() ? loss_in_collectives(now, next) : std::nullopt)
    suspects.push_back(*loss);
  set_side_by_side(now, suspects);
  std::ranges::stable_sort(suspects, std::greater(),
                           [&](const Finding& f) { return std::pair(cost_of(f, symptom), f.excess); });
  if (suspects.size() > kMostSuspects) suspects.resize(kMostSuspects);
  for (Finding& suspect : suspects) {
    find_cause(now, suspect);
  }
  if (const Ratio harm = unexplained_harm(now, symptom); harm > 0) suspects.push_back(find_unexplained(next, harm));
  return suspects;
}

// Those that the latest window bears out come first, what is new before what stands, and any name before none.
void take_accused(const Case& now, Verdict& verdict) {
  const Symptom& symptom = verdict.symptom;
  // Then there is nothing to explain.
  const bool is_well = !symptom.is_slower() && symptom.throughput >= kOne && symptom.latency.value_or(kOne) <= kNotable;
  std::vector<const Track*> accused;
  for (const Track& track : verdict.next.tracks) {
    if (track.accused && !is_likely_to_pass(track, symptom, verdict.next) &&
        !(is_well && track.finding().culprit.kind == Trouble::unexplained))
      accused.push_back(&track);
  }
  // Work that a slow network keeps from some workers goes to the others.
  const bool diverted = std::ranges::any_of(accused, [](const Track* track) {
    return track->finding().culprit.in_network() && !is_standing(track->finding()) && track->doubt < kClear / 2;
  });
  std::ranges::stable_sort(accused, std::greater(), [&](const Track* track) {
    const Finding& finding = track->finding();
    const bool is_new = !is_standing(finding), named = finding.culprit.kind != Trouble::unexplained;
    const bool crept = is_new && finding.fresh == 0 && !finding.culprit.is_accused();
    // More work, or a stage that is a little dearer, is often only what another fault leaves behind.
    const bool secondary = finding.cause == Cause::more_work ||
                           (finding.culprit.kind == Trouble::slow_operator && finding.slowness < log_of(kMarked));
    const Ratio weight = (finding.excess + finding.off_path) / (secondary ? 2 : 1);
    const bool has_gross_cause = finding.culprit.kind == Trouble::slow_worker && finding.cause != Cause::unknown &&
                                 finding.slowness >= log_of(kGross);
    return std::tuple(!finding.culprit.by_design, named, track->doubt < kClear / 2, is_new, !crept,
                      diverted && finding.culprit.kind == Trouble::skew ? 0 : weight * (has_gross_cause ? 2 : 1));
  });
  if (accused.empty()) return;
  verdict.cost = accused.front()->cost;
  verdict.fading = accused.front()->cost < kAllowance / 2;
  for (const Track* track : accused) {
    Finding finding = track->finding();
    finding.may_pass = may_pass(now, *track);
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

// A frozen process that thaws may send its empty slices in time for the last window of its silence.
bool is_still_frozen(const Case& now) {
  const Incident& incident = now.before.incident;
  if (!incident.goes_on() || incident.finding.culprit.kind != Trouble::silent_worker) return false;
  const int id = incident.finding.culprit.worker;
  const Member& member = now.members.at(id);
  return now.before.members[id].silent_slices > 0 && member.is_whole() && member.is_alive() &&
         now.seen.workers[id].total(&WorkerSummary::events) == 0;
}

// The quiet sources have given a whole batch, though they may be quiet again by the window's end.
bool input_came(const Case& now) {
  const std::optional<Finding>& root = now.before.root;
  if (!root || root->culprit.kind != Trouble::starved || root->evidence.measure != "waited_ms") return false;
  Ratio sent = 0, usual = 0;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const Member& member = now.members[id];
    if (root->culprit.worker == kNobody ? member.receives && !member.source
                                        : root->culprit.worker != static_cast<int>(id))
      continue;
    const WorkerFacts& worker = now.seen.workers[id];
    sent += times(member.usual_records > 0 ? records_read(worker) : worker.total(&WorkerSummary::sent), kOne * kOne);
    usual += member.usual_records > 0 ? member.usual_records : member.usual_sent;
  }
  // Workers that have other stages too send without input.
  const bool has_outputs = std::ranges::any_of(now.members, [](const Member& m) { return m.outputs.known; });
  return usual > 0 && sent >= usual && (!has_outputs || now.seen.total(&WorkerSummary::outputs) > 0);
}

// A root replaces the accused, unless it is only the latest sign of one of them.
void take_root(const Case& now, std::vector<Finding> roots, Verdict& verdict) {
  std::erase_if(roots, [&](const Finding& root) {
    return verdict.symptom.runs_are_phases && root.culprit.kind == Trouble::slow_worker &&
           root.evidence.value * kMillisecond <= longest_phase(now, verdict.next.phase, root.witness.first);
  });
  if (input_came(now) && (roots.empty() || roots.front().culprit.kind == Trouble::starved)) {
    std::erase_if(verdict.findings, [](const Finding& f) { return f.culprit.kind == Trouble::unexplained; });
    verdict.next.root.reset();
    return;
  }
  // A stall lasts until something moves, though workers that end or fall silent take its evidence with them.
  const std::optional<Finding>& last = now.before.root;
  const bool came_later = last && !roots.empty() && roots.front().culprit.kind == Trouble::silent_worker &&
                          roots.front().evidence.value + kWindowLength / kMillisecond < last->evidence.value;
  if ((roots.empty() || came_later) && last && !verdict.symptom.halted.empty()) {
    roots = {*last};
    roots.front().evidence.value += kWindowLength / kMillisecond;
  }
  if (is_still_frozen(now) && !verdict.symptom.halted.empty()) {
    roots = {now.before.incident.finding};
    roots.front().evidence.value += kWindowLength / kMillisecond;
  }
  // A job that is ended while it has stopped did not recover.
  if (now.before.stopped && now.before.harmed && now.before.incident.finding.certain &&
      std::ranges::any_of(now.members, [](const Member& m) { return m.life == Life::ended; }) &&
      std::ranges::none_of(now.seen.workers,
                           [](const WorkerFacts& w) { return w.longest_run() > 0 && !w.last().ended; }) &&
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
  if (is_indirect && !verdict.findings.empty()) {
    const Finding& accused = verdict.findings.front();
    const bool measured =
        accused.culprit.kind != Trouble::unexplained && accused.cause != Cause::more_work && !accused.culprit.by_design;
    const bool lags = accused.culprit.kind == Trouble::slow_worker && accused.slowness >= log_of(kOverdue) &&
                      !is_standing(accused) && !verdict.fading && verdict.symptom.halted.empty();
    if (measured && (verdict.cost >= kAlike || (lags && kind == Trouble::stalled))) return;
    // A quiet source that halts nothing is at most a second fault.
    if (measured && kind == Trouble::starved && verdict.symptom.halted.empty() && !is_standing(accused) &&
        !verdict.fading) {
      verdict.second = roots.front();
      return;
    }
  }
  // Nor does a source that has only just gone quiet outweigh a machine that the same window shows to cost most.
  const auto is_gross = [](const Track& track) {
    return track.finding().culprit.is_accused() && !track.accused && track.quiet == 0 &&
           track.finding().fresh >= kAlike;
  };
  if (kind == Trouble::starved && !last && std::ranges::any_of(verdict.next.tracks, is_gross)) return;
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

// Outputs that mark progress, as watermarks do, wait in a straggler's queue while the other records go on.
void count_deliveries(const Case& now, Verdict& verdict) {
  Symptom& symptom = verdict.symptom;

  Ratio records = 0, usual = 0;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    if (!now.members[id].outputs.known || !now.members[id].is_whole()) continue;
    records += times(records_read(now.seen.workers[id]), kOne * kOne);
    usual += now.members[id].usual_records;
  }
  const Ratio delivered = ratio(records, usual);
  if (delivered >= kCollapsed && symptom.halted_for >= kWindowLength) symptom.stopped = false;
  const bool straggles =
      !verdict.findings.empty() && !verdict.findings.front().certain && verdict.findings.front().culprit.is_accused();
  if (!straggles || delivered < kAlike || times(symptom.throughput.value_or(delivered), kOverdue) > delivered) return;
  symptom.throughput = delivered;
  symptom.halted.clear();
  symptom.stopped = false;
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

// Whether a harm that lasts is the job's new usual: its load has changed, or it is somewhat slower with no culprit.
bool is_tolerable(const Case& now, const Verdict& verdict, const Finding& finding) {
  const Symptom& symptom = verdict.symptom;
  if (!symptom.halted.empty() || verdict.falls_behind) return false;
  if (finding.culprit.kind == Trouble::unexplained) return symptom.slowdown < kAlike;
  // Without records, longer runs may be larger ones.
  const bool more_work =
      finding.cause == Cause::more_work ||
      (finding.evidence.measure == "ns_per_run" && finding.cause == Cause::unknown && symptom.throughput >= kFlatOut);
  return finding.culprit.kind == Trouble::starved ||
         (finding.culprit.kind == Trouble::slow_operator && more_work && now.keeps_up);
}

// Messages that were sent as the job began are only now arriving, so its first windows were not like the rest.
bool is_filling(const Case& now) {
  const Nanos flight = std::max(now.before.age - 1, 1) * kWindowLength;
  return now.span == 1 && now.before.age <= kHorizonWindows &&
         std::ranges::any_of(now.seen.links, [&](const auto& link) { return link.second.woken_most >= flight; });
}

// Nothing is learnt while the job is harmed, unless the harm is tolerable and has lasted.
void learn(const Case& now, Verdict& verdict) {
  Past& next = verdict.next;
  const Finding* finding = verdict.findings.empty() ? nullptr : &verdict.findings.front();
  next.harmed = finding != nullptr && !next.incident.standing;
  next.tolerated = next.harmed && is_tolerable(now, verdict, *finding) ? std::min(next.tolerated, kAcceptAfter) + 1 : 0;
  const bool accepted = next.tolerated > kAcceptAfter;
  next.stopped = finding != nullptr && finding->certain && finding->culprit.kind != Trouble::restarting && !accepted &&
                 !(verdict.in_recess && finding->culprit.kind == Trouble::starved);
  // What it took for a step was the job's start-up, and means over that are far too low.
  if (!next.harmed && kLongestCycle * now.span < next.job.span) {
    next.job.series.clear();
    next.job.span = now.span;
    for (auto& [op, stage] : next.stages) stage.usual_busy = Like(stage).busy;
  }
  if (accepted) {
    // What was usual says nothing any more.
    next.job.series.clear();
    next.lessons = 0;
    for (auto& [op, stage] : next.stages) stage.lessons = 0;
    for (Member& member : next.members) member.heard = member.outputs = member.input = {};
  }
  if (is_filling(now)) {
    next.job.series.clear();
    next.lessons = 0;
    std::erase_if(next.tracks, [](const Track& track) { return !track.accused; });
  }
  const bool harmed = (next.harmed && !accepted) || now.mostly_missing();
  const bool suspect = std::ranges::any_of(next.tracks, [](const Track& t) { return !is_standing(t.finding()); });
  // A phase may be one long run, whose length is not known until it ends.
  const bool mid_run = verdict.symptom.unsettled && now.seen.total(&WorkerSummary::events) == 0;
  const bool well = !harmed && !verdict.symptom.in_doubt && !mid_run &&
                    (accepted || !(verdict.symptom.is_slower() || suspect) || has_begun_nothing(now, next));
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
  learn_speeds(now, well, next);
  learn_links(now, well, next);
  next.age = std::min(next.age, kMostLessons) + 1;
  if (!well) return;
  learn_crowding(now, next);
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    Member& member = next.members[id];
    if (!member.is_whole() || !member.is_alive()) continue;
    const WorkerFacts& worker = now.seen.workers[id];
    member.usual_sent =
        now.learn(member.usual_sent,
                  (worker.total(&WorkerSummary::sent) + worker.total(&WorkerSummary::entries)) * kOne, next.lessons);
    if (member.source || !member.receives || member.outputs.known)
      member.usual_records = now.learn(member.usual_records, times(records_read(worker), kOne * kOne), next.lessons);
    member.usual_busy = now.learn(member.usual_busy, member.busy, next.lessons);
    member.usual_outputs = now.learn(member.usual_outputs, worker.total(&WorkerSummary::outputs) * kOne, next.lessons);
  }
  next.usual_step = std::clamp(now.learn(next.usual_step, 0, kMostLessons), now.step,
                               std::max(2 * kWindowLength, kLongestCycle * now.step));
  next.lessons = std::min(next.lessons, kMostLessons) + 1;
}

// The job has lost half of its speed, and no test has had the time to say why. That has to last, unless it is new.
// Without outputs, the job may only have gone on to other work.
bool is_harm_unnamed(const Case& now, const Symptom& symptom) {
  const auto is_ending = [&](const WorkerFacts& worker) { return worker.ever(&WorkerSummary::ended); };
  const bool sudden = symptom.unheard_of && symptom.throughput && *symptom.throughput <= kAlike;
  const bool lasts = symptom.sure_harm >= kAlike && now.before.job.slow_for > 1;
  return now.span == 1 && symptom.since_output && (sudden || lasts) &&
         std::ranges::none_of(now.seen.workers, is_ending);
}

Verdict::Health health_of(const Case& now, const Verdict& verdict) {
  using enum Verdict::Health;
  const Symptom& symptom = verdict.symptom;
  if (verdict.findings.empty()) {
    if (now.is_blind() || verdict.next.climb.is_in_doubt() || (symptom.in_doubt && now.before.job.slow_for > 0))
      return unknown;
    return !is_harm_unnamed(now, symptom) ? fine : symptom.stopped ? stopped : slower;
  }
  if (verdict.in_recess) return fine;
  if (verdict.findings.front().certain &&
      std::ranges::none_of(now.members, [](const Member& m) { return m.is_live() && m.is_whole(); }))
    return stopped;
  if (symptom.stopped && (verdict.next.harmed || now.span == 1)) return stopped;
  if (verdict.falls_behind || is_harm_unnamed(now, symptom)) return slower;
  return verdict.next.harmed && (!verdict.fading || symptom.is_slower()) ? slower : fine;
}

}  // namespace

Verdict reach_verdict(const Case& now) {
  Verdict verdict{.next = now.before};
  Past& next = verdict.next;
  next.members = now.members;
  next.arrears = now.arrears;
  next.fillers = now.fillers;
  next.active = now.active;
  next.path_step = now.path_step;
  next.since_end = now.since_end;
  next.kept_up = now.keeps_up;
  follow_phase(now, next);
  verdict.symptom = measure_symptom(now, next);
  const std::vector<Finding> suspects = find_suspects(now, verdict.symptom, next);
  test_suspects(now, verdict.symptom, suspects, next);
  if (!now.mostly_missing()) take_accused(now, verdict);
  take_root(now, find_root(now, verdict.symptom), verdict);
  count_restarts(now, verdict);
  if (verdict.findings.size() > kMostListed) verdict.findings.resize(kMostListed);
  for (const Finding& suspect : suspects) {
    const auto covers = [&](const Track& track) { return track.accused && track.finding().overlaps(suspect); };
    const bool stands_out = suspect.culprit.is_accused() && suspect.excess >= kAllowance / 2;
    if (stands_out && verdict.notes.size() < kMostNotes && std::ranges::none_of(next.tracks, covers))
      verdict.notes.push_back(suspect);
  }
  count_deliveries(now, verdict);
  verdict.cost = loss_of(verdict);
  take_lags(now, verdict);
  follow_incident(now, verdict);
  learn(now, verdict);
  verdict.health = health_of(now, verdict);
  // A job that has ended has lost no speed.
  if (verdict.findings.empty() && std::ranges::none_of(now.members, &Member::is_alive)) verdict.symptom.harm.reset();
  return verdict;
}

Verdict abstain(const Case& now) {
  Verdict verdict{.abstained = true};
  if (now.seen.spec.unanalysed != Unanalysed::no) verdict.next = now.before;
  verdict.next.members = now.members;
  return verdict;
}

}  // namespace holdup::analysis
