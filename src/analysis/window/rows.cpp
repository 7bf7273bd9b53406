#include "analysis/window/rows.hpp"

#include <sys/mman.h>

#include <memory>

#include "analysis/slice/arena.hpp"

namespace holdup::analysis {
namespace {

constexpr Nanos kLeastClockStep = 5 * kMillisecond;

void add_use(WorkerFacts& worker, const OpUse& use) {
  auto sum = std::ranges::lower_bound(worker.uses, use.op, {}, &OpUse::op);
  if (sum == worker.uses.end() || sum->op != use.op) sum = worker.uses.insert(sum, {use.worker, use.op});
  sum->busy += use.busy;
  sum->looping += use.looping;
  sum->done_time += use.done_time;
  sum->done_longest = std::max(sum->done_longest, use.done_longest);
  sum->done_records += use.done_records;
  sum->done_runs += use.done_runs;
  sum->woken_time += use.woken_time;
  sum->woken_runs += use.woken_runs;
}

// Only the last slice's open run is open at the window's end.
void add_task(WorkerFacts& worker, TaskUse task, int slice) {
  if (slice + 1 < kSlicesPerWindow) task.open_time = task.open_records = 0;
  const auto sum = std::ranges::lower_bound(worker.tasks, task.key(), {}, &TaskUse::key);
  sum != worker.tasks.end() && sum->key() == task.key() ? sum->add(task) : void(worker.tasks.insert(sum, task));
}

void add_signs(WorkerFacts& worker, const Signs& signs) {
  segment::Vitals vitals;
  for (std::size_t i = 0; i < signs.values.size(); ++i) {
    if (signs.values[i] >= 0) vitals.*segment::kSigns[i].member = std::min(signs.values[i], segment::kMaxSign);
  }
  worker.vitals.add(vitals);
  worker.least_backlog = std::min(worker.least_backlog, vitals.backlog.value_or(kMaxAmount));
}

// A clock's step is only roughly placed, so it adds to the length of some run.
void forget_lengths(WorkerFacts& worker) {
  for (OpUse& use : worker.uses) use = {.worker = use.worker, .op = use.op, .busy = use.busy, .looping = use.looping};
  for (TaskUse& task : worker.tasks) task = {task.worker, task.op, task.partition, task.round, task.busy};
}

// Reads the items of one range from a list that is in order of worker. The ranges share out all of any list.
template <class Item>
class ListCursor {
 public:
  ListCursor(std::span<const Item> list, WorkerRange range, std::size_t workers) {
    const auto place_of = [&](WorkerId id) {
      if (id == 0) return list.begin();
      return std::partition_point(list.begin(), list.end(),
                                  [id](const Item& item) { return std::cmp_less(item.worker, id); });
    };
    const auto first = place_of(range.first);
    rest_ = {first, std::max(first, range.end == workers ? list.end() : place_of(range.end))};
  }

  std::span<const Item> take(WorkerId id) {
    std::size_t count = 0;
    while (count < rest_.size() && std::cmp_equal(rest_[count].worker, id)) ++count;
    return std::exchange(rest_, rest_.subspan(count)).first(count);
  }
  bool is_done() const { return rest_.empty(); }

 private:
  std::span<const Item> rest_;
};

// One survey's rows of one range, which are taken in order.
class SurveyRows {
 public:
  SurveyRows(const Observation& seen, const Survey& survey, int slice, WorkerRange range)
      : survey_(survey),
        slice_(slice),
        ops_(seen.number_ops(survey)),
        signs_(survey.signs, range, seen.workers.size()),
        uses_(survey.uses, range, seen.workers.size()),
        tasks_(survey.tasks, range, seen.workers.size()),
        results_(survey.results, range, seen.workers.size()) {
    if (survey.workers.size() != seen.workers.size() || survey.names.size() != 3 * seen.workers.size())
      throw Error("a survey has another number of workers than its job");
  }

  // Returns the outputs that its results cover. A survey has none of a worker that told nothing of them in that slice.
  std::int64_t add_to(WorkerFacts& worker, WorkerId id) {
    WorkerSummary& summary = worker.slices[slice_] = survey_.workers[id];
    summary.op = ops_.at(summary.op);
    for (const Signs& signs : signs_.take(id)) add_signs(worker, signs);
    for (OpUse use : uses_.take(id)) {
      use.op = ops_.at(use.op);
      add_use(worker, use);
    }
    for (TaskUse task : tasks_.take(id)) {
      task.op = ops_.at(task.op);
      add_task(worker, task, slice_);
    }
    const std::span told = results_.take(id);
    for (const Results& results : told) worker.results.add(results);
    return std::ssize(told) * summary.outputs;
  }

  bool has_names(std::size_t id) const {
    const NameList& names = survey_.names;
    return !names[3 * id].empty() || !names[3 * id + 1].empty() || !names[3 * id + 2].empty();
  }
  segment::Names names(WorkerId id) const { return names_in(survey_, id); }
  bool is_done() const { return signs_.is_done() && uses_.is_done() && tasks_.is_done() && results_.is_done(); }

 private:
  const Survey& survey_;
  int slice_;
  Records<OpId> ops_;
  ListCursor<Signs> signs_;
  ListCursor<OpUse> uses_;
  ListCursor<TaskUse> tasks_;
  ListCursor<Results> results_;
};

void add_samples(Observation& seen, std::span<const Survey> surveys, WorkerRange range) {
  SampleReader reader(range.first, range.end == seen.workers.size() ? kWorkerNumbers + 1 : range.end);
  for (const Survey& survey : surveys) reader.add(survey.samples, seen.number_ops(survey));
  for (auto& [id, samples] : reader.workers) seen.workers.at(id).samples = std::move(samples);
  if (range.first == 0) seen.code = std::move(reader.frames);
}

}  // namespace

segment::Names names_in(const Survey& survey, WorkerId row) {
  const auto name = [&](std::size_t i) { return std::string(survey.names[3 * std::size_t{row} + i]); };
  return {name(0), name(1), name(2)};
}

// Each of the judge's passes would miss the TLB at every row. Most of the time here goes to the faults of fresh pages,
// which several cores can take at once.
void make_rows(std::vector<WorkerFacts>& rows, std::size_t count) {
  rows.reserve(count);
  void* pages = rows.data();
  std::size_t bytes = count * sizeof(WorkerFacts);
  if (std::align(Arena::kPageBytes, Arena::kPageBytes, pages, bytes) != nullptr)
    madvise(pages, bytes - bytes % Arena::kPageBytes, MADV_HUGEPAGE);
  for_each_worker(count, [&](WorkerId id) { *reinterpret_cast<volatile char*>(rows.data() + id) = 0; });
  rows.resize(count);
}

void add_rows(Observation& seen, std::span<const Survey> surveys, WorkerRange range) {
  std::vector<SurveyRows> slices;
  for (int slice = seen.spec.shed; slice < kSlicesPerWindow; ++slice)
    slices.emplace_back(seen, surveys[slice], slice, range);
  for (WorkerId id = range.first; id < range.end; ++id) {
    WorkerFacts& worker = seen.workers[id];
    std::int64_t covered = 0;
    for (SurveyRows& slice : slices) covered += slice.add_to(worker, id);
    if (covered != 0) {
      worker.results.worker = id;
      worker.results.add({.records = worker.total(&WorkerSummary::outputs) - covered});
    }
    if (worker.clock_jump() >= kLeastClockStep) forget_lengths(worker);
    const auto named = std::find_if(slices.rbegin(), slices.rend(), [id](auto& each) { return each.has_names(id); });
    if (named == slices.rend()) continue;
    worker.names = named->names(id);
    if (!worker.slices[seen.spec.shed].opened_unborn) worker.opening_names = slices.front().names(id);
  }
  if (!std::ranges::all_of(slices, &SurveyRows::is_done)) throw Error("a survey names a worker outside the job");
  add_samples(seen, surveys, range);
}

}  // namespace holdup::analysis
