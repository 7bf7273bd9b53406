#include "analysis/judge/batch_size.hpp"

namespace holdup::analysis {
namespace {

// Batches differ by this factor by chance.
constexpr Ratio kChance = percent(125);

// Of the runs that ended in the window, by operator, in the units of `Instance::size`.
std::map<std::string_view, std::vector<std::int64_t>> sizes_of_runs(const Case& now) {
  std::map<std::string_view, std::vector<std::int64_t>> sizes;
  for (const WorkerFacts& worker : now.seen.workers) {
    for (const OpUse& use : worker.uses) {
      const std::int64_t runs = use.done_runs > use.woken_runs ? use.done_runs - use.woken_runs : use.done_runs;
      if (use.done_records > 0) sizes[now.seen.ops[use.op]].push_back(scale(use.done_records, 1000, runs));
    }
  }
  return sizes;
}

}  // namespace

Ratio weight_of_a_step(const Case& now) {
  auto sizes = sizes_of_runs(now);
  const auto has_batches = [&](const std::string& op, const Stage& stage) {
    return stage.counts_records && !now.is_rare(op) && !now.fillers.contains(op);
  };
  std::int64_t largest = 0;
  for (const auto& [op, stage] : now.before.stages)
    largest = std::max(largest, has_batches(op, stage) ? stage.first_size : 0);
  std::optional<Ratio> growth;
  for (const auto& [op, stage] : now.before.stages) {
    // A stage that merges or logs has a few records in each step, whatever the batch.
    if (!has_batches(op, stage) || stage.first_size < times(largest, kLeastActive)) continue;
    const auto [latest, none_ended] = sizes.try_emplace(op);
    if (none_ended) {
      for (const auto& [id, instance] : stage.instances) latest->second.push_back(instance.size);
    }
    growth = std::min(growth.value_or(kMaxAmount), ratio(quantile(latest->second, percent(20)), stage.first_size));
  }
  // It has no jump, or sizes that hover there would make the rates swing.
  return growth > kChance ? std::min(*growth, kOne + 2 * (*growth - kChance)) : kOne;
}

void learn_first_sizes(Past& next) {
  for (auto& [op, stage] : next.stages) {
    if (stage.lessons <= kRateSteps || stage.first_size == 0 || stage.usual_size < stage.first_size)
      stage.first_size = stage.usual_size;
  }
}

}  // namespace holdup::analysis
