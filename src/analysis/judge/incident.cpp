#include "analysis/judge/incident.hpp"

namespace holdup::analysis {
namespace {

// Two findings are one fault unless each accuses something, and those have nothing in common. After a calm, it is not
// enough for two workers to share a host, unless the calm was short and the fault is of a kind that machines have.
bool same_fault(const Case& now, const Finding& a, const Finding& b) {
  const Incident& incident = now.before.incident;
  const bool pauses = a.evidence.measure == "pause_us" && b.evidence.measure == "pause_us";
  const bool of_machine = pauses || (a.cause != Cause::unknown && a.cause != Cause::more_work);
  const int calm = incident.calm + (incident.faded ? 1 : 0);
  const bool runs_on = calm < now.span * (of_machine ? kRateSteps + 2 : 1) || a.culprit.in_network();
  // A link has two ends, which need have nothing else in common.
  const bool near_origin = incident.origin.first == kNobody || now.share_a_machine(incident.origin, b.witness);
  return !a.culprit.is_accused() || !b.culprit.is_accused() || a.overlaps(b) ||
         (runs_on && near_origin && now.share_a_machine(a.witness, b.witness));
}

// Returns whether the verdict is a habitual stop, and no longer than twice its usual.
bool follow_recess(const Case& now, Verdict& verdict) {
  Recess& recess = verdict.next.recess;
  const Finding* finding = verdict.findings.empty() ? nullptr : &verdict.findings.front();
  const bool stands = finding != nullptr && is_standing(*finding) && !finding->certain;
  if (finding == nullptr || stands) {
    if (recess.first > 0 && recess.so_far <= kMemory && (recess.length == 0 || recess.so_far <= 2 * recess.length))
      recess.length = std::max(recess.length, recess.so_far);
    recess.so_far = 0;
    return false;
  }
  recess.so_far = std::min(recess.so_far, kMostLessons) + 1;
  const Culprit& culprit = finding->culprit;
  if (culprit.is_accused() || culprit.is_link() || culprit.kind == Trouble::restarting || !finding->cycle.empty() ||
      verdict.falls_behind)
    return false;
  const int age = std::max(now.before.age - recess.so_far + 1, 1);
  if (recess.first == 0 && (finding->certain || verdict.symptom.stopped))
    recess = {.first = age, .so_far = recess.so_far, .op = finding->op};
  const bool stalls = culprit.kind == Trouble::stalled;
  if (recess.length == 0) {
    recess.stalls |= stalls;
    return false;
  }
  const bool elsewhere = !finding->op.empty() && !recess.op.empty() && finding->op != recess.op;
  if (elsewhere || (stalls && !recess.stalls)) return false;
  // A long stop in which no operator works and input does not lack is an outage, however often it comes.
  if (culprit.kind == Trouble::unexplained && recess.op.empty() && recess.length > kLearning) return false;
  if (!recess.habitual) {
    recess.habitual = recess.first <= times(age - recess.first, kGross) + 1;
    // It came too late to be the job's way.
    if (!recess.habitual) recess.first = kMostLessons;
  }
  return recess.habitual && recess.so_far <= 2 * recess.length + 1;
}

}  // namespace

void follow_incident(const Case& now, Verdict& verdict) {
  Incident& incident = verdict.next.incident;
  verdict.in_recess = follow_recess(now, verdict);
  if (verdict.in_recess) {
    verdict.findings.front().since_start = 0;
    if (!incident.standing) incident = {};
  }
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
  const bool is_other = finding.culprit.is_accused() &&
                        finding.culprit.in_network() != incident.finding.culprit.in_network() &&
                        incident.finding.culprit.is_accused();
  const bool newly_harmed = incident.standing && !is_standing(finding) &&
                            (is_other || verdict.symptom.is_slower() || finding.certain || verdict.falls_behind);
  // A standing finding that an incident had hidden is no part of it.
  const bool uncovered =
      is_standing(finding) && !incident.standing && !incident.finding.overlaps(finding) &&
      !(finding.culprit.is_accused() && incident.finding.culprit.is_accused() && !is_other && is_it(finding));
  if (incident.began == 0 || !goes_on || newly_harmed || uncovered) {
    incident = {.began = now.seen.spec.window,
                .finding = finding,
                .standing = verdict.in_recess || (is_standing(finding) && verdict.next.phase.longest == 0)};
  }
  if ((finding.culprit.is_accused() && !verdict.fading) || !incident.finding.culprit.is_accused())
    incident.finding = finding;
  if (finding.culprit.is_accused() && !finding.culprit.in_network() && incident.origin.first == kNobody)
    incident.origin = finding.witness;
  incident.calm = 0;
  incident.faded = verdict.fading && !verdict.symptom.is_slower();
  incident.windows = std::min(incident.windows, kMostLessons) + 1;
  incident.lost = bounded(incident.lost + times(kWindowLength, verdict.cost));
}

}  // namespace holdup::analysis
