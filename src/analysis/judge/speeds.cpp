#include "analysis/judge/speeds.hpp"

#include <functional>

#include "analysis/judge/cause.hpp"
#include "analysis/judge/crowd.hpp"
#include "analysis/judge/measures/series.hpp"
#include "analysis/judge/overruns.hpp"
#include "analysis/judge/visits.hpp"
#include "base/limits.hpp"

namespace holdup::analysis {
namespace {

// Bounds on the past. In long steps every instance is needed, as a window sees only some of them.
constexpr std::size_t kStagesKept = 64, kInstancesKept = 256, kInstancesKeptInLongSteps = 4096;
constexpr Ratio kMostBias = 1000 * kOne;
constexpr int kStageForgotten = 3600;  // windows

std::vector<std::int64_t> each(const Stage& stage, auto measure) {
  std::vector<std::int64_t> values;
  values.reserve(stage.instances.size());
  for (const auto& [worker, instance] : stage.instances) {
    if (instance.cost > 0) values.push_back(std::invoke(measure, instance));
  }
  return values;
}

std::vector<std::int64_t> each_present(const Stage& stage, auto measure) {
  std::vector<std::int64_t> values;
  for (const auto& [worker, instance] : stage.instances) {
    if (instance.cost > 0 && !instance.gone) values.push_back(std::invoke(measure, instance));
  }
  return values;
}

std::int64_t levelled_cost(const Instance& instance) {
  return instance.dearer.first >= kGross ? ratio(instance.cost, instance.dearer.first) : instance.cost;
}

// Most instances may have small runs, and the typical cost be that of the few that still have full ones.
std::int64_t size_of_the_quick(const Stage& stage, std::int64_t typical_cost) {
  std::vector<std::int64_t> sizes;
  for (const auto& [worker, instance] : stage.instances) {
    if (instance.cost > 0 && instance.cost <= typical_cost) sizes.push_back(instance.size);
  }
  return low_median(std::move(sizes));
}

// A receive that wakes a worker begins a run too, which is no unit of work where `run` events name the real ones.
void time_runs(const OpUse& use, bool counted, bool named, Instance& instance) {
  const std::int64_t runs = named ? use.done_runs - use.woken_runs : use.done_runs;
  const std::int64_t units = counted ? use.done_records : runs;
  if (units <= 0 || use.done_time <= 0) return;
  instance.cost = std::max<std::int64_t>(1, scale(use.done_time, 1000, units));
  instance.size = scale(units, 1000, std::max<std::int64_t>(runs, 1));
  instance.longest = use.done_longest;
  // Short runs beside a long one add little to what that shows.
  instance.slow_runs = static_cast<int>(std::min<std::int64_t>(
      instance.slow_runs + scale(use.done_time + use.done_longest / 3, 1, use.done_longest), kTrustAfter));
  instance.age = 0;
}

// A stage that is rare has no usual. A worker that is known to be slow is then set beside those that have finished.
Instance usual_run(const Case& now, WorkerId id, const Stage& stage) {
  if (stage.usual_cost > 0 || !now.accuses(PieceId(id, kNobody)))
    return {stage.usual_cost, stage.usual_size, stage.usual_longest};
  const Like like(stage);
  return like.cost.values.empty() ? Instance() : Instance{like.cost.typical, like.size.typical, like.longest.typical};
}

void time_open_run(const Case& now, WorkerId id, const OpUse& use, Stage& stage) {
  const WorkerFacts& worker = now.seen.workers[id];
  const Nanos running = now.seen.running_for(worker) - worker.last().clock_uncertainty;
  Instance& instance = stage.instances.at(id);
  const bool timed = instance.cost > 0;
  const Instance usual = timed ? instance : usual_run(now, id, stage);
  const auto [cost, longest] = std::pair(usual.cost, usual.longest);
  if (cost == 0 || running <= times(longest, instance.age > 0 ? kOne : kNotable)) return;
  const std::int64_t size = stage.counts_records && worker.last().records > 0 ? worker.last().records * 1000
                            : is_taken_for_large(now, id, stage)              ? scale(running, 1'000'000, cost)
                            : timed || stage.counts_records                   ? usual.size
                                                                              : 1000;
  if (size == 0) return;
  instance.cost =
      std::max(cost, scale(use.done_time + running, 1'000'000, scale(use.done_time, 1'000'000, cost) + size));
  if (use.done_time == 0) instance.size = size;
  instance.longest = running;
  instance.age = 0;
}

// The runs that a worker did record are as long as ever, whatever it dropped between them.
bool is_timed(const Case& now, WorkerId id) {
  const Member& member = now.members.at(id);
  return member.is_whole() || (member.absence == Member::Absence::dropped && member.busy >= kAlike &&
                               now.seen.workers[id].longest_run() > 0);
}

bool is_measured(const Case& now, WorkerId id) { return is_timed(now, id) && !now.members[id].bystander; }

void add_new_instances(const Case& now, std::span<Stage* const> stage_of) {
  std::vector<std::vector<WorkerId>> runners(stage_of.size());
  for (const WorkerId id : now.seen.ids()) {
    if (!is_measured(now, id)) continue;
    for (const OpUse& use : now.seen.workers[id].uses) runners[use.op].push_back(id);
  }
  for (OpId op = 0; op < stage_of.size(); ++op) {
    if (stage_of[op] != nullptr) add_all(stage_of[op]->instances, runners[op], std::identity(), [](auto&&...) {});
  }
}

// Its runs are no tasks and no steps, but whatever input had come, and most of its instances always have more of that.
bool is_in_a_stream(const Case& now, const Stage& stage) {
  return 2 * std::ranges::count_if(stage.instances,
                                   [&](const auto& entry) {
                                     const Member& member = now.members[entry.first];
                                     return member.receives && !member.entries.known &&
                                            now.seen.workers[entry.first].tasks.empty() &&
                                            (stage.restless || member.busy >= percent(97));
                                   }) >
         std::ssize(stage.instances);
}

// The median leaves out a few instances that have a fault, and a change that all share. The cap leaves out the one
// window in which half of them get a fault. A large job's past keeps only its oddest instances, which are those of a
// crowd if it has one. What their hosts take says nothing of the stage.
void note_unrest(const Case& now, const Stage& before, Stage& stage) {
  std::vector<Ratio> moves;
  for (const auto& [id, instance] : stage.instances) {
    const auto old = before.instances.find(id);
    if (instance.age == 0 && instance.cost > 0 && old != before.instances.end() && old->second.cost > 0 &&
        !is_in_the_crowd(now, id))
      moves.push_back(log_of(ratio(instance.cost, old->second.cost)));
  }
  if (moves.size() < kManyRuns || (now.span > 1 && !is_in_a_stream(now, stage))) return;
  const Ratio shared = median(moves);
  for (Ratio& move : moves) move = std::abs(move - shared);
  stage.unrest += (std::min(median(std::move(moves)), log_of(kOverdue)) - stage.unrest) / kLearning;
}

// A few runs differ by chance, and runs without records by their size.
void take_means(const Case& now, Stage& stage) {
  const bool streams = is_in_a_stream(now, stage);
  const Ratio unrest = stage.counts_records && (now.span == 1 || streams) ? stage.unrest : 0;
  // One instance that is overrun makes a job fall behind, and leaves the others their time to spare.
  const auto is_flat_out = [&] {
    const Like like(stage);
    return (streams || like.runs >= kManyRuns * kRateSteps) &&
           (usual_of(now, "ended") < kOne || of_window(like.median_busy) >= kAlike);
  };
  stage.restless = unrest >= log_of(kNotable) && (stage.restless || (!now.keeps_up && is_flat_out()));
  const Incident& incident = now.before.incident;
  const bool froze = incident.goes_on() && incident.finding.culprit.kind == Trouble::silent_worker;
  for (auto& [id, instance] : stage.instances) {
    std::optional<Mean>& mean = instance.mean;
    // The run in which a machine was frozen says nothing of its speed afterwards.
    if (unrest < log_of(kNotable) / kManyRuns ||
        (froze && now.share_a_machine({id, kNobody}, {incident.finding.culprit.worker, kNobody}))) {
      mean.reset();
    } else if (mean || instance.load > 0) {
      const auto [busy, load, before, lags] = mean.value_or(Mean());
      const int windows = std::min(before + 1, kLearning);
      // A mean weighs each window by its records, so the quick ones before a fault would long outweigh the slow ones.
      const int memory = lags >= kRateSteps ? std::min(windows, kLeastPast) : windows;
      mean = {busy + (instance.busy - busy) / memory, load + (instance.load - load) / memory, windows, lags};
    }
  }
  if (!stage.restless) return;
  const std::int64_t twofold = times(std::max(Means(now, stage).cost.typical, Like(stage).cost.typical), kOverdue);
  for (auto& [id, instance] : stage.instances) {
    const bool lags = instance.cost >= twofold && of_window(instance.busy) >= kAlike;
    // One run that stalls is not many slow ones.
    if (instance.mean && (!lags || now.seen.workers[id].longest_run() > 0))
      instance.mean->lags = lags ? std::min(instance.mean->lags, kLearning) + 1 : 0;
  }
}

std::vector<std::int64_t> each_mean(const Stage& stage, auto measure) {
  std::vector<std::int64_t> values;
  for (const auto& [worker, instance] : stage.instances) {
    if (instance.mean) values.push_back(std::invoke(measure, *instance.mean));
  }
  return values;
}

Ratio oddness(const Instance& instance) {
  return std::abs(log_of(instance.dearer.usual)) + std::abs(log_of(instance.fuller.usual)) + instance.debt +
         of_window(instance.on_path);
}

void keep_oddest(std::size_t count, std::map<std::string, Stage>& stages) {
  std::vector<std::tuple<Ratio, std::size_t, WorkerId>> ranked;
  std::vector<Stage*> numbered;
  for (auto& [op, stage] : stages) {
    for (const auto& [id, instance] : stage.instances) ranked.emplace_back(oddness(instance), numbered.size(), id);
    numbered.push_back(&stage);
  }
  if (ranked.size() <= count) return;
  keep_first(ranked, count, std::greater());
  std::ranges::sort(ranked, {}, [](const auto& entry) { return std::get<WorkerId>(entry); });
  std::vector<FlatMap<WorkerId, Instance>> kept(numbered.size());
  for (const auto& [odd, stage, id] : ranked) kept[stage].emplace(id, numbered[stage]->instances.at(id));
  for (std::size_t stage = 0; stage < kept.size(); ++stage) numbered[stage]->instances = std::move(kept[stage]);
}

// An instance that has been as good as its like has not always been worse. One that its like have left behind has.
void learn_bias(const Case& now, std::int64_t value, const Norm& norm, std::int64_t usual, int lessons, Bias& bias) {
  bias.usual = now.learn(bias.usual, std::min(ratio(value, norm.typical), kMostBias), lessons);
  const bool left_behind = times(norm.typical, kNotable) < usual && value <= times(times(usual, bias.first), kNotable);
  bias.first =
      lessons <= kLeastPast * now.span || left_behind ? bias.usual : std::min(bias.first, std::max(bias.usual, kOne));
}

// A run that never ends must not become the usual. Nor must a rare task, or all would have that long to hang.
Nanos longest_finished(const Case& now, const Stage& stage, std::span<const Visit> visits) {
  Nanos longest = 0;
  for (const auto& [id, instance] : stage.instances) {
    if (std::ranges::any_of(visits,
                            [&](const Visit& visit) { return visit.worker == id && visit.rare && !visit.passed; }))
      continue;
    if (instance.cost > 0 && now.seen.running_for(now.seen.workers[id]) < std::max(instance.longest, kWindowLength))
      longest = std::max(longest, instance.longest);
  }
  return longest;
}

// A stage's first lessons stay for good, so they are not taken from an instance that has hardly worked.
bool rests_on_a_trifle(const Stage& stage, const Like& like) {
  return stage.lessons <= kLeastPast && like.runs <= 1 && like.median_busy > 0 &&
         like.median_busy < times(like.busy, percent(1)) / std::ssize(like.cost.values);
}

// Keeps the stages that usually take most time.
void keep_largest_stages(bool well, Past& next) {
  std::erase_if(next.stages, [](const auto& stage) { return stage.second.unseen > kStageForgotten; });
  std::vector<std::tuple<Nanos, int, std::string>> ranked;
  ranked.reserve(next.stages.size());
  for (const auto& [op, stage] : next.stages)
    ranked.emplace_back(stage.usual_busy / (1 + stage.unseen / kMemory), stage.lessons, op);
  std::ranges::sort(ranked, std::greater());
  if (well)
    next.unlisted_busy = ranked.size() > kStagesKept ? std::get<0>(ranked[kStagesKept])
                                                     : next.unlisted_busy - next.unlisted_busy / kMemory;
  for (std::size_t rank = kStagesKept; rank < ranked.size(); ++rank) next.stages.erase(std::get<2>(ranked[rank]));
}

}  // namespace

// More than half may be slow together, so a usual value that a quarter still reach is taken before the median.
Norm::Norm(std::vector<std::int64_t> all, std::int64_t runs, Ratio usual_scatter, std::int64_t usual,
           std::vector<std::int64_t> levelled)
    : values(std::move(all)), typical(std::max<std::int64_t>(1, low_median(values))) {
  const std::int64_t middle = typical;
  if (usual > 0 && typical > times(usual, kNotable))
    typical = std::clamp(usual, std::min(typical, quantile(std::move(levelled), percent(20))), typical);
  std::vector<Ratio> deviations;
  deviations.reserve(values.size());
  for (const std::int64_t value : values) {
    deviations.push_back(ratio(std::max(value, typical), std::max<std::int64_t>(1, std::min(value, typical))) - kOne);
  }
  // If most have become slow, their distance from the rest is no chance.
  scatter = middle > times(typical, kGross) ? usual_scatter : low_median(std::move(deviations));
  limit = times(typical, std::max(kNotable, kOne + times(std::max(scatter, usual_scatter), kScatter)));
  // Over many runs, instances differ for a reason and not by chance.
  if (runs >= kManyRuns) limit = std::min(limit, times(typical, kMarked));
}

const std::vector<std::int64_t>& Norm::sorted() const {
  if (sorted_.empty()) std::ranges::sort(sorted_ = values);
  return sorted_;
}

Like::Like(const Stage& stage)
    : runs(low_median(each_present(
          stage, [](const Instance& instance) { return instance.load / std::max<std::int64_t>(instance.size, 1); }))),
      cost(each(stage, &Instance::cost), runs, stage.cost_scatter, stage.usual_cost, each(stage, levelled_cost)),
      size(each(stage, &Instance::size)),
      longest(each(stage, &Instance::longest)),
      load(each_present(stage, &Instance::load), runs, stage.load_scatter),
      quick_size(size_of_the_quick(stage, cost.typical)),
      median_busy(low_median(each_present(stage, &Instance::busy))) {
  for (const auto& [worker, instance] : stage.instances) busy += instance.busy;
  // Instances that keep changing places differ by chance, however many their runs.
  cost.limit = std::max(cost.limit, times(cost.typical, stage.by_chance()));
}

Means::Means(const Case& now, const Stage& stage)
    : cost(each_mean(stage, &Mean::cost)), load(each_mean(stage, &Mean::load)), busy(each_mean(stage, &Mean::busy)) {
  for (const auto& [id, instance] : stage.instances) {
    if (!instance.mean || now.members[id].process == kNobody) continue;
    Mean& sum = processes[now.members[id].process];
    sum = {sum.busy + instance.mean->busy, bounded(sum.load + instance.mean->load)};
  }
}

void measure_speeds(const Case& now, std::map<std::string, Stage>& stages) {
  const Observation& seen = now.seen;
  for (auto& [op, stage] : stages) {
    ++stage.unseen;
    for (auto& [id, instance] : stage.instances) {
      instance = {instance.cost,
                  instance.size,
                  instance.longest,
                  instance.age + 1,
                  now.smooth(instance.load, 0),
                  now.smooth(instance.busy, 0),
                  now.smooth(instance.on_path, 0),
                  instance.debt,
                  instance.dearer,
                  instance.fuller,
                  instance.mean,
                  instance.slow_runs};
    }
  }
  std::vector<Stage*> stage_of(seen.ops.size());
  std::vector<bool> named(seen.ops.size());
  for (const WorkerFacts& worker : seen.workers) {
    for (const OpUse& use : worker.uses) {
      if (stage_of[use.op] == nullptr) stage_of[use.op] = &stages[seen.ops[use.op]];
      Stage& stage = *stage_of[use.op];
      stage.unseen = 0;
      if (use.done_records > 0 && !stage.counts_records)
        stage = {.counts_records = true, .from_start = stage.from_start};
      stage.from_start = stage.lessons == 0 && (stage.from_start || now.before.lessons <= kRateSteps);
      if (stage.lessons == 0) stage.usual_busy = now.before.unlisted_busy;
      if (use.done_runs > use.woken_runs) named[use.op] = true;
    }
  }
  add_new_instances(now, stage_of);
  for (WorkerId id = 0; id < seen.workers.size(); ++id) {
    const WorkerFacts& worker = seen.workers[id];
    if (!is_measured(now, id)) continue;
    for (const OpUse& use : worker.uses) {
      Stage& stage = *stage_of[use.op];
      Instance& instance = stage.instances.at(id);
      const auto charge = now.path.charges.find({Activity::run, id, use.op});
      instance.busy += use.busy / now.span;
      instance.on_path += charge == now.path.charges.end() ? 0 : charge->second.time / now.span;
      time_runs(use, stage.counts_records, named[use.op], instance);
      if (use.op == worker.last().op) time_open_run(now, id, use, stage);
      if (instance.cost == 0) continue;
      // Its busy time is what that load takes at its present speed, so a slowness that is over leaves no trace.
      instance.load = instance.load == 0 ? scale(instance.busy, 1'000'000, instance.cost)
                                         : instance.load + scale(use.busy / now.span, 1'000'000, instance.cost);
      if (now.span > 1) instance.busy = std::min(instance.busy, scale(instance.load, instance.cost, 1'000'000));
    }
  }
  // An instance that has stopped running its operator is no longer one of the like, unless all wait for one long
  // run.
  for (auto& [op, stage] : stages) {
    for (auto& [id, instance] : stage.instances) {
      // One that has nothing to do stays for a while, as the others may have got all of its work.
      const Member& member = now.members.at(id);
      const bool idle = member.is_alive() && member.busy < kCollapsed && stage.unseen == 0 &&
                        stage.lessons >= kLeastPast && now.span == 1;
      const bool stale = !now.before.incident.goes_on() &&
                         !(now.seen.running_for(now.seen.workers[id]) > 0 &&
                           now.seen.ops[now.seen.workers[id].last().op] == op && now.span == 1) &&
                         instance.age * kWindowLength >
                             std::max({now.overdue(), now.longest_running, idle ? kTrustAfter * kWindowLength : 0});
      instance.gone = member.life == Life::ended;
      // A worker that ends after next to no work says nothing of what that work costs either.
      const bool says_nothing = instance.gone && of_window(instance.busy) < percent(1);
      if (stale || says_nothing || !is_timed(now, id))
        instance.cost = instance.load = instance.busy = instance.on_path = 0;
    }
    if (const auto before = now.before.stages.find(op); before != now.before.stages.end())
      note_unrest(now, before->second, stage);
    take_means(now, stage);
  }
}

void learn_speeds(const Case& now, bool well, Past& next) {
  for (auto& [op, stage] : next.stages) {
    if (!well || stage.unseen >= now.span) continue;
    const Like like(stage);
    if (like.cost.values.empty() || rests_on_a_trifle(stage, like)) continue;
    for (auto& [id, instance] : stage.instances) {
      if (instance.cost == 0) continue;
      learn_bias(now, instance.cost, like.cost, stage.usual_cost, stage.lessons, instance.dearer);
      learn_bias(now, instance.load, like.load, stage.usual_load(), stage.lessons, instance.fuller);
    }
    stage.usual_cost = now.learn(stage.usual_cost, like.cost.typical, stage.lessons);
    stage.usual_size = now.learn(stage.usual_size, like.size.typical, stage.usual_size == 0 ? 0 : stage.lessons);
    // A stage that warms up is taken at its best.
    if (stage.lessons < kLearning * now.span ||
        (stage.lessons < kMemory * now.span && stage.usual_cost < stage.first_cost)) {
      stage.first_cost = stage.usual_cost;
      stage.first_run = now.learn(stage.first_run, like.typical_run(), stage.lessons);
    }
    stage.cost_scatter = now.learn(stage.cost_scatter, like.cost.scatter, stage.lessons);
    stage.load_scatter = now.learn(stage.load_scatter, like.load.scatter, stage.lessons);
    Ratio share = 0;
    for (const auto& [id, instance] : stage.instances) share += now.of_job(instance.on_path, id);
    stage.usual_share = now.learn(stage.usual_share, std::min(share, kOne), stage.lessons);
    stage.usual_busy = now.learn(stage.usual_busy, like.busy, stage.lessons);
    const auto visits = next.work.visits.find(op);
    const Nanos longest =
        longest_finished(now, stage, visits == next.work.visits.end() ? std::span<const Visit>() : visits->second.list);
    stage.usual_longest = std::max(longest, now.learn(stage.usual_longest, 0, kMaxWorkers));
    learn_blocking(now, op, stage);
    stage.usual_workers = static_cast<int>(like.cost.values.size());
    stage.lessons = std::min(stage.lessons, kMostLessons) + 1;
  }
  keep_largest_stages(well, next);
  learn_visits(now, well, next);
  keep_oddest(now.span > 1 ? kInstancesKeptInLongSteps : kInstancesKept, next.stages);
}

}  // namespace holdup::analysis
