#include "analysis/judge/learning.hpp"

#include "analysis/judge/cause.hpp"
#include "analysis/judge/excess.hpp"
#include "analysis/judge/machines.hpp"
#include "analysis/judge/scale.hpp"
#include "analysis/judge/speeds.hpp"
#include "analysis/judge/tcp_trouble.hpp"
#include "analysis/window/fetches.hpp"

namespace holdup::analysis {
namespace {

// Messages that were sent as the job began are only now arriving, so its first windows were not like the rest.
bool is_filling(const Case& now) {
  const Nanos flight = std::max(now.before.age - 1, 1) * kWindowLength;
  return now.span == 1 && now.before.age <= kHorizonWindows &&
         std::ranges::any_of(now.seen.links, [&](const auto& link) { return link.second.woken_most >= flight; });
}

// The job's work filled only the end of the one window that it has learnt from.
bool began_late(const Case& now) {
  Ratio busy = 0, usual = 0;
  for (const Member& member : now.members) {
    busy += member.busy;
    usual += member.usual_busy;
  }
  return now.before.lessons == 1 && now.span == 1 && busy >= times(usual, kNotable);
}

// A young job has not shown its usual while its first long tasks go on, or a run that its like have already finished.
bool awaits_a_first_run(const Case& now) {
  const auto outlasts = [&](const WorkerFacts& worker) {
    const Nanos running = now.seen.running_for(worker);
    return running > std::max(now.step, kPatience) && !worker.tasks.empty() &&
           now.totals.stages.contains(now.seen.ops[worker.last().op]);
  };
  const auto is_in_a_task = [&](const WorkerFacts& worker) {
    return !worker.tasks.empty() && now.seen.running_for(worker) > kPatience;
  };
  if (!now.has_past() && now.step == 0 && std::ranges::count_if(now.seen.workers, is_in_a_task) > 1) return true;
  return !now.has_past() && now.before.age < kRateSteps && std::ranges::any_of(now.seen.workers, outlasts);
}

}  // namespace

void learn_window(const Case& now, Verdict& verdict) {
  Past& next = verdict.next;
  const Finding* finding = verdict.findings.empty() ? nullptr : &verdict.findings.front();
  // A finding that has stood from the start may have taken the job's first seconds to show its full cost.
  // Those are counted in its usual steps, as a fault may make them far longer.
  const int young = kLearning * std::min(now.span, windows_in(now.before.usual_step));
  const bool harmed_beside = next.harm.holds && !verdict.in_recess && next.lessons >= young;
  next.harmed = finding != nullptr && (!next.incident.standing || harmed_beside);
  next.stopped = finding != nullptr && finding->certain && finding->culprit.kind != Trouble::restarting &&
                 !(verdict.in_recess && finding->culprit.kind == Trouble::starved);
  // The long runs and waits of an interlude are no steps.
  next.stopped |= verdict.in_interlude;
  next.stall.halted = !verdict.symptom.halted.empty();
  // What it took for a step was the job's start-up, and means over that are far too low.
  if (!next.harmed && kLongestCycle * now.span < next.job.span) {
    next.job.series.clear();
    next.job.span = now.span;
    for (auto& [op, stage] : next.stages) stage.usual_busy = Like(stage).busy;
  }
  if (is_filling(now) && !now.carries_a_fault()) {
    next.job.series.clear();
    next.lessons = 0;
    next.harm = {};
    std::erase_if(next.tracks, [](const Track& track) { return !track.accused; });
  }
  next.to_accept |= changes_basis(now, verdict.symptom.flow, verdict.symptom.recovers, next.flow);
  // What is excused as slow wake-ups may be the beginning of a fault, which the usual must not follow.
  const bool is_excused = verdict.symptom.within_a_wake_up && next.work.slow_wake_ups > now.before.work.slow_wake_ups;
  const bool harmed =
      next.harmed || now.mostly_missing() || verdict.in_interlude || is_excused || verdict.symptom.recovers;
  // A phase may be one long run, whose length is not known until it ends.
  const bool mid_run = verdict.symptom.unsettled && now.seen.total(&WorkerSummary::events) == 0;
  const bool well = !harmed && !verdict.symptom.in_doubt && !mid_run && !awaits_a_first_run(now) && now.shows_speed() &&
                    (!is_suspicious(verdict.symptom, next) || has_begun_nothing(now, next));
  // A job may idle for long before its work begins.
  if (next.lessons == 0 && (now.seen.total(&WorkerSummary::busy) < kWindowLength / 200 || now.is_preparing())) {
    next.stopped = true;
    return;
  }
  const bool begun = next.age > 0;
  // A burst that has no culprit, and passes soon, joins the past. So it is usual when it recurs.
  const bool burst = harmed && finding != nullptr && finding->culprit.kind == Trouble::unexplained &&
                     next.job.slow_for < kTrustAfter * now.span && next.job.slow_for > 0;
  // So does the time under a lead that passes. Otherwise a job on noisy machines would know only its best times.
  const bool lead = next.harmed && !now.mostly_missing() && !verdict.in_interlude && !finding->certain &&
                    finding->culprit.kind == Trouble::slow_worker && !next.incident.finding.confirmed &&
                    next.job.slow_for < kLasting;
  if (begun) learn_symptom(now, verdict.symptom, harmed && !burst && !lead, next);
  if (burst) next.usual_step = std::max(next.usual_step, now.step);
  learn_speeds(now, well, next);
  learn_links(now, well, next);
  learn_tcp(now, well, next);
  next.age = std::min(next.age, kMostLessons) + 1;
  if (!well) return;
  learn_flow(now, verdict.symptom.flow, next.flow);
  learn_crowding(now, next);
  learn_machines(now, next);
  learn_scale(now, next);
  const int lessons = began_late(now) ? 0 : next.lessons;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    Member& member = next.members[id];
    if (!member.is_whole() || !member.is_alive()) continue;
    const WorkerFacts& worker = now.seen.workers[id];
    member.usual_sent =
        now.learn(member.usual_sent,
                  (worker.total(&WorkerSummary::sent) + worker.total(&WorkerSummary::entries)) * kOne, lessons);
    if (member.source || !member.receives || member.outputs.known)
      member.usual_records = now.learn(member.usual_records, times(records_read(worker), kOne * kOne), lessons);
    member.usual_busy = now.learn(member.usual_busy, member.busy, lessons);
    member.usual_outputs = now.learn(member.usual_outputs, worker.total(&WorkerSummary::outputs) * kOne, lessons);
  }
  next.usual_step = std::clamp(now.learn(next.usual_step, 0, kMostLessons), now.step,
                               std::max(2 * kWindowLength, kLongestCycle * now.step));
  next.lessons = std::min(next.lessons, kMostLessons) + 1;
}

}  // namespace holdup::analysis
