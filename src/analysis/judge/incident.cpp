#include "analysis/judge/incident.hpp"

#include "analysis/judge/gain.hpp"
#include "analysis/judge/planned_work.hpp"
#include "analysis/judge/recess.hpp"

namespace holdup::analysis {
namespace {

// Whether a stage is slow in another way than it was: in waits for something, or in its own work.
bool is_otherwise_slow(const Finding& a, const Finding& b) {
  return a.confirmed && a.culprit.kind == Trouble::slow_operator && a.culprit == b.culprit && !a.certain &&
         !b.certain && (a.cause == Cause::blocked) != (b.cause == Cause::blocked);
}

// A fault may first show as a harm, then in a stage, and then in a machine; it may come to a stall; and it may leave
// more work behind. But once it is confirmed, or has gone, something else that is slow is another fault.
bool may_be_its_sequel(const Case& now, const Finding& a, const Finding& b) {
  const Incident& incident = now.before.incident;
  if (a.culprit == b.culprit)
    return !is_otherwise_slow(a, b) || (incident.calm == 0 && incident.unlike < kRateSteps - 1);
  if (b.culprit.kind == Trouble::unexplained || b.culprit.kind == Trouble::restarting) return true;
  if (incident.calm > kRateSteps * now.span) return false;
  const bool aftermath = b.cause == Cause::more_work && a.cause != Cause::more_work;
  return (!a.confirmed && !a.has_shrunk()) || a.certain || b.certain || aftermath ||
         a.culprit.kind == Trouble::unexplained ||
         (a.culprit.kind == Trouble::slow_operator && b.culprit.kind == Trouble::slow_worker && a.op == b.op);
}

// Two accusations are one fault if they have something in common. After a calm, it is not enough for two workers to
// share a host, unless the calm was short and the fault is of a kind that machines have.
bool same_fault(const Case& now, const Finding& a, const Finding& b) {
  if (!a.culprit.is_accused() || !b.culprit.is_accused()) return may_be_its_sequel(now, a, b);
  const Incident& incident = now.before.incident;
  const bool pauses = a.evidence.measure == "pause_us" && b.evidence.measure == "pause_us";
  const bool of_machine = pauses || (a.cause != Cause::unknown && a.cause != Cause::more_work);
  const int calm = incident.calm + (incident.faded ? 1 : 0);
  const bool runs_on = calm < now.span * (of_machine ? kRateSteps + 2 : 1) || a.culprit.in_network();
  // A link has two ends, which need have nothing else in common.
  const bool near_origin = incident.origin.first == kNobody || now.share_a_machine(incident.origin, b.witness);
  return a.overlaps(b) || (runs_on && near_origin && now.share_a_machine(a.witness, b.witness));
}

}  // namespace

void follow_incident(const Case& now, Verdict& verdict) {
  Incident& incident = verdict.next.incident;
  if (!allow_for_planned_work(now, verdict)) allow_for_recess(now, verdict);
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
                       (was_suspect && incident.calm == 0 && finding.culprit != incident.finding.culprit);
  const bool is_other = finding.culprit.is_accused() &&
                        finding.culprit.in_network() != incident.finding.culprit.in_network() &&
                        incident.finding.culprit.is_accused();
  // A habit that has just passed does not make the next finding one.
  const bool was_a_recess = incident.finding.certain || incident.finding.evidence.measure == "burst_ms";
  const bool is_beside_its_limit = incident.finding.culprit.by_design && incident.finding.op != finding.op;
  const bool newly_harmed = incident.standing && !is_standing(finding) &&
                            (is_other || is_beside_its_limit || (was_a_recess && incident.calm > 0) ||
                             verdict.symptom.is_slower() || finding.certain || verdict.falls_behind);
  // A standing finding that an incident had hidden is no part of it.
  const bool uncovered =
      is_standing(finding) && !incident.standing && !incident.finding.overlaps(finding) &&
      !(finding.culprit.is_accused() && incident.finding.culprit.is_accused() && !is_other && is_it(finding));
  if (incident.began == 0 || !goes_on || newly_harmed || uncovered) {
    // A machine that is slow from the start of a later phase may have become so then. A stage's design has not changed.
    const bool was_always_so = is_standing(finding) && (finding.culprit.by_design || verdict.next.phase.longest == 0);
    incident = {.began = now.seen.spec.window, .finding = finding, .standing = verdict.in_recess || was_always_so};
  }
  if (incident.calm > 0 && incident.finding.confirmed && incident.finding.culprit == finding.culprit)
    std::tie(incident.relapses, incident.last_calm) =
        std::pair(std::min(incident.relapses + 1, kSpells), incident.calm);
  incident.unlike = is_otherwise_slow(incident.finding, finding) ? incident.unlike + 1 : 0;
  incident.unexplained = finding.culprit.kind == Trouble::unexplained;
  incident.unnamed = incident.unexplained ? std::min(incident.unnamed, kMostLessons) + 1 : 0;
  const bool says_less = incident.unexplained && incident.finding.confirmed && !incident.finding.certain;
  if ((finding.culprit.is_accused() && !verdict.fading) ||
      (!incident.finding.culprit.is_accused() && incident.unlike == 0 && !says_less))
    incident.finding = finding;
  if (finding.culprit.is_accused() && !finding.culprit.in_network() && incident.origin.first == kNobody)
    incident.origin = finding.witness;
  incident.faded = verdict.fading && !verdict.symptom.is_slower();
  incident.windows = std::min(incident.windows, kMostLessons) + 1;
  follow_pace(now, verdict, incident);
  incident.calm = 0;
  incident.lost = bounded(incident.lost + times(kWindowLength, verdict.cost));
}

}  // namespace holdup::analysis
