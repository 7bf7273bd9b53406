#include "imports/spark/log_summary.hpp"

#include "base/median.hpp"
#include "imports/spark/executors.hpp"
#include "imports/spark/narrow_stages.hpp"
#include "imports/spark/partitions.hpp"
#include "imports/words.hpp"

namespace holdup::imports::spark {
namespace {

// What takes this part of all tasks' time, or of the application's, is worth a note.
constexpr double kNotedShare = 0.2;

void note_totals(const Application& app, const Norms& norms, std::vector<std::string>& notes) {
  double length = 0, collecting = 0, fetching = 0, spilled = 0;
  for (const Task& task : app.tasks) {
    length += task.length();
    collecting += task.collecting;
    fetching += task.fetching;
    spilled += task.spilled_bytes;
  }
  for (const auto& [time, what] :
       {std::pair(collecting, "garbage collection"), {fetching, "waiting for shuffle blocks"}}) {
    if (const double share = part_of(time, length); share >= kNotedShare)
      notes.push_back(fmt::format("{} of all tasks' time went to {}.", format_percent(share), what));
  }
  if (spilled > 0) notes.push_back(fmt::format("Tasks spilled {} to disk.", format_bytes(spilled)));
  if (const Nanos idle = app.end - app.start - norms.busy; part_of(idle, app.end - app.start) >= kNotedShare) {
    notes.push_back(
        fmt::format("No task ran for {}, or {} of the time: the driver was at work or idle, or had no executors.",
                    format_duration(idle), format_percent(part_of(idle, app.end - app.start))));
  }
}

void note_outcomes(const Application& app, std::vector<std::string>& notes) {
  if (app.failed_jobs > 0)
    notes.push_back(fmt::format("{} failed, the last with: {}.", counted(app.failed_jobs, "job"), app.failure));
  if (const std::size_t failed = std::ranges::count(app.tasks, Task::Outcome::failed, &Task::outcome); failed > 0)
    notes.push_back(fmt::format("{} failed.", counted(failed, "task attempt")));
  const auto oldest = std::ranges::find(app.tasks, Task::Outcome::running, &Task::outcome);
  if (oldest == app.tasks.end()) return;
  notes.push_back(fmt::format("The log ends with {} running. The oldest has had partition {} of {} for {}.",
                              counted(std::ranges::count(app.tasks, Task::Outcome::running, &Task::outcome), "task"),
                              oldest->partition, describe(app.stages[oldest->stage]),
                              format_duration(oldest->length())));
}

std::vector<std::vector<std::string>> longest_stages(const Application& app, const Norms& norms) {
  constexpr std::size_t kMostStages = 6;
  std::vector<std::pair<Nanos, std::size_t>> lengths;
  for (std::size_t stage = 0; stage < app.stages.size(); ++stage) {
    const std::vector<std::size_t>& tasks = norms.by_stage[stage];
    Nanos end = 0;
    for (const std::size_t task : tasks) end = std::max(end, app.tasks[task].finish);
    if (!tasks.empty()) lengths.emplace_back(end - app.tasks[tasks[0]].launch, stage);
  }
  std::ranges::sort(lengths, std::greater());
  lengths.resize(std::min(lengths.size(), kMostStages));
  std::vector<std::vector<std::string>> table{{"longest stages", "took", "tasks", "median task", "longest task"}};
  for (const auto& [length, stage] : lengths) {
    std::vector<Nanos> tasks;
    for (const std::size_t task : norms.by_stage[stage]) tasks.push_back(app.tasks[task].length());
    table.push_back({describe(app.stages[stage]), format_duration(length), std::to_string(tasks.size()),
                     format_duration(lower_median(tasks)), format_duration(std::ranges::max(tasks))});
  }
  return table;
}

}  // namespace

Summary summarize(const Application& app) {
  const Norms norms(app);
  Summary summary;
  summary.title =
      fmt::format("Spark application {}{}{}: {}, {} and {} on {}", app.name, app.id.empty() ? "" : " (" + app.id + ")",
                  app.attempt.empty() ? "" : ", attempt " + app.attempt, format_duration(app.end - app.start),
                  counted(app.stages.size(), "stage"), counted(app.tasks.size(), "task"),
                  counted(app.executors.size(), "executor"));
  summary.all_clear = "No executor and no partition holds the application up.";
  judge_partitions(app, norms, judge_executors(app, norms, summary), summary);
  judge_narrow_stages(app, norms, summary);
  note_outcomes(app, summary.notes);
  note_totals(app, norms, summary.notes);
  std::ranges::stable_sort(summary.findings, std::greater(), &Summary::Finding::lost);
  summary.table = longest_stages(app, norms);
  return summary;
}

}  // namespace holdup::imports::spark
