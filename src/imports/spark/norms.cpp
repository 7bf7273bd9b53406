#include "imports/spark/norms.hpp"

#include <fmt/core.h>

#include <functional>
#include <map>
#include <ranges>

#include "base/median.hpp"

namespace holdup::imports::spark {
namespace {

using ByExecutor = std::map<std::uint32_t, std::vector<std::size_t>>;

// A slow executor runs fewer tasks, and a fast one more, so each has one vote.
template <class Measure>
double median_executor(const Application& app, const ByExecutor& alike, Measure measure) {
  std::vector<double> medians;
  for (const std::vector<std::size_t>& tasks : alike | std::views::values) {
    std::vector<double> values(tasks.size());
    std::ranges::transform(tasks, values.begin(), [&](std::size_t task) { return measure(app.tasks[task]); });
    medians.push_back(lower_median(std::move(values)));
  }
  return lower_median(std::move(medians));
}

void expect(const Application& app, const ByExecutor& alike, std::vector<Nanos>& expected) {
  const double length = median_executor(app, alike, std::mem_fn(&Task::length));
  std::array<double, kSizes> costs{};
  for (std::size_t size = 0; size < kSizes; ++size) {
    costs[size] = median_executor(app, alike, [&](const Task& task) {
      return static_cast<double>(task.length()) / static_cast<double>(task.sizes[size] + 1);
    });
  }
  for (const std::vector<std::size_t>& tasks : alike | std::views::values) {
    for (const std::size_t task : tasks) {
      double most = length;
      for (std::size_t size = 0; size < kSizes; ++size)
        most = std::max(most, costs[size] * app.tasks[task].sizes[size]);
      expected[task] = static_cast<Nanos>(std::min<double>(most, app.end - app.start));
    }
  }
}

}  // namespace

Norms::Norms(const Application& app) : by_stage(app.stages.size()), expected(app.tasks.size()) {
  std::vector<Nanos> first_finish(app.executors.size(), INT64_MAX);
  std::map<std::pair<std::uint32_t, std::string_view>, Nanos> first_finish_of_op;
  Nanos covered = 0;
  for (const Task& task : app.tasks) {
    busy += std::max(covered, task.finish) - std::max(covered, task.launch);
    covered = std::max(covered, task.finish);
    if (task.outcome <= Task::Outcome::killed) by_stage[task.stage].push_back(warmth.size());
    Nanos &any = first_finish[task.executor],
          &same = first_finish_of_op.try_emplace({task.executor, app.stages[task.stage].op}, INT64_MAX).first->second;
    // The next task's launch may be stamped a little before this one's finish.
    const Nanos middle = task.launch + task.length() / 2;
    warmth.push_back(task.launch < any ? Warmth::new_executor : task.launch < same ? Warmth::new_code : Warmth::warm);
    any = std::min(any, middle);
    same = std::min(same, middle);
  }
  for (const std::vector<std::size_t>& tasks : by_stage) {
    std::map<std::tuple<Warmth, bool, bool>, ByExecutor> classes;
    std::vector<std::int64_t> records;
    for (const std::size_t index : tasks) {
      const Task& task = app.tasks[index];
      classes[{warmth[index], task.sizes[kRecordsRead] > 0, task.is_displaced}][task.executor].push_back(index);
      records.push_back(task.sizes[kRecordsRead]);
    }
    usual_records.push_back(records.empty() ? 0 : lower_median(std::move(records)));
    for (const ByExecutor& alike : classes | std::views::values) {
      if (alike.size() > 1) expect(app, alike, expected);
    }
  }
}

std::string describe(const Stage& stage) { return fmt::format("stage {} ({})", stage.id, stage.site); }

std::string describe(const Executor& executor) {
  return executor.id + (executor.host.empty() ? "" : " on " + executor.host);
}

}  // namespace holdup::imports::spark
