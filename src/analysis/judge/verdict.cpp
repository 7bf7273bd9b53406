#include "analysis/judge/verdict.hpp"

#include "analysis/judge/cause.hpp"
#include "analysis/judge/change_of_pace.hpp"
#include "analysis/judge/clues.hpp"
#include "analysis/judge/confirmation.hpp"
#include "analysis/judge/crowd.hpp"
#include "analysis/judge/demand.hpp"
#include "analysis/judge/elastic.hpp"
#include "analysis/judge/harm.hpp"
#include "analysis/judge/hierarchy.hpp"
#include "analysis/judge/incident.hpp"
#include "analysis/judge/lag.hpp"
#include "analysis/judge/learning.hpp"
#include "analysis/judge/limit.hpp"
#include "analysis/judge/measures/overtime.hpp"
#include "analysis/judge/measures/throughput.hpp"
#include "analysis/judge/phases.hpp"
#include "analysis/judge/restarts.hpp"
#include "analysis/judge/root.hpp"
#include "analysis/judge/sequential_test.hpp"
#include "analysis/judge/silences.hpp"
#include "analysis/judge/speeds.hpp"
#include "analysis/judge/suspects.hpp"
#include "analysis/judge/tcp_trouble.hpp"
#include "analysis/judge/unseen_successors.hpp"
#include "analysis/judge/victims.hpp"
#include "analysis/judge/visits.hpp"
#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kMostListed = 8;

// Those that the latest window bears out come first, and what is new before what stands. A mildly slow machine, or one
// of a crowd, comes after a confirmed one in any case.
void take_accused(const Case& now, Verdict& verdict) {
  const Symptom& symptom = verdict.symptom;
  // An early answer tells of such a silence, and leaves the weighing of other leads to the report.
  const OpenSilence silence = now.seen.spec.quiet.empty() ? OpenSilence() : find_open_silence(now, symptom);
  std::vector<const Track*> accused;
  for (const Track& track : verdict.next.tracks) {
    if (silence.halts || (silence.may_explain && !was_confirmed(now, track.finding()))) continue;
    const bool was_named = now.before.incident.goes_on() && now.before.incident.finding.overlaps(track.finding());
    if (track.accused && (was_named || !is_usual_spell(track, symptom, verdict.next))) accused.push_back(&track);
  }
  const auto is_mild = [&](const Finding& finding) {
    return finding.culprit.kind == Trouble::slow_worker &&
           ((finding.slowness < log_of(kGross) && !finding.is_fitful()) || is_of_the_crowd(now, finding));
  };
  const bool has_confirmed = std::ranges::any_of(accused, [&](const Track* track) {
    return track->finding().culprit.is_accused() && was_confirmed(now, track->finding());
  });
  // A machine that is grossly slow is late to send and to wake, too. It does not lose packets.
  const auto ends_on_a_slow_machine = [&](const Finding& link) {
    return link.culprit.in_network() && !counts_lost_packets(link) &&
           std::ranges::any_of(verdict.next.tracks, [&](const Track& track) {
             const Finding& slow = track.finding();
             return track.accused && slow.culprit.kind == Trouble::slow_worker && slow.slowness >= log_of(kOverdue) &&
                    was_confirmed(now, slow) && now.share_a_machine(slow.witness, link.witness);
           });
  };
  std::ranges::stable_sort(accused, std::greater(), [&](const Track* track) {
    const Finding& finding = track->finding();
    const bool yields =
        ((has_confirmed && is_mild(finding)) || ends_on_a_slow_machine(finding)) && !was_confirmed(now, finding);
    const bool is_new = !is_standing(finding);
    // More work, or a stage that is a little dearer, is often only what another fault leaves behind.
    const bool secondary = finding.cause == Cause::more_work ||
                           (finding.culprit.kind == Trouble::slow_operator && finding.slowness < log_of(kMarked));
    // What strikes now and then has not gone in between.
    const Ratio lately = finding.is_fitful() ? times(track->names.front().first, kOne - kNameFade) / now.span : 0;
    const Ratio weight = std::max(finding.excess + finding.off_path, lately) / (secondary ? 2 : 1);
    const bool has_gross_cause = finding.culprit.kind == Trouble::slow_worker && finding.cause != Cause::unknown &&
                                 finding.slowness >= log_of(kGross) && !is_of_the_crowd(now, finding);
    return std::tuple(!finding.culprit.by_design, !is_out_of_the_way(now, finding, verdict.next), !yields,
                      track->doubt < kClear / 2, is_new, !finding.has_crept(), weight * (has_gross_cause ? 2 : 1));
  });
  if (accused.empty()) return;
  verdict.cost = accused.front()->cost;
  verdict.fading = accused.front()->cost < kAllowance / 2;
  for (const Track* track : accused) {
    Finding finding = track->finding();
    finding.cost = track->cost;
    finding.has_lapsed = has_lapsed(now, *track);
    if (track != accused.front() && track->doubt > 0) continue;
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

// A stage that has always set the job's pace does not account for a new harm.
void take_harm(const Case& now, Verdict& verdict) {
  const Symptom& symptom = verdict.symptom;
  const bool is_well =
      symptom.throughput >= kOne && symptom.latency.value_or(kOne) <= kLatencyNoise && symptom.sure_harm == 0;
  const bool fades = !symptom.is_slower() && now.before.incident.finding.culprit.is_accused();
  if (!verdict.next.harm.holds || is_well || fades || !symptom.harm) return;
  if (!verdict.findings.empty() && !verdict.findings.front().culprit.by_design) return;
  verdict.second = verdict.findings.empty() ? std::nullopt : std::optional(verdict.findings.front());
  verdict.findings = {as_unexplained(verdict.next, symptom)};
  verdict.cost = *symptom.harm;
  verdict.fading = symptom.sure_harm < kAllowance / 2;
}

// While a whole stage hangs, its instances differ only in when their runs began.
void acquit_hung_instances(Verdict& verdict) {
  if (verdict.findings.empty() || !verdict.findings.front().certain) return;
  const Finding& root = verdict.findings.front();
  if (root.culprit.op.empty()) return;
  std::erase_if(verdict.next.tracks, [&](const Track& track) {
    return track.finding().culprit.is_accused() && (track.finding().op == root.op || track.finding().overlaps(root));
  });
}

// Two slow workers take turns at waiting for each other, and only one of them may be on the path.
std::set<int> find_slow_workers(const std::vector<Finding>& suspects, const Verdict& verdict) {
  std::set<int> workers;
  const auto add = [&](const Finding& finding) {
    for (const auto& [worker, receiver] : finding.pieces) {
      if (worker != kNobody && receiver == kNobody) workers.insert(worker);
    }
  };
  std::ranges::for_each(verdict.findings, add);
  for (const Track& track : verdict.next.tracks) add(track.finding());
  for (const Finding& suspect : suspects) {
    if (suspect.slowness >= log_of(kMarked) || suspect.excess >= kAllowance / 2) add(suspect);
  }
  return workers;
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
  const Ratio delivered = records < times(usual, kCollapsed) ? 0 : symptom.of_records.value_or(ratio(records, usual));
  if (delivered >= kCollapsed && symptom.halted_for >= kWindowLength) symptom.stopped = false;
  if (!symptom.stopped && symptom.of_records) symptom.throughput = symptom.of_records;
  const bool straggles =
      !verdict.findings.empty() && !verdict.findings.front().certain && verdict.findings.front().culprit.is_accused();
  if (!straggles || delivered < kAlike) return;
  if (shows_rates(now)) {
    if (times(symptom.throughput.value_or(delivered), kOverdue) > delivered) return;
    symptom.throughput = std::min(delivered, kOne);
  }
  symptom.halted.clear();
  symptom.stopped = false;
}

// The part of the job's time that the verdict's culprit costs. A test leans toward its suspect, and this must not.
Ratio loss_of(const Verdict& verdict) {
  if (verdict.findings.empty()) return 0;
  const Finding& finding = verdict.findings.front();
  if (finding.certain) return verdict.cost;
  const Symptom& symptom = verdict.symptom;
  if (!is_standing(finding) && symptom.is_slower()) return std::min(verdict.cost, *symptom.harm);
  if (!is_standing(finding) && symptom.harm && !finding.has_crept())
    return verdict.fading ? 0 : std::min(verdict.cost, verdict.next.harm.recent);
  const Evidence& evidence = finding.evidence;
  const bool timed = evidence.measure.starts_with("ns_") && evidence.like > 0;
  return std::min(finding.excess, timed ? beyond(evidence.value, evidence.typical) : kOne);
}

Verdict judge_events(const Case& now) {
  Verdict verdict;
  verdict.next = now.before;
  Past& next = verdict.next;
  next.members = now.members;
  next.arrears = now.arrears;
  next.fillers = now.fillers;
  next.active = now.active;
  next.path_step = now.path_step;
  next.since_end = now.since_end;
  next.kept_up = now.keeps_up;
  note_bursts(now, next);
  follow_phase(now, next);
  measure_speeds(now, next.stages);
  verdict.symptom = measure_symptom(now, next);
  allow_for_scaling(now, verdict.symptom, next);
  test_harm(now, verdict.symptom, next);
  const std::vector<Finding> suspects = without_rebalancing(now, next, find_suspects(now, verdict.symptom, next));
  test_suspects(now, verdict.symptom, suspects, next);
  if (!now.mostly_missing()) {
    take_accused(now, verdict);
    take_harm(now, verdict);
  }
  take_root(now, verdict);
  acquit_hung_instances(verdict);
  put_down_to_work(suspects, verdict.findings);
  follow_losses(now, verdict);
  put_down_to_servers(now, suspects, verdict.findings);
  count_restarts(now, verdict);
  if (verdict.findings.size() > kMostListed) verdict.findings.resize(kMostListed);
  for (const Finding& suspect : suspects) {
    const auto covers = [&](const Track& track) { return track.accused && track.finding().overlaps(suspect); };
    const bool stands_out = suspect.culprit.is_accused() && suspect.excess >= kAllowance / 2;
    if (stands_out && verdict.notes.size() < kMostNotes && std::ranges::none_of(next.tracks, covers))
      verdict.notes.push_back(suspect);
  }
  verdict.slow_workers = find_slow_workers(suspects, verdict);
  verdict.weighed = suspects;
  count_deliveries(now, verdict);
  verdict.cost = loss_of(verdict);
  take_lags(now, verdict);
  allow_for_other_work(now, verdict);
  follow_change_of_pace(now, verdict);
  follow_incident(now, verdict);
  confirm_findings(now, verdict);
  learn_window(now, verdict);
  assess_health(now, verdict);
  if (verdict.catches_up || verdict.awaits_input) verdict.findings.clear();
  allow_for_demand(now, verdict);
  name_the_limit(now, verdict);
  allow_for_change_of_pace(now, verdict);
  find_clues(now, verdict);
  if (verdict.findings.empty() && verdict.health == Verdict::Health::fine && count_ended_receivers(now) > 0)
    verdict.health = Verdict::Health::unknown;
  // A job that has ended has lost no speed.
  if (verdict.findings.empty() && std::ranges::none_of(now.members, &Member::is_alive)) verdict.symptom.harm.reset();
  return verdict;
}

}  // namespace

Verdict reach_verdict(const Case& now) {
  Verdict verdict = now.is_silenced_by_cluster() ? abstain(now) : is_idle(now) ? find_idle(now) : judge_events(now);
  heed_manager(now, verdict);
  return verdict;
}

Verdict abstain(const Case& now) {
  Verdict verdict{.abstained = true};
  if (now.seen.spec.unanalysed != Unanalysed::no || now.is_silenced_by_cluster()) {
    verdict.next = now.before;
    lose_sight(verdict.next);
  }
  verdict.next.members = now.members;
  return verdict;
}

}  // namespace holdup::analysis
