#include "imports/spark/executors.hpp"

#include <cmath>
#include <map>
#include <set>
#include <span>

#include "base/median.hpp"
#include "imports/words.hpp"

namespace holdup::imports::spark {
namespace {

// A task speaks against its executor if it takes more than this many times what it should, and for it otherwise.
constexpr double kSlowTask = 1.4;
// A spell's median task must take this many times what it should.
constexpr double kSlowSpell = 1.5;
// A shorter task counts for less, as scheduling alone may double it.
constexpr Nanos kTellingTask = 100 * kMillisecond;
// A slow spell must cost each slot this long, and this part of the application's busy time.
constexpr Nanos kLeastSpellLoss = 2 * kSecond;
constexpr double kLeastSpellShare = 0.03;

using Tasks = std::span<const std::size_t>;

class ExecutorJudge {
 public:
  ExecutorJudge(const Application& app, const Norms& norms, const Executor& executor, Tasks tasks, Summary& summary)
      : app_(app), norms_(norms), executor_(executor), tasks_(tasks), summary_(summary) {}

  void judge_loss() {
    if (!executor_.is_lost) return;
    std::size_t died = 0;
    Nanos longest = 0;
    for (const std::size_t index : tasks_) {
      const Task& task = app_.tasks[index];
      if (task.outcome != Task::Outcome::lost || task.finish + kSecond < executor_.removed) continue;
      ++died;
      longest = std::max(longest, task.length());
    }
    add("silent_worker", longest,
        fmt::format("was lost {} into the log, with {} running: {}.", format_duration(executor_.removed - app_.start),
                    counted(died, "task"), executor_.reason.empty() ? "no reason is given" : executor_.reason),
        "Read that executor's log and its host's. Its tasks and its shuffle files had to be made again.");
  }

  // A task that fails wherever it runs says nothing of the executor.
  void judge_failures(std::size_t failures_in_all) {
    std::set<std::pair<std::uint32_t, int>> partitions;
    std::size_t failures = 0;
    double wasted = 0;
    for (const std::size_t index : tasks_) {
      const Task& task = app_.tasks[index];
      if (task.outcome != Task::Outcome::failed) continue;
      ++failures;
      partitions.emplace(task.stage, task.partition);
      wasted += task.length();
    }
    const std::size_t others = app_.tasks.size() - tasks_.size();
    if (partitions.size() < slots() + 3 || 10 * failures < 9 * failures_in_all || others < failures) return;
    add("slow_worker", wasted / slots(),
        fmt::format("failed {} of its {} tasks, while the others failed {} of {}.", failures, tasks_.size(),
                    failures_in_all - failures, others),
        "Read that executor's log, and check its host's disks. spark.excludeOnFailure.enabled keeps tasks off it.");
  }

  // Returns the tasks of its slow spell.
  Tasks judge_speed() {
    const Tasks spell = slowest_spell();
    std::vector<double> factors;
    std::set<int> partitions;
    double excess = 0, collecting = 0, fetching = 0, spilled = 0;
    for (const std::size_t index : spell) {
      const Task& task = app_.tasks[index];
      if (norms_.expected[index] == 0) continue;
      factors.push_back(part_of(task.length(), norms_.expected[index]));
      if (evidence(index) > 0) partitions.insert(task.partition);
      excess += task.length() - norms_.expected[index];
      collecting += task.collecting;
      fetching += task.fetching;
      spilled += task.spilled_bytes;
    }
    const double lost = excess / slots();
    if (partitions.size() < 2 || lost < kLeastSpellLoss || lost < kLeastSpellShare * norms_.busy ||
        lower_median(factors) < kSlowSpell * slowness_elsewhere(spell))
      return {};
    std::string text = fmt::format(
        "is slow: {} took {} as long there as like tasks did on other executors, from {} to {} into the log.",
        counted(factors.size(), "task"), format_times(lower_median(factors)),
        format_duration(app_.tasks[spell.front()].launch - app_.start),
        format_duration(app_.tasks[spell.back()].finish - app_.start));
    const char* advice = "Check its host for a rival for its cores, a CPU quota or a slow disk.";
    if (2 * collecting >= excess) {
      text += " Most of the extra time was garbage collection.";
      advice = "Look at what fills its heap, such as cached blocks, or give the executors more memory.";
    } else if (2 * fetching >= excess) {
      text += " Most of the extra time was a wait for shuffle blocks.";
      advice = "Check its host's network.";
    } else if (spilled > 0) {
      text += fmt::format(" They spilled {} to disk.", format_bytes(spilled));
    }
    add("slow_worker", lost, text, advice);
    return spell;
  }

 private:
  double slots() const { return std::max(executor_.slots, 1); }

  // From -1 to 1, so that no one task decides.
  double evidence(std::size_t index) const {
    const Task& task = app_.tasks[index];
    const Nanos expected = norms_.expected[index];
    if (expected == 0 || (task.outcome == Task::Outcome::killed && task.length() < kSlowTask * expected)) return 0;
    return std::clamp(std::log2(part_of(task.length() + 1, expected) / kSlowTask), -1.0, 1.0) *
           std::min(1.0, part_of(task.length(), kTellingTask));
  }

  // How many times what they should the median other executor's tasks took meanwhile, and 1 at least.
  double slowness_elsewhere(Tasks spell) const {
    std::map<std::uint32_t, std::vector<double>> factors;
    for (std::size_t index = spell.front(); index < spell.back(); ++index) {
      const Task& task = app_.tasks[index];
      if (&app_.executors[task.executor] != &executor_ && norms_.expected[index] > 0)
        factors[task.executor].push_back(part_of(task.length(), norms_.expected[index]));
    }
    std::vector<double> medians;
    medians.reserve(factors.size());
    for (auto& [executor, own] : factors) medians.push_back(lower_median(std::move(own)));
    return medians.empty() ? 1 : std::max(1.0, lower_median(std::move(medians)));
  }

  // The run of tasks with the most evidence, if that is more than one pause could give by delaying each slot's task.
  Tasks slowest_spell() const {
    Tasks best;
    double most = slots() + 1.5, sum = 0;
    for (std::size_t first = 0, last = 0; last < tasks_.size(); ++last) {
      if (sum <= 0) std::tie(first, sum) = std::pair(last, 0);
      sum += evidence(tasks_[last]);
      if (sum > most) std::tie(best, most) = std::pair(tasks_.subspan(first, last + 1 - first), sum);
    }
    return best;
  }

  void add(const char* kind, double lost, const std::string& predicate, const char* advice) {
    summary_.findings.push_back({kind,
                                 {{"executor", executor_.id}, {"host", executor_.host}},
                                 static_cast<Nanos>(std::min<double>(lost, norms_.busy)),
                                 fmt::format("Executor {} {}", describe(executor_), predicate),
                                 advice});
  }

  const Application& app_;
  const Norms& norms_;
  const Executor& executor_;
  const Tasks tasks_;
  Summary& summary_;
};

}  // namespace

std::vector<bool> judge_executors(const Application& app, const Norms& norms, Summary& summary) {
  std::vector<std::vector<std::size_t>> tasks(app.executors.size());
  for (std::size_t index = 0; index < app.tasks.size(); ++index) tasks[app.tasks[index].executor].push_back(index);
  const std::size_t failures = std::ranges::count(app.tasks, Task::Outcome::failed, &Task::outcome);
  std::vector<bool> was_slowed(app.tasks.size());
  for (std::size_t executor = 0; executor < tasks.size(); ++executor) {
    ExecutorJudge judge(app, norms, app.executors[executor], tasks[executor], summary);
    judge.judge_loss();
    judge.judge_failures(failures);
    for (const std::size_t index : judge.judge_speed()) was_slowed[index] = true;
  }
  return was_slowed;
}

}  // namespace holdup::imports::spark
