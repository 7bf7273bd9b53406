#include "analysis/judge/overruns.hpp"

#include <ranges>

#include "analysis/judge/cause.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kTasksKept = 16;

Nanos length_of(const TaskUse& task) { return std::max(scale(task.done_time, 1, task.done_runs), task.open_time); }

std::span<const TaskUse> tasks_of(const WorkerFacts& worker, OpId op) {
  return std::ranges::equal_range(worker.tasks, op, {}, &TaskUse::op);
}

const OpUse* use_of(const WorkerFacts& worker, OpId op) {
  const auto use = std::ranges::lower_bound(worker.uses, op, {}, &OpUse::op);
  return use == worker.uses.end() || use->op != op ? nullptr : &*use;
}

std::int64_t runs_of(const OpUse& use) {
  return use.done_runs > use.woken_runs ? use.done_runs - use.woken_runs : use.done_runs;
}

// How long most partitions' tasks take, or 0 if too few are known. Where tasks are long, a window sees only some.
Nanos follow_partitions(const Case& now, OpId op, std::vector<LatestTask>& latest) {
  std::map<std::int64_t, LatestTask> done, open;  // the shortest of each partition, and those that go on
  std::int64_t round = kUntold;
  for (const WorkerFacts& worker : now.seen.workers) {
    for (const TaskUse& task : tasks_of(worker, op)) {
      round = std::max(round, task.round);
      if (task.open_time > 0) open[task.partition] = {task.partition, task.round, task.open_time};
      if (task.done_runs == 0) continue;
      const LatestTask ended{task.partition, task.round, task.done_time / task.done_runs};
      LatestTask& shortest = done.try_emplace(task.partition, ended).first->second;
      shortest = {task.partition, std::max(shortest.round, task.round), std::min(shortest.length, ended.length)};
    }
  }
  std::erase_if(latest, [&](const LatestTask& task) {
    return std::ssize(done) >= kManyRuns || done.contains(task.partition) || task.round < round - 1;
  });
  std::ranges::copy(std::views::values(done), std::back_inserter(latest));
  std::vector<Nanos> lengths;
  for (LatestTask& task : latest) {
    if (const auto again = open.find(task.partition); again != open.end() && again->second.length > task.length)
      task = again->second;
    lengths.push_back(task.length);
  }
  if (latest.size() > kTasksKept) latest.erase(latest.begin(), latest.end() - kTasksKept);
  return lengths.size() < 2 ? 0 : quantile(lengths, std::ssize(lengths) < kManyRuns ? 0 : percent(25));
}

// The typical run rises slowly, as every worker may have had the large task in one window. But an overrun
// that most partitions have is none.
void follow_typical(const Case& now, OpId op, const Like& like, Typical& typical) {
  std::vector<Nanos> longest, tasks;
  for (const WorkerFacts& worker : now.seen.workers) {
    const OpUse* use = use_of(worker, op);
    // A receive that wakes a worker begins a short run just before the task.
    if (use != nullptr && use->done_runs > 0 && (use->done_runs > use->woken_runs || 2 * use->done_time > use->busy))
      longest.push_back(use->done_longest);
    for (const TaskUse& task : tasks_of(worker, op)) {
      if (task.done_runs > 0) tasks.push_back(task.done_time / task.done_runs);
    }
  }
  if (like.cost.values.size() > 1 || typical.cost == 0) typical.cost = like.cost.typical;
  if (!longest.empty()) {
    Nanos run = quantile(std::move(longest), percent(25));
    if (std::ssize(tasks) >= kManyRuns) run = std::min(run, quantile(std::move(tasks), percent(75)));
    typical.run = typical.run == 0 ? run : std::clamp(run, typical.run / 2, times(typical.run, kNotable));
  }
  if (const Nanos most = follow_partitions(now, op, typical.tasks); most >= times(typical.run, kOverdue))
    typical.run = most;
}

class OverrunMeter {
 public:
  OverrunMeter(const Case& now, OpId op, const Stage& stage, const Like& like, const Typical& typical)
      : now_(now), op_(op), stage_(stage), like_(like), typical_(typical.run), cost_(typical.cost) {
    std::vector<std::int64_t> records;
    for (const auto& [id, instance] : stage.instances) {
      const OpUse* use = use_of(now.seen.workers[id], op);
      records.push_back(use == nullptr ? 0 : use->done_records);
    }
    least_records_ = quantile(std::move(records), percent(25));
  }

  Lateness measure(const OpUse& use) const {
    const WorkerFacts& worker = now_.seen.workers[use.worker];
    const Nanos running = worker.last().op == op_ ? now_.seen.running_for(worker) - worker.last().clock_uncertainty : 0;
    const Lateness done = of_done_runs(use), open = of_open_run(use.worker, running);
    Lateness late = open.lost > done.lost ? open : done;
    late.worker = use.worker;
    late.beyond = std::max(late.beyond, late.lost);
    late.ended = use.done_runs > 0;
    late.in_window = std::min(late.lost, use.busy);
    const Nanos spent = late.open || late.why == Overrun::larger ? late.run : use.done_time;
    late.slowness = log_of(ratio(spent, std::max(spent - late.lost, spent / kMemory + 1)));
    if (late.why == Overrun::dearer && is_short_of_machine(now_, use.worker, late.in_window))
      late.why = Overrun::in_machine;
    // In a run that goes on, a walk cannot know yet who will be last.
    const auto charge = now_.path.charges.find({Activity::run, use.worker, op_});
    const Nanos on_path = charge == now_.path.charges.end() ? 0 : charge->second.time;
    late.on_path = late.open ? late.in_window : std::min(late.in_window, on_path);
    find_partition(tasks_of(worker, op_), late);
    return late;
  }

 private:
  Nanos time_for(std::int64_t units) const { return scale(units, cost_, 1000); }
  Nanos overrun(Nanos run) const {
    return has_tasks_ && run > std::max(times(typical_, kOverdue), kLongPause) ? run - typical_ : 0;
  }

  // A stream's batch may be large only because it queued up behind the one before. A large task adds to its worker's
  // records, and the other workers run out of work meanwhile. Where rounds are short, not every window shows that.
  bool is_task(WorkerId id, Nanos over, std::int64_t records) const {
    return !tasks_of(now_.seen.workers[id], op_).empty() ||
           now_.accuses(Culprit{.kind = Trouble::skew, .op = now_.seen.ops[op_]}) ||
           (2 * time_for(records - least_records_) >= over && (!has_input_ || over > like_.median_busy));
  }

  // A long run is large if its records account for at least half of its length, in logarithms. So one that also spills
  // to disk is large too.
  bool is_large(Nanos run, Nanos spent, std::int64_t records) const {
    std::int64_t cost = stage_.lessons > 0 ? std::min(cost_, times(stage_.usual_cost, kGross)) : cost_;
    // While a stage warms up, its typical run may have shrunk before its typical cost has.
    cost = std::min(cost, scale(times(typical_, kMarked), 1'000'000, like_.size.typical));
    const Nanos counted = run - std::max<Nanos>(0, spent - scale(records, cost, 1000));
    return stage_.counts_records && overrun(run) > 0 && counted > 0 && ratio(counted, typical_) >= ratio(run, counted);
  }

  Lateness of_done_runs(const OpUse& use) const {
    const Nanos expected = time_for(stage_.counts_records ? use.done_records : runs_of(use));
    if (expected == 0) return {};
    const Nanos run = use.done_longest, over = overrun(run);
    Nanos dearer = std::max(use.done_time - expected, stage_.counts_records ? 0 : over);
    if (is_task(use.worker, over, use.done_records) && is_large(run, use.done_time, use.done_records))
      return {.why = Overrun::larger, .lost = over, .run = run};
    const Nanos beyond = dearer;
    if (over == 0 && use.done_time <= scale(expected, like_.cost.limit, like_.cost.typical)) dearer = 0;
    const std::int64_t load = stage_.instances.at(use.worker).load;
    const Nanos more = load > like_.load.limit ? time_for(load - like_.load.typical) / 1000 : 0;
    return {.why = more > dearer ? Overrun::more_runs : Overrun::dearer,
            .lost = std::max(more, dearer),
            .beyond = beyond,
            .run = run};
  }

  Lateness of_open_run(WorkerId id, Nanos running) const {
    if (running < kWindowLength / 2) return {};  // it will soon end, and then its records are known
    const std::int64_t records = now_.seen.workers[id].last().records;
    // With no sign that it works, it may only be waiting for what a silent worker holds.
    const bool is_guessed = is_taken_for_large(now_, id, stage_);
    if (is_guessed && !now_.seen.workers[id].vitals.cpu_ns && now_.totals.lacking > 0) return {};
    const bool large = is_guessed || (is_task(id, overrun(running), kMaxAmount) && is_large(running, running, records));
    return {.why = large ? Overrun::larger : Overrun::dearer, .lost = overrun(running), .run = running, .open = true};
  }

  // A partition may have had several rounds in the window.
  void find_partition(std::span<const TaskUse> tasks, Lateness& late) const {
    std::map<std::int64_t, Nanos> overruns;
    Nanos all = 0;
    for (const TaskUse& task : tasks) {
      const Nanos length = length_of(task);
      late.singled_out |= task.done_runs > 0 && length < times(typical_, kGross);
      if (length < times(typical_, kGross)) continue;
      overruns[task.partition] += length - typical_;
      all += length - typical_;
    }
    const auto worst = std::ranges::max_element(overruns, {}, [](const auto& entry) { return entry.second; });
    if (worst != overruns.end() && overrun(late.run) > 0 && 3 * worst->second > 2 * all) late.partition = worst->first;
  }

  const Case& now_;
  const OpId op_;
  const Stage& stage_;
  const Like& like_;
  const Nanos typical_;
  const std::int64_t cost_;
  // Tasks are of about one size, while a stream cuts its work into runs of any length.
  const bool has_tasks_ = typical_ >= kMillisecond && typical_ <= kManyRuns * like_.typical_run();
  const bool has_input_ = std::ranges::any_of(now_.members, &Member::source);
  std::int64_t least_records_ = 0;  // that all but a quarter of the workers had
};

}  // namespace

Overruns measure_overruns(const Case& now, const std::string& name, const Stage& stage, const Like& like,
                          Typical& typical) {
  const auto found = std::ranges::lower_bound(now.seen.ops, name);
  if (found == now.seen.ops.end() || *found != name || like.cost.values.empty()) return {};
  const auto op = static_cast<OpId>(found - now.seen.ops.begin());
  follow_typical(now, op, like, typical);
  const OverrunMeter meter(now, op, stage, like, typical);
  Overruns overruns;
  for (const auto& [id, instance] : stage.instances) {
    const WorkerFacts& worker = now.seen.workers[id];
    const OpUse* use = use_of(worker, op);
    if (use == nullptr || !now.members[id].is_whole()) continue;
    overruns.workers.push_back(meter.measure(*use));
    const std::span<const TaskUse> tasks = tasks_of(worker, op);
    overruns.dealt |= !tasks.empty() && tasks.front().partition != tasks.back().partition;
  }
  std::ranges::stable_sort(overruns.workers, std::greater(), &Lateness::lost);
  return overruns;
}

bool is_taken_for_large(const Case& now, WorkerId id, const Stage& stage) {
  const WorkerFacts& worker = now.seen.workers[id];
  const Nanos running = std::min(now.seen.running_for(worker), kWindowLength);
  if (running == 0 || !stage.counts_records || worker.last().records > 0 || is_short_of_machine(now, id, running))
    return false;
  // A worker that has joined the others may only be cold.
  const std::map<WorkerId, int>& newcomers = now.before.work.newcomers;
  if (newcomers.contains(id) && 2 * newcomers.size() <= stage.instances.size()) return false;
  const auto visits = now.before.work.visits.find(now.seen.ops.at(worker.last().op));
  const bool differ = visits != now.before.work.visits.end() &&
                      (visits->second.dealt || std::ranges::any_of(visits->second.list, [&](const Visit& visit) {
                         return visit.why == Overrun::larger && visit.turns > 0 &&
                                times(visit.run, kOverdue) >= now.seen.running_for(worker);
                       }));
  // A short run that does not end is no task, but one record that is never done with.
  const bool is_task =
      differ || !worker.tasks.empty() || std::ranges::any_of(stage.instances, [&](const auto& other) {
        return other.first != id && scale(other.second.size, other.second.cost, 1'000'000) >= kSliceLength;
      });
  return is_task && (worker.vitals.cpu_ns ? !is_newly_blocked(worker, stage) : differ);
}

}  // namespace holdup::analysis
