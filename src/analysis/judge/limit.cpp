#include "analysis/judge/limit.hpp"

#include "analysis/judge/cause.hpp"
#include "analysis/judge/overruns.hpp"

namespace holdup::analysis {
namespace {

// Shorter tasks would gain little from being split.
constexpr Nanos kLongTask = 2 * kSecond;

// The stage as a finding, with its share of the path over about a step as its excess.
Finding whole_stage(const Case& now, const std::string& op, const Stage& stage) {
  const bool outside = !split_op(op).system.empty();
  Finding finding{.culprit{.kind = outside ? Trouble::slow_dependency : Trouble::slow_operator, .op = op}, .op = op};
  Nanos most = 0;
  for (const auto& [id, instance] : stage.instances) {
    finding.excess = std::min(kOne, finding.excess + now.of_job(instance.on_path, id));
    if (instance.busy > most) std::tie(most, finding.witness) = std::pair(instance.busy, PieceId(id, kNobody));
  }
  finding.members = std::max(stage.usual_workers, static_cast<int>(stage.instances.size()));
  return finding;
}

// Partitions are numbered from 0 and dealt in order, so the highest so far tells how many tasks a round has had.
std::map<std::string, Round> follow_rounds(const Case& now) {
  std::map<std::string, Round> rounds;
  for (const WorkerFacts& worker : now.seen.workers) {
    for (const TaskUse& task : worker.tasks) {
      if (task.round == kUntold || task.partition == kUntold) continue;
      const std::string& op = now.seen.ops[task.op];
      const auto before = now.before.work.rounds.find(op);
      Round& round =
          rounds.try_emplace(op, before == now.before.work.rounds.end() ? Round() : before->second).first->second;
      if (task.round > round.number) round = {task.round};
      if (task.round == round.number) round.tasks = std::max(round.tasks, std::min(task.partition, kMaxAmount) + 1);
    }
  }
  return rounds;
}

// A round that has only just begun may not have been dealt yet. The window is then about the round before it.
bool has_longest_task(const Case& now, const std::string& op, const Round& round) {
  Nanos own = 0, earlier = 0;
  for (const WorkerFacts& worker : now.seen.workers) {
    for (const TaskUse& task : worker.tasks) {
      if (now.seen.ops[task.op] != op || task.round == kUntold) continue;
      Nanos& longest = task.round == round.number ? own : earlier;
      longest = std::max({longest, task.done_time, task.open_time});
    }
  }
  return own >= earlier;
}

std::optional<Finding> as_narrow(const Case& now, const std::string& op, const Past& next) {
  const auto round = next.work.rounds.find(op);
  const auto stage = next.stages.find(op);
  if (round == next.work.rounds.end() || stage == next.stages.end()) return std::nullopt;
  const std::int64_t tasks = round->second.tasks;
  // Those that have had to do with messages and never with a task deal the tasks, or pass them on.
  const std::int64_t slots = std::ranges::count_if(now.members, [](const Member& member) {
    return member.is_alive() && (member.takes_tasks || !(member.receives || member.heard.known));
  });
  Nanos longest = 0, others = 0;
  for (const WorkerFacts& worker : now.seen.workers) {
    for (const OpUse& use : worker.uses) others += now.seen.ops[use.op] == op ? 0 : use.busy;
    if (now.seen.running_for(worker) > 0 && now.seen.ops[worker.last().op] == op)
      longest = std::max(longest, now.seen.running_for(worker));
  }
  for (const auto& [id, instance] : stage->second.instances) longest = std::max(longest, instance.longest);
  if (tasks > slots / 2 - others / kWindowLength || !has_longest_task(now, op, round->second)) return std::nullopt;
  Finding finding = whole_stage(now, op, stage->second);
  if (finding.witness.first == kNobody) return std::nullopt;
  for (const auto& [id, instance] : stage->second.instances) {
    if (is_taken_for_large(now, id, stage->second)) finding.pieces.emplace_back(id, kNobody);
  }
  finding.evidence = {"tasks", tasks, slots};
  finding.members = static_cast<int>(slots);
  finding.excess = longest < kLongTask ? 0 : times(finding.excess, beyond(slots, tasks));
  finding.slowness = log_of(ratio(slots, tasks));
  const bool was_wider = stage->second.lessons > 0 && stage->second.usual_longest < longest / 2;
  finding.fresh = finding.since_start = was_wider ? finding.excess : 0;
  finding.culprit.by_design = !was_wider;
  return finding;
}

// The measure that has grown most against the stage's past.
Evidence what_changed(const Case& now, const Stage& stage) {
  const Like like(stage);
  std::int64_t load = 0;
  Nanos on_path = 0;
  for (const auto& [id, instance] : stage.instances) {
    load = bounded(load + instance.load);
    on_path += instance.on_path;
  }
  if (stage.lessons == 0 || stage.usual_workers == 0) return {};
  // The path goes through the longest of the runs that go side by side.
  const Ratio uneven = now.keeps_up ? 0 : ratio(on_path, like.busy / stage.usual_workers);
  const Ratio usually_uneven = ratio(times(kWindowLength, stage.usual_share), stage.usual_busy / stage.usual_workers);
  const std::array<Evidence, 3> changes{
      {{.measure = stage.cost_measure(), .value = like.cost.typical, .past = stage.usual_cost},
       {.measure = stage.counts_records ? "records" : "runs",
        .value = load,
        .past = stage.usual_load() * stage.usual_workers},
       {.measure = "uneven_percent", .value = uneven / 100, .past = std::max(kOne, usually_uneven) / 100}}};
  return std::ranges::max(changes, {}, [](const Evidence& change) { return ratio(change.value, change.past); });
}

// A machine, a link or an outside system gains evidence, and may be named next. A restless stage's workers always do.
bool has_a_rival(const Past& next, const std::string& op) {
  return std::ranges::any_of(next.tracks, [&](const Track& track) {
    const Finding& suspect = track.finding();
    const bool takes_turns = suspect.op == op && next.stages.at(op).restless && !suspect.by_signs;
    return suspect.culprit.is_accused() && track.quiet == 0 && !is_standing(suspect) && !takes_turns;
  });
}

}  // namespace

std::optional<Finding> find_narrow_stage(const Case& now, Past& next) {
  next.work.rounds = follow_rounds(now);
  std::optional<Finding> worst;
  for (const auto& [op, round] : next.work.rounds) {
    std::optional<Finding> narrow = as_narrow(now, op, next);
    if (narrow && (!worst || narrow->excess > worst->excess)) worst = std::move(narrow);
  }
  return worst;
}

void name_the_limit(const Case& now, Verdict& verdict) {
  Past& next = verdict.next;
  const std::string last = std::exchange(next.work.limit, "");
  if (verdict.findings.empty() || verdict.findings.front().culprit.kind != Trouble::unexplained || now.has_gaps) return;
  Finding limit;
  // The stage that was named has only to keep half as much.
  const auto weight = [&](const Finding& stage) { return stage.excess * (stage.op == last ? 2 : 1); };
  for (const auto& [op, stage] : next.stages) {
    Finding whole = whole_stage(now, op, stage);
    if (whole.witness.first != kNobody && weight(whole) > weight(limit)) limit = std::move(whole);
  }
  if (weight(limit) < 2 * kOne / 3 || now.fillers.contains(limit.op) || now.is_input(limit.witness.first, limit.op))
    return;
  // A stage with time to spare may delay results, but does not make them fewer.
  const bool has_fewer_results =
      times(verdict.symptom.throughput.value_or(kOne), kGross) <= kOne || verdict.symptom.of_outputs == 0;
  if (has_fewer_results && times(weight(limit), of_window(now.active)) < kAlike) return;
  if (const std::optional<Finding> narrow = as_narrow(now, limit.op, next)) {
    limit = *narrow;
    limit.culprit.by_design = false;
  } else {
    limit.evidence = what_changed(now, next.stages.at(limit.op));
  }
  Finding& harm = verdict.findings.front();
  const bool goes_on = limit.op == last;
  const Evidence& change = limit.evidence;
  if (change.measure != "tasks" && ratio(change.value, change.past) < (goes_on ? kOne : kNotable)) return;
  // A harm that has evidence of its own, or that a machine's fault has left behind, is a backlog.
  const bool is_backlog = !harm.evidence.measure.empty() || next.incident.finding.culprit.is_accused();
  if (!goes_on && (is_backlog || has_a_rival(next, limit.op))) return;
  std::tie(limit.excess, limit.fresh, limit.since_start, limit.cost, limit.confirmed) =
      std::tie(harm.excess, harm.fresh, harm.since_start, harm.cost, harm.confirmed);
  limit.may_pass = true;
  find_cause(now, limit);
  next.work.limit = limit.op;
  if (verdict.second && verdict.second->culprit.op == limit.op) verdict.second.reset();
  harm = std::move(limit);
}

}  // namespace holdup::analysis
