#include "analysis/judge/root.hpp"

#include "analysis/judge/cause.hpp"
#include "analysis/judge/confirmation.hpp"
#include "analysis/judge/hierarchy.hpp"
#include "analysis/judge/phases.hpp"
#include "analysis/judge/sequential_test.hpp"
#include "analysis/judge/stall.hpp"
#include "analysis/judge/tcp_trouble.hpp"
#include "analysis/judge/victims.hpp"
#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

// A frozen process that thaws may send its empty slices in time for the last windows of its silence.
bool is_still_frozen(const Case& now) {
  const Incident& incident = now.before.incident;
  if (!incident.goes_on() || incident.finding.culprit.kind != Trouble::silent_worker) return false;
  const int id = incident.finding.culprit.worker;
  const Member& member = now.members.at(id);
  const WorkerFacts& worker = now.seen.workers[id];
  const bool stood_still = now.before.members[id].silent_slices > 0 || worker.vitals.stopped_ns >= kPatience;
  return stood_still && member.is_whole() && member.is_alive() && worker.total(&WorkerSummary::events) == 0;
}

// Which of a silent process's workers the others wait for may change, but its silence goes on.
void keep_silent_root(const Case& now, const Symptom& symptom, std::vector<Finding>& roots) {
  const Finding& last = now.before.incident.finding;
  if (!now.before.incident.goes_on() || last.culprit.kind != Trouble::silent_worker || !last.confirmed) return;
  const Member& member = now.members.at(last.culprit.worker);
  const auto is_fellow = [&](const Finding& root) {
    return root.culprit.kind == Trouble::silent_worker && member.process != kNobody &&
           now.members[root.culprit.worker].process == member.process;
  };
  if (member.silent_slices <= kSlicesPerWindow || !member.is_live() ||
      (roots.empty() ? !symptom.stopped : !is_fellow(roots.front())))
    return;
  std::erase_if(roots, [&](const Finding& root) { return root.culprit == last.culprit; });
  roots.insert(roots.begin(), root_of_waits(Trouble::silent_worker, last.culprit.worker, kNobody,
                                            member.silent_slices * kSliceLength));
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

// A worker that comes under suspicion only when a link has long been the verdict did not stop that link's messages.
bool is_a_sequel(const Case& now, const Finding& root, const Finding& accused) {
  const Incident& incident = now.before.incident;
  return root.culprit.is_link() && accused.culprit.kind == Trouble::slow_worker && incident.goes_on() &&
         incident.finding.culprit == root.culprit && root.evidence.value * kMillisecond > kTrustAfter * kWindowLength;
}

bool is_a_victim(const Case& now, Finding root, const Verdict& verdict) {
  if (verdict.findings.empty() || verdict.fading || !is_measured_by_tcp(verdict.findings.front())) return false;
  Finding explained = root;
  find_cause(now, explained);
  root.cause = explained.cause;
  return waits_for_network(now, root, verdict.findings.front());
}

}  // namespace

void take_root(const Case& now, Verdict& verdict) {
  std::vector<Finding> roots = find_root(now, verdict.symptom);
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
  keep_silent_root(now, verdict.symptom, roots);
  if (is_still_frozen(now) && (!verdict.symptom.halted.empty() || verdict.symptom.is_slower())) {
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
  if (roots.empty() || is_a_victim(now, roots.front(), verdict)) return;
  // A message or a source may be held up for long behind a culprit that is still at work.
  const Trouble kind = roots.front().culprit.kind;
  const bool is_indirect = kind == Trouble::starved || (kind == Trouble::stalled && roots.front().cycle.empty());
  if (is_indirect && !verdict.findings.empty() && !is_a_sequel(now, roots.front(), verdict.findings.front())) {
    const Finding& accused = verdict.findings.front();
    // Less input leaves the work uneven too, but nobody without time to spare. A dead link may, unless the skew came
    // first.
    const bool swamped = (kind == Trouble::starved || (roots.front().guessed && was_confirmed(now, accused))) &&
                         accused.culprit.kind == Trouble::skew && !is_standing(accused) &&
                         now.members.at(accused.witness.first).busy >= kFlatOut;
    const bool measured = accused.culprit.kind != Trouble::unexplained &&
                          (accused.cause != Cause::more_work || swamped) && !accused.culprit.by_design;
    const bool lags = accused.culprit.kind == Trouble::slow_worker && accused.slowness >= log_of(kOverdue) &&
                      !is_standing(accused) && !verdict.fading && verdict.symptom.halted.empty();
    if (measured && (verdict.cost >= kAlike || swamped || (lags && kind == Trouble::stalled))) return;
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
  // A run with no usual length, or of a restless stage, says less than a measured reason for its being long.
  const auto stage = verdict.next.stages.find(root.op);
  const bool says_little = root.evidence.typical == 0 || (stage != verdict.next.stages.end() && stage->second.restless);
  const auto is_the_reason = [&](const Track& track) {
    const Finding& known = track.finding();
    const bool straggles = is_newly_gross(known) && track.quiet == 0 && track.age > 1 && known.overlaps(root);
    return track.accused && (known.op == root.op || !is_standing(known)) &&
           (known.by_signs || known.evidence.measure == "tasks" || straggles);
  };
  if (may_be_slow && says_little && std::ranges::any_of(verdict.next.tracks, is_the_reason)) return;
  for (Finding& finding : roots) find_cause(now, finding);
  verdict.findings = std::move(roots);
  verdict.second.reset();
  verdict.fading = false;
  verdict.cost = verdict.symptom.harm.value_or(verdict.symptom.halted.empty() ? 0 : kOne);
}

}  // namespace holdup::analysis
