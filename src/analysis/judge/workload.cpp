#include "analysis/judge/workload.hpp"

namespace holdup::analysis {
namespace {

// A job whose typical worker has runs this long does too few in a window to be judged by one.
constexpr Nanos kLongRun = 200 * kMillisecond;
constexpr Nanos kStepUnderSuspicion = 3 * kSecond;
constexpr int kStepsPooled = 2;
constexpr Ratio kMostWindowsPooled = 40 * kOne;
constexpr std::size_t kPooledOps = 4, kHabits = 32;
constexpr int kWorkloadWindows = 16;

// Background work runs again and again without touching a message, on workers that take messages and never wait for
// one. How much of it a worker does tells how much time it has to spare, not how loaded it is.
std::set<std::string> find_fillers(const Case& now) {
  std::vector<int> votes(now.seen.ops.size());
  for (const WorkerFacts& worker : now.seen.workers) {
    const bool waits =
        worker.total(&WorkerSummary::busy) + worker.total(&WorkerSummary::blocked) < times(kWindowLength, percent(98));
    for (const OpUse& use : worker.uses) {
      if (use.busy < kWindowLength / 50 || worker.ever(&WorkerSummary::dropped)) continue;
      const bool loops = 2 * use.looping >= use.busy && use.done_runs > 1;
      if (waits) {
        --votes[use.op];
      } else if (loops && worker.total(&WorkerSummary::received) > 0 && use.busy < worker.total(&WorkerSummary::busy)) {
        ++votes[use.op];
      }
    }
  }
  std::set<std::string> fillers = now.before.fillers;
  for (OpId op = 0; op < votes.size(); ++op) {
    if (votes[op] > 0 && fillers.size() < kHabits) fillers.insert(now.seen.ops[op]);
    if (votes[op] < 0) fillers.erase(now.seen.ops[op]);
  }
  return fillers;
}

// A step is taken to be a typical worker's longest run plus the longest wait of any. A fault stretches the waits, so
// they count for little while one is suspected. Returns 0 for a job whose runs are short.
Nanos estimate_step(const Case& now, const std::set<std::string>& fillers) {
  // What only one worker does, such as restoring its state, is no part of a step.
  const std::vector<int> instances = now.seen.instances();
  std::vector<Nanos> runs;
  Nanos wait = 0;
  for (const WorkerFacts& worker : now.seen.workers) {
    Nanos longest = instances[worker.last().op] > 1 ? now.seen.running_for(worker) : 0;
    Nanos filled = 0;
    for (const OpUse& use : worker.uses) {
      longest = std::max(longest, instances[use.op] > 1 ? use.done_longest : 0);
      filled += fillers.contains(now.seen.ops[use.op]) ? use.busy : 0;
    }
    if (worker.total(&WorkerSummary::busy) - filled < kWindowLength / 100) continue;
    runs.push_back(longest);
    wait = std::max({wait, filled, worker.most(&WorkerSummary::longest_wait)});
  }
  const Nanos before = now.before.step;
  const auto alive =
      std::ranges::count_if(now.members, [](const Member& member) { return member.life != Life::ended; });
  if (3 * std::ssize(runs) <= alive) return before;
  const bool suspicion = std::ranges::any_of(now.before.tracks, [](const Track& track) { return track.windows > 0; });
  const Nanos run = median(runs);
  const Nanos seen =
      std::min(run + std::min(wait, 16 * run), suspicion ? std::max(run, kStepUnderSuspicion) : kMaxAmount);
  const Nanos step = run < kLongRun ? before - before / 8 : std::max(seen, before - before / 128);
  return step < kLongRun ? 0 : step;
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
    // While the job waits for one long run, the others' last runs are all there is to compare it with.
    const bool scant = median(op.runs) < Instance::kParts / 2 && !window.stages.contains(name);
    for (auto* sums : {&op.time, &op.records, &op.runs}) fade(*sums, workers, scant ? kOne : kept);
    if (const auto stage = window.stages.find(name); stage != window.stages.end()) {
      for (const Instance& instance : stage->second.instances) {
        op.time[instance.worker] += instance.time / kMicrosecond;
        op.records[instance.worker] += stage->second.counts_records ? instance.work : 0;
        op.runs[instance.worker] += instance.runs;
      }
    }
    totals.emplace_back(0, name);
    // An operator with one instance has nothing to be compared with.
    for (const std::int64_t time : op.time) totals.back().first += time;
    totals.back().first -= std::ranges::max(op.time);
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

// Where each instance has only a few runs, one more or less says where the window was cut, not who has more to do.
void even_out_runs(Stage& stage) {
  constexpr std::int64_t kFewRuns = 8 * Instance::kParts;
  const std::int64_t typical = stage.typical(&Instance::runs);
  if (typical >= kFewRuns) return;
  for (Instance& instance : stage.instances) {
    if (std::abs(instance.runs - typical) > Instance::kParts || instance.runs == 0) continue;
    instance.time = scale(instance.time, typical, instance.runs);
    instance.work = scale(instance.work, typical, instance.runs);
    instance.runs = typical;
  }
}

// A run that has already taken much longer than its like need not end to be judged.
void add_overdue_runs(const Case& now, Workload& load, Workload& window) {
  std::vector<Nanos> all;
  all.reserve(now.members.size());
  for (const WorkerFacts& worker : now.seen.workers) all.push_back(now.seen.running_for(worker));
  const Nanos at_least = std::max(kWindowLength, times(median(all), percent(150)));
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const WorkerFacts& worker = now.seen.workers[id];
    const Nanos running = now.seen.running_for(worker);
    const auto stage = load.stages.find(now.seen.ops[worker.last().op]);
    if (running < at_least || stage == load.stages.end()) continue;
    const std::int64_t runs = stage->second.typical(&Instance::runs);
    if (running < times(scale(stage->second.typical(&Instance::time), Instance::kParts, runs), percent(150))) continue;
    const bool counted = stage->second.counts_records && worker.last().records > 0;
    const std::int64_t work = counted ? worker.last().records * Instance::kParts
                                      : scale(stage->second.typical(&Instance::work), Instance::kParts, runs);
    window.stages[stage->first].put({id, running, running, work, Instance::kParts, true});
    stage->second.put({id, scale(running, runs, Instance::kParts), 0, scale(work, runs, Instance::kParts), runs});
  }
}

Workload from_pool(const Pool& pool) {
  Workload load{.windows = pool.windows, .pooled = true};
  for (const auto& [name, op] : pool.ops) {
    Stage& stage = load.stages[name];
    stage.counts_records = std::ranges::any_of(op.records, [](std::int64_t records) { return records > 0; });
    for (WorkerId worker = 0; worker < op.time.size(); ++worker) {
      const std::int64_t work = stage.counts_records ? op.records[worker] : op.runs[worker];
      if (work > 0 && op.runs[worker] >= Instance::kParts / 8)
        stage.instances.push_back({worker, op.time[worker] * kMicrosecond, 0, work, op.runs[worker]});
    }
    even_out_runs(stage);
  }
  for (const Ratio share : pool.shares) load.shares.push_back(ratio(share, pool.windows));
  for (const Ratio busy : pool.busy) load.busy.push_back(ratio(busy, pool.windows));
  return load;
}

// As a Contrast would have it, against the median of the others.
Ratio fullest_of(const Stage& stage) {
  std::vector<std::int64_t> works;
  std::ranges::transform(stage.instances, std::back_inserter(works), &Instance::work);
  if (works.size() < 2) return kOne;
  const auto most = std::ranges::max_element(works);
  const std::int64_t work = *most;
  works.erase(most);
  return ratio(work, median(std::move(works)));
}

}  // namespace

const Instance* Stage::find(WorkerId worker) const {
  const auto found = std::ranges::lower_bound(instances, worker, {}, &Instance::worker);
  return found != instances.end() && found->worker == worker ? &*found : nullptr;
}

void Stage::put(const Instance& instance) {
  std::erase_if(instances, [&](const Instance& old) { return old.worker == instance.worker; });
  instances.insert(std::ranges::lower_bound(instances, instance.worker, {}, &Instance::worker), instance);
}

std::int64_t Stage::typical(std::int64_t Instance::*field) const {
  std::vector<std::int64_t> values;
  values.reserve(instances.size());
  for (const Instance& instance : instances) values.push_back(instance.*field);
  return median(values);
}

std::int64_t Stage::total(std::int64_t Instance::*field) const {
  std::int64_t sum = 0;
  for (const Instance& instance : instances) sum = bounded(sum + instance.*field);
  return sum;
}

std::int64_t Stage::typical_cost() const {
  std::vector<std::int64_t> costs;
  costs.reserve(instances.size());
  for (const Instance& instance : instances) costs.push_back(instance.cost());
  return median(costs);
}

Workload measure_window(const Case& now) {
  std::vector<std::int64_t> counting(now.seen.ops.size());  // above 0 if a quarter of the instances count records
  std::vector<Nanos> announced(counting.size());  // above 0 if most of the time is in runs that have a `run` event
  for (const WorkerFacts& worker : now.seen.workers) {
    for (const OpUse& use : worker.uses) {
      counting[use.op] += use.done_records > 0 ? 3 : use.done_runs > 0 ? -1 : 0;
      announced[use.op] += use.done_time - 2 * use.woken_time;
    }
  }
  // A window in which an operator happens to finish no records does not change how it is measured.
  for (OpId op = 0; op < counting.size(); ++op) {
    const auto habit = now.before.habits.find(now.seen.ops[op]);
    if (habit != now.before.habits.end() && habit->second.counts_records) counting[op] = 1;
  }
  Workload load{.fillers = find_fillers(now)};
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    const WorkerFacts& worker = now.seen.workers[id];
    load.shares.push_back(now.of_active(now.members[id].share));
    load.busy.push_back(ratio(worker.total(&WorkerSummary::busy), kWindowLength));
    for (const OpUse& use : worker.uses) {
      const std::int64_t runs = use.done_runs - (announced[use.op] > 0 ? use.woken_runs : 0);
      const std::int64_t work = counting[use.op] > 0 ? use.done_records : runs;
      if (work == 0) continue;
      Stage& stage = load.stages[now.seen.ops[use.op]];
      stage.counts_records = counting[use.op] > 0;
      stage.instances.push_back({id, use.done_time, use.done_longest, bounded(work) * Instance::kParts,
                                 std::max<std::int64_t>(runs, 1) * Instance::kParts});
    }
  }
  return load;
}

Workload pool_window(const Case& now, Workload& window, History& next) {
  next.step = estimate_step(now, window.fillers);
  next.fillers = window.fillers;
  if (next.step == 0) {
    next.pool = {};
    Workload load = window;
    for (auto& [name, stage] : load.stages) even_out_runs(stage);
    return load;
  }
  const Ratio span = std::min(kMostWindowsPooled, std::max(kOne, ratio(kStepsPooled * next.step, kWindowLength)));
  add_to_pool(window, kOne - ratio(kOne, span), next.pool);
  Workload load = from_pool(next.pool);
  load.fillers = window.fillers;
  add_overdue_runs(now, load, window);
  return load;
}

void learn_habits(const Workload& load, History& next) {
  std::vector<std::pair<Nanos, std::string>> totals;
  totals.reserve(load.stages.size());
  for (const auto& [name, stage] : load.stages) totals.emplace_back(stage.total(&Instance::time), name);
  keep_first(totals, kHabits, std::greater());
  for (const auto& [time, name] : totals) {
    const Stage& stage = load.stages.at(name);
    if (stage.instances.empty()) continue;
    Habit& habit = next.habits[name];
    if (stage.counts_records && !habit.counts_records) habit = {.counts_records = true};
    habit.windows = std::min(habit.windows + 1, kWorkloadWindows);
    habit.cost += (stage.typical_cost() - habit.cost) / habit.windows;
    habit.fullest += (fullest_of(stage) - habit.fullest) / habit.windows;
    habit.busy +=
        (ratio(stage.typical(&Instance::time), times(kWindowLength, load.windows)) - habit.busy) / habit.windows;
    habit.work += (scale(stage.total(&Instance::work), kOne, load.windows) - habit.work) / std::min(habit.windows, 2);
    habit.longest_run =
        std::max(stage.typical(&Instance::longest_run), habit.longest_run - habit.longest_run / kWorkloadWindows);
    habit.instances = std::max(static_cast<int>(stage.instances.size()), habit.instances - 1);
  }
  for (auto habit = next.habits.begin(); habit != next.habits.end() && next.habits.size() > kHabits;) {
    const bool current = std::ranges::count(totals, habit->first, &std::pair<Nanos, std::string>::second) > 0;
    habit = current ? std::next(habit) : next.habits.erase(habit);
  }
}

}  // namespace holdup::analysis
