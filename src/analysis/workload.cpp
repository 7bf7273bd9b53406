#include "analysis/workload.hpp"

namespace holdup::analysis {
namespace {

// A job whose typical worker has runs this long does too few in a window to be judged by one.
constexpr Nanos kLongRun = 100 * kMillisecond;
constexpr int kStepsPooled = 3;
constexpr Ratio kMostWindowsPooled = 40 * kOne;
constexpr std::size_t kPooledOps = 4, kHabits = 32;
constexpr int kHabitWindows = 16;

Nanos running_for(const Case& now, const WorkerFacts& worker) {
  return worker.last().activity == segment::Activity::run ? now.seen.end() - worker.last().since : 0;
}

// The longest run and wait of a typical worker, or 0 if its runs are short.
Nanos step_seen(const Case& now) {
  std::vector<Nanos> runs, waits;
  for (const WorkerFacts& worker : now.seen.workers) {
    if (!worker.last().born) continue;
    Nanos longest = running_for(now, worker);
    for (const OpUse& use : worker.uses) longest = std::max(longest, use.done_longest);
    runs.push_back(longest);
    waits.push_back(worker.most(&WorkerSummary::longest_wait));
  }
  const Nanos run = median(runs);
  return run < kLongRun ? 0 : run + quantile(waits, percent(75));
}

void fade(std::vector<std::int64_t>& sums, std::size_t workers, Ratio kept) {
  sums.resize(workers);
  for (std::int64_t& sum : sums) sum = times(sum, kept);
}

void add_to_pool(const Workload& window, Ratio kept, Pool& pool) {
  const std::size_t workers = window.shares.size();
  for (const auto& [name, stage] : window.stages) pool.ops.try_emplace(name);
  std::vector<std::pair<Nanos, std::string>> totals;
  for (auto& [name, op] : pool.ops) {
    for (auto* sums : {&op.time, &op.records, &op.runs}) fade(*sums, workers, kept);
    if (const auto stage = window.stages.find(name); stage != window.stages.end()) {
      for (const Instance& instance : stage->second.instances) {
        op.time[instance.worker] += instance.time / kMicrosecond;
        op.records[instance.worker] += stage->second.counts_records ? instance.work : 0;
        op.runs[instance.worker] += instance.runs;
      }
    }
    totals.emplace_back(0, name);
    for (const std::int64_t time : op.time) totals.back().first += time;
  }
  std::ranges::sort(totals, std::greater());
  for (std::size_t i = kPooledOps; i < totals.size(); ++i) pool.ops.erase(totals[i].second);
  fade(pool.shares, workers, kept);
  fade(pool.busy, workers, kept);
  for (WorkerId worker = 0; worker < workers; ++worker) {
    pool.shares[worker] += window.shares[worker];
    pool.busy[worker] += window.busy[worker];
  }
  pool.windows = times(pool.windows, kept) + kOne;
}

Workload from_pool(const Pool& pool) {
  Workload load{.windows = pool.windows};
  for (const auto& [name, op] : pool.ops) {
    Stage& stage = load.stages[name];
    stage.counts_records = std::ranges::any_of(op.records, [](std::int64_t records) { return records > 0; });
    for (WorkerId worker = 0; worker < op.time.size(); ++worker) {
      const std::int64_t work = stage.counts_records ? op.records[worker] : op.runs[worker];
      if (work >= Instance::kParts / 4)
        stage.instances.push_back({worker, op.time[worker] * kMicrosecond, 0, work, op.runs[worker]});
    }
  }
  for (const Ratio share : pool.shares) load.shares.push_back(ratio(share, pool.windows));
  for (const Ratio busy : pool.busy) load.busy.push_back(ratio(busy, pool.windows));
  return load;
}

}  // namespace

const Instance* Stage::find(WorkerId worker) const {
  const auto found = std::ranges::lower_bound(instances, worker, {}, &Instance::worker);
  return found != instances.end() && found->worker == worker ? &*found : nullptr;
}

std::int64_t Stage::typical_cost() const {
  std::vector<std::int64_t> costs;
  for (const Instance& instance : instances) costs.push_back(instance.cost());
  return median(costs);
}

Workload measure_window(const Case& now) {
  std::vector<std::int64_t> counting(now.seen.ops.size());  // instances that count records, less those that do not
  for (const WorkerFacts& worker : now.seen.workers) {
    for (const OpUse& use : worker.uses) counting[use.op] += use.done_records > 0 ? 3 : use.done_runs > 0 ? -1 : 0;
  }
  Workload load;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const WorkerFacts& worker = now.seen.workers[id];
    load.shares.push_back(now.of_active(now.members[id].share));
    load.busy.push_back(ratio(worker.total(&WorkerSummary::busy), kWindowLength));
    for (const OpUse& use : worker.uses) {
      const std::int64_t work = counting[use.op] > 0 ? use.done_records : use.done_runs;
      if (work == 0) continue;
      Stage& stage = load.stages[now.seen.ops[use.op]];
      stage.counts_records = counting[use.op] > 0;
      stage.instances.push_back(
          {id, use.done_time, use.done_longest, work * Instance::kParts, use.done_runs * Instance::kParts});
    }
  }
  return load;
}

Workload pool_window(const Case& now, const Workload& window, History& next) {
  next.step = std::max(step_seen(now), next.step - next.step / 64 - kLongRun / 4);
  if (next.step < kLongRun) {
    next.step = 0;
    next.pool = {};
    return window;
  }
  const Ratio span = std::min(kMostWindowsPooled, kOne + ratio(kStepsPooled * next.step, kWindowLength));
  add_to_pool(window, kOne - ratio(kOne, span), next.pool);
  return from_pool(next.pool);
}

void learn_habits(const Workload& window, History& next) {
  std::vector<std::pair<Nanos, std::string>> totals;
  for (const auto& [name, stage] : window.stages) {
    totals.emplace_back(0, name);
    for (const Instance& instance : stage.instances) totals.back().first += instance.time;
  }
  keep_first(totals, kHabits, std::greater());
  for (const auto& [time, name] : totals) {
    const Stage& stage = window.stages.at(name);
    std::vector<Nanos> longest;
    for (const Instance& instance : stage.instances) longest.push_back(instance.longest_run);
    Habit& habit = next.habits[name];
    habit.windows = std::min(habit.windows + 1, kHabitWindows);
    habit.cost += (stage.typical_cost() - habit.cost) / habit.windows;
    habit.longest_run = std::max(median(longest), habit.longest_run - habit.longest_run / kHabitWindows);
    habit.instances = std::max(static_cast<int>(stage.instances.size()), habit.instances - 1);
  }
  for (auto habit = next.habits.begin(); habit != next.habits.end() && next.habits.size() > kHabits;) {
    const bool current = std::ranges::count(totals, habit->first, &std::pair<Nanos, std::string>::second) > 0;
    habit = current ? std::next(habit) : next.habits.erase(habit);
  }
}

}  // namespace holdup::analysis
