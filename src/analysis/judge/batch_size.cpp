#include "analysis/judge/batch_size.hpp"

#include "analysis/judge/speeds.hpp"

namespace holdup::analysis {
namespace {

// Batches differ by this factor by chance.
constexpr Ratio kChance = percent(125);

// Of the runs that ended in the window, by operator, in the units of `Instance::size`.
std::map<std::string, std::vector<std::int64_t>> sizes_of_runs(const Case& now) {
  std::map<std::string, std::vector<std::int64_t>> sizes;
  for (const WorkerFacts& worker : now.seen.workers) {
    for (const OpUse& use : worker.uses) {
      const std::int64_t runs = use.done_runs > use.woken_runs ? use.done_runs - use.woken_runs : use.done_runs;
      if (use.done_records > 0) sizes[now.seen.ops[use.op]].push_back(scale(use.done_records, 1000, runs));
    }
  }
  return sizes;
}

bool has_batches(const Case& now, const std::string& op, const Stage& stage) {
  return stage.counts_records && !now.is_rare(op) && !now.fillers.contains(op);
}

// Its records have gone to some of its workers, and a fifth or more of them are left with none.
bool leaves_workers_idle(const Case& now, const Stage& stage) {
  const auto works = [](const auto& instance) { return instance.second.load > 0; };
  const auto is_idle = [&](const auto& instance) {
    const Member& member = now.members.at(instance.first);
    return !works(instance) && member.is_live() && member.is_whole();
  };
  const std::ptrdiff_t working = std::ranges::count_if(stage.instances, works);
  const std::ptrdiff_t idle = std::min(std::ranges::count_if(stage.instances, is_idle), stage.usual_workers - working);
  return working > 0 && kManyRuns * idle >= working;
}

// A stage that merges or logs has a few records in each step, whatever the batch.
std::vector<std::string> ops_with_batches(const Case& now) {
  std::vector<std::string> ops;
  std::int64_t largest = 0;
  for (const auto& [op, stage] : now.before.stages) {
    if (!has_batches(now, op, stage)) continue;
    ops.push_back(op);
    largest = std::max(largest, stage.first_size);
  }
  std::erase_if(
      ops, [&](const std::string& op) { return now.before.stages.at(op).first_size < times(largest, kLeastActive); });
  return ops;
}

}  // namespace

Ratio weight_of_a_step(const Case& now) {
  auto sizes = sizes_of_runs(now);
  std::optional<Ratio> growth;
  for (const std::string& op : ops_with_batches(now)) {
    const Stage& stage = now.before.stages.at(op);
    if (leaves_workers_idle(now, stage)) return kOne;
    const auto [latest, none_ended] = sizes.try_emplace(op);
    if (none_ended) {
      for (const auto& [id, instance] : stage.instances) latest->second.push_back(instance.size);
    }
    growth = std::min(growth.value_or(kMaxAmount), ratio(quantile(latest->second, percent(20)), stage.first_size));
  }
  // It has no jump, or sizes that hover there would make the rates swing.
  return growth > kChance ? std::min(*growth, kOne + 2 * (*growth - kChance)) : kOne;
}

Ratio records_against_usual(const Case& now, const std::map<std::string, Stage>& stages) {
  Ratio least = kOne;
  Nanos on_path = 0;
  // A stage with few records may be the one that reads the input, so none is left out.
  for (const auto& [op, stage] : stages) {
    if (!has_batches(now, op, stage)) continue;
    if (stage.lessons < kTrustAfter || stage.usual_load() == 0 || leaves_workers_idle(now, stage)) return 0;
    least = std::min(least, ratio(quantile(Like(stage).load.values, percent(20)), stage.usual_load()));
    for (const auto& [id, instance] : stage.instances) on_path += instance.on_path;
  }
  return 2 * on_path > now.active ? least : 0;
}

void learn_first_sizes(Past& next) {
  for (auto& [op, stage] : next.stages) {
    if (stage.lessons <= kRateSteps || stage.first_size == 0 || stage.usual_size < stage.first_size)
      stage.first_size = stage.usual_size;
  }
}

}  // namespace holdup::analysis
