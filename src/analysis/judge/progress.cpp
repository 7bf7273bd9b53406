#include "analysis/judge/progress.hpp"

#include "analysis/window/fetches.hpp"

namespace holdup::analysis {

bool has_driver(const Case& now) {
  const JobTotals& totals = now.job().totals;
  return totals.input.count == 1 && now.job().members[totals.input.fullest].receives &&
         (totals.goes_in_batches() || now.seen.spec.is_elastic());
}

bool has_due_outputs(const Member& member) {
  const Rhythm& outputs = member.outputs;
  return outputs.windows > 1 && outputs.is_steady() && (outputs.beats > 1 || member.usual_outputs >= kAlike);
}

void follow_tasks(const Case& now, StallPast& past) {
  const BacklogTotals& input = now.job().totals.input;
  if (!has_driver(now)) {
    past.tasks = 0;
    past.since_task = -1;
    return;
  }
  // A stream's results are due with each batch, however many tasks that has. So are those of work that keeps failing.
  const bool is_stream = now.job().seen.workers[input.fullest].vitals.held_ns.has_value();
  const bool fell = input.least < std::exchange(past.tasks, input.backlog);
  past.since_task = is_stream ? -1 : fell ? 0 : past.since_task < 0 ? -1 : std::min(past.since_task, kMostLessons) + 1;
}

bool finishes_tasks(const Case& now, const StallPast& past) {
  return past.since_task >= 0 && past.tasks > 0 && past.since_task * kWindowLength < now.overdue();
}

std::optional<Ratio> pace_of_a_long_query(const Case& now, const Past& next) {
  if (!finishes_tasks(now, next.stall)) return std::nullopt;
  const Rhythm& outputs = now.job().members[now.job().totals.input.fullest].outputs;
  if (!outputs.is_regular() || outputs.since() < now.overdue(outputs.usual())) return std::nullopt;
  Nanos useful = 0, usual = 0;
  for (const auto& [op, before] : now.before.stages) {
    if (!before.counts_records || before.usual_cost == 0) continue;
    usual += before.usual_busy;
    const auto stage = next.stages.find(op);
    if (stage == next.stages.end() || stage->second.unseen > 0) continue;
    for (const auto& [id, instance] : stage->second.instances)
      useful += scale(instance.busy, before.usual_cost, std::max(instance.cost, before.usual_cost));
  }
  return usual > 0 ? std::optional(std::min(ratio(useful, usual), kOne)) : std::nullopt;
}

std::optional<WorkerId> find_unserved(const Case& now) {
  const BacklogTotals& input = now.totals.input;
  if (!now.seen.spec.is_elastic() || input.count != 1 || input.backlog == 0) return std::nullopt;
  const WorkerFacts& worker = now.seen.workers.at(input.fullest);
  const bool waits = now.seen.running_for(worker) >= kRateSteps * kWindowLength &&
                     !split_op(now.seen.ops.at(worker.last().op)).system.empty();
  return waits && now.totals.busy < kOne + kCollapsed ? std::optional(input.fullest) : std::nullopt;
}

std::set<WorkerId> find_sifting_crews(const Case& now) {
  std::set<WorkerId> reading, others;
  for (const WorkerId id : now.seen.ids()) {
    const Member& member = now.members[id];
    const WorkerFacts& worker = now.seen.workers[id];
    if (!member.is_live()) continue;
    const bool reads = is_reader(member, worker) && member.usual_records > 0;
    // A quiet reader may hold the others' results back.
    const bool is_quiet = reads && member.heard.known && member.heard.since() >= now.overdue(member.heard.usual());
    const bool holds_work = now.seen.running_for(worker) >= now.overdue() || worker.deficit() > kManyRuns ||
                            worker.total(&WorkerSummary::blocked) >= kPatience ||
                            (member.busy >= kFlatOut && member.usual_busy < kFlatOut);

    if (reads) reading.insert(member.crew);
    if (is_quiet || holds_work || has_due_outputs(member) || !member.is_whole()) others.insert(member.crew);
  }
  std::erase_if(reading, [&](WorkerId crew) { return others.contains(crew); });
  return reading;
}

}  // namespace holdup::analysis
