#include "imports/spark/narrow_stages.hpp"

#include <map>
#include <ranges>

#include "imports/words.hpp"

namespace holdup::imports::spark {
namespace {

// Shorter tasks would gain little from being split.
constexpr Nanos kLeastTask = 2 * kSecond;
// The parts of the application's busy time that all narrow stages must lose, and the code of each that is named.
constexpr double kLeastShareOfAll = 0.2, kLeastShare = 0.05;

// The executions of one stage's code that had at most half as many tasks as there were slots.
struct Narrow {
  std::size_t worst = 0, executions = 0;
  std::int64_t slots = 0;  // in the worst
  double length = 0, lost = 0, worst_lost = 0;
};

std::int64_t slots_at(const Application& app, Nanos time) {
  std::int64_t slots = 0;
  for (const Executor& executor : app.executors)
    slots += executor.added <= time && (executor.removed == 0 || executor.removed > time) ? executor.slots : 0;
  return slots;
}

// How each stage's tasks have filled the time, and the slots.
class Occupancy {
 public:
  explicit Occupancy(const Application& app) : shared_(app.stages.size()), worked_(app.stages.size()) {
    std::vector<std::tuple<Nanos, int, std::uint32_t>> changes;
    for (const Task& task : app.tasks) {
      changes.emplace_back(task.launch, 1, task.stage);
      changes.emplace_back(task.finish, -1, task.stage);
    }
    std::ranges::sort(changes);
    std::map<std::uint32_t, int> running;
    int all = 0;
    Nanos since = 0;
    for (const auto& [time, change, stage] : changes) {
      for (const auto& [id, tasks] : running) {
        shared_[id] += part_of(static_cast<double>(time - since) * tasks, all);
        worked_[id] += static_cast<double>(time - since) * tasks;
      }
      since = time;
      all += change;
      running[stage] += change;
      if (running[stage] == 0) running.erase(stage);
    }
  }

  // The time that is the stage's own, where stages that run side by side share theirs.
  double length(std::size_t stage) const { return shared_[stage]; }
  // What would be saved if its work were spread over all slots.
  double loss(std::size_t stage, std::int64_t slots) const { return shared_[stage] - part_of(worked_[stage], slots); }

 private:
  std::vector<double> shared_, worked_;
};

Summary::Finding tell(const Application& app, const Norms& norms, const Narrow& narrow) {
  const Stage& stage = app.stages[narrow.worst];
  std::string text = fmt::format("Stage {} ({}) has too few tasks: {} for {}.", stage.id, stage.site,
                                 norms.by_stage[narrow.worst].size(), counted(narrow.slots, "slot"));
  text += fmt::format(
      " {} {} of the {} in which tasks ran, while the other slots were idle.",
      narrow.executions == 1 ? "It took" : fmt::format("{} such stages with that code took", narrow.executions),
      format_duration(static_cast<Nanos>(narrow.length)), format_duration(norms.busy));
  return {"slow_operator",
          {{"stage", stage.id}, {"op", stage.op}},
          static_cast<Nanos>(narrow.lost),
          text,
          "More executors will not help. Give the stage more partitions: look for a coalesce, a window without a key, "
          "or input that cannot be split, such as gzip files."};
}

}  // namespace

void judge_narrow_stages(const Application& app, const Norms& norms, Summary& summary) {
  const Occupancy occupancy(app);
  std::map<std::string_view, Narrow> narrows;
  double lost_in_all = 0;
  for (std::size_t stage = 0; stage < app.stages.size(); ++stage) {
    const std::vector<std::size_t>& tasks = norms.by_stage[stage];
    if (tasks.empty()) continue;
    const Task& longest = app.tasks[std::ranges::max(tasks, {}, [&](std::size_t i) { return app.tasks[i].length(); })];
    if (longest.length() < kLeastTask) continue;
    const std::int64_t slots = slots_at(app, longest.launch + longest.length() / 2);
    const double lost = occupancy.loss(stage, slots);
    if (2 * std::ssize(tasks) > slots || 3 * lost < occupancy.length(stage)) continue;
    Narrow& narrow = narrows[app.stages[stage].op];
    if (lost > narrow.worst_lost)
      std::tie(narrow.worst, narrow.slots, narrow.worst_lost) = std::tie(stage, slots, lost);
    ++narrow.executions;
    narrow.length += occupancy.length(stage);
    narrow.lost += lost;
    lost_in_all += lost;
  }
  if (part_of(lost_in_all, norms.busy) < kLeastShareOfAll) return;
  const double worst = std::ranges::max(narrows | std::views::values, {}, &Narrow::lost).lost;
  for (const Narrow& narrow : narrows | std::views::values) {
    if (narrow.lost >= std::min(worst, kLeastShare * norms.busy)) summary.findings.push_back(tell(app, norms, narrow));
  }
}

}  // namespace holdup::imports::spark
