#include "segment/summary/told_totals.hpp"

#include "segment/details.hpp"

namespace holdup::segment {
namespace {

Results total_results(const Draft& draft, Nanos start) {
  const auto [tickets, offsets, stretches] = draft.sequence[Sequence::outputs];
  Results all{.least_latency = kMaxAmount};
  __int128 weight = 0, latencies = 0;  // 2^20 events of 2^48 records and 2^48 ns each
  for (std::size_t i = 0; i < tickets.size(); ++i) {
    const Output output = output_in(draft.fields(tickets[i]));
    const std::int64_t records = std::max<std::int64_t>(1, bounded(output.records));
    all.records = bounded(all.records + records);
    all.counted += output.records > 0 ? 1 : 0;
    if (output.age < 0) continue;
    const Nanos latency = bounded(output.age);
    weight += records;
    latencies += __int128{latency} * records;
    all.least_latency = std::min(all.least_latency, latency);
    all.most_latency = std::max(all.most_latency, latency);
    all.newest_input = std::max(all.newest_input, start + offsets[i] - output.age);
  }
  if (weight == 0) return all.counted == 0 ? Results{} : Results{.records = all.records, .counted = all.counted};
  all.timed = static_cast<std::int64_t>(std::min<__int128>(weight, kMaxAmount));
  all.mean_latency = static_cast<Nanos>(latencies / weight);
  return all;
}

// Calls `visit(stretch, detail)`, in time order, for each stretch that has a detail. As in `apply`, its last
// counts, a task's only in a run, and a message's only in a wait.
void for_each_detail(const Draft& draft, const State& opening, auto visit) {
  const auto takes = [&](std::size_t stretch, Tag detail) {
    const Tag tag = draft.tag(stretch);
    if (detail == Tag::task) return is_work(tag);
    return stretch == 0 ? is_wait(opening.activity) : tag >= Tag::idle && tag <= Tag::group;
  };
  std::size_t stretch = draft.first_own() - 1;
  std::optional<Detail> detail = opening.detail;
  const auto [tickets, offsets, stretches] = draft.sequence[Sequence::details];
  for (std::size_t i = 0; i < tickets.size(); ++i) {
    if (!takes(stretches[i], tag_of(tickets[i]))) continue;
    if (detail && stretches[i] != stretch) visit(stretch, *detail);
    stretch = stretches[i];
    detail = draft.fields(tickets[i]);
  }
  if (detail) visit(stretch, *detail);
}

// The run that opens the slice began at `since`.
TaskUse use_of(const Draft& draft, std::size_t run, Task task, Nanos since) {
  TaskUse use{0, draft.op(run), task.partition, task.round, draft.length(run)};
  const Nanos whole = use.busy - (run < draft.first_own() ? since : 0);
  const std::int64_t records = draft.records(run);
  if (draft.tag(run + 1) == Tag::nothing) {
    use.open_time = whole;
    use.open_records = records;
  } else if (draft.tag(run + 1) != Tag::gap && (whole > 0 || records > 0)) {
    use.done_time = whole;
    use.done_records = records;
    use.done_runs = 1;
  }
  return use;
}

}  // namespace

void total_told(const Draft& draft, const State& opening, Nanos start, Summary& summary) {
  summary.results = total_results(draft, start);
  const Nanos since = before_start(opening.since, start);
  for_each_detail(draft, opening, [&](std::size_t stretch, Detail detail) {
    if (is_work(draft.tag(stretch))) {
      if (const Task task = task_in(detail); task.is_told())
        summary.tasks.push_back(use_of(draft, stretch, task, since));
    } else if (stretch + 1 == draft.size() && detail.peer != Expected::kNobody) {
      summary.expected = {detail.peer, detail.label, detail.value};
    }
  });
  if (summary.tasks.size() > 1) keep_weightiest(summary.tasks, kMaxTasksPerWorker);
}

}  // namespace holdup::segment
