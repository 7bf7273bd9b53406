#include "segment/told.hpp"

#include <span>

#include "segment/details.hpp"

namespace holdup::segment {
namespace {

// Adds up those with the same key.
void merge_tasks(std::vector<TaskUse>& tasks) {
  std::ranges::sort(tasks, {}, &TaskUse::key);
  std::size_t kept = 0;
  for (const TaskUse& task : tasks) {
    kept > 0 && tasks[kept - 1].key() == task.key() ? tasks[kept - 1].add(task) : void(tasks[kept++] = task);
  }
  tasks.resize(kept);
}

bool is_weightier(const TaskUse& a, const TaskUse& b) {
  const auto weight = [](const TaskUse& task) {
    return std::pair(task.open_time, std::max(task.busy, task.done_time));
  };
  return std::pair(weight(b), a.key()) < std::pair(weight(a), b.key());
}

}  // namespace

void keep_weightiest(std::vector<TaskUse>& tasks, std::size_t most) {
  const auto put_first = [&](std::size_t count) {
    const auto end = tasks.begin() + static_cast<std::ptrdiff_t>(std::min(count, tasks.size()));
    std::ranges::partial_sort(tasks, end, is_weightier);
    return end;
  };
  merge_tasks(tasks);
  if (tasks.size() > most) {
    for (TaskUse& task : std::span(put_first(most / 2), tasks.end())) task.round = kUntold;
    std::erase_if(tasks, [](const TaskUse& task) { return !Task{task.partition, task.round}.is_told(); });
    merge_tasks(tasks);
  }
  tasks.erase(put_first(most), tasks.end());
}

}  // namespace holdup::segment
