#include "analysis/judge/learning.hpp"

#include "analysis/judge/cause.hpp"
#include "analysis/judge/excess.hpp"
#include "analysis/judge/speeds.hpp"
#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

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

}  // namespace

void learn_window(const Case& now, Verdict& verdict) {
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

}  // namespace holdup::analysis
