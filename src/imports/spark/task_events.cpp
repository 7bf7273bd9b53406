#include "imports/spark/task_events.hpp"

#include <fmt/core.h>

#include <charconv>
#include <queue>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "imports/spark/norms.hpp"
#include "segment/details.hpp"
#include "segment/vitals.hpp"

namespace holdup::imports::spark {
namespace {

using segment::Kind;

constexpr WorkerId kDriver = 0, kSlotNumbers = 1000;
// How long no task may run before the workers end: between requests, and within one, where the driver is at work.
constexpr Nanos kLongestRest = 10 * kSecond, kLongestPlanning = 120 * kSecond;
constexpr Nanos kLongestStart = 15 * kSecond, kLongestTask = 30 * 24 * (3600 * kSecond);

struct Placement {
  WorkerId worker = 0;
  Nanos end = 0;
};

WorkerId first_number(const Executor& executor, std::size_t index) {
  constexpr WorkerId kExecutors = kWorkerNumbers / kSlotNumbers;
  WorkerId id = 0;
  std::from_chars(executor.id.data(), executor.id.data() + executor.id.size(), id);
  const bool is_plain = executor.id == "driver" || (executor.id == std::to_string(id) && id < kExecutors / 2);
  return kSlotNumbers * (is_plain ? id : kExecutors / 2 + index) + 1;
}

// The log does not say which slot ran a task. The driver may launch the next before it has stamped the last one's
// finish, so on a full executor the task that is due first ends at that launch.
std::vector<Placement> place(const Application& app) {
  std::vector<Placement> placed(app.tasks.size());
  std::vector<std::vector<Placement*>> latest(app.executors.size());
  for (std::size_t i = 0; i < placed.size(); ++i) {
    const Task& task = app.tasks[i];
    if (task.length() > kLongestTask) throw Error("the log is damaged: a task lasts for over 30 days");
    const Executor& executor = app.executors[task.executor];
    std::vector<Placement*>& slots = latest[task.executor];
    auto slot = std::ranges::find_if(slots, [&](const Placement* last) { return last->end <= task.launch; });
    const bool is_full = !slots.empty() && (std::ssize(slots) == executor.slots || slots.size() == kSlotNumbers - 1);
    if (slot == slots.end() && is_full) {
      slot = std::ranges::min_element(slots, {}, &Placement::end);
      (*slot)->end = task.launch;
    }
    if (slot == slots.end()) slot = slots.emplace(slot);
    placed[i] = {static_cast<WorkerId>(first_number(executor, task.executor) + (slot - slots.begin())), task.finish};
    *slot = &placed[i];
  }
  return placed;
}

struct Moment {
  enum class Kind : std::uint8_t { finish, request_end, request_start, launch, removal };

  Nanos time = 0;
  Kind kind = Kind::finish;
  std::size_t index = 0;

  auto operator<=>(const Moment&) const = default;
};

class TaskWriter {
 public:
  explicit TaskWriter(const Application& app) : app_(app) {
    trace_.make_elastic();
    trace_.name(kDriver, {"driver", "executor-driver", ""});
    for (const Task& task : app.tasks) ++unbegun_[task.stage];
  }

  traces::Trace write() {
    using enum Moment::Kind;
    for (std::size_t i = 0; i < app_.requests.size(); ++i) due_.push({app_.requests[i].start, request_start, i});
    for (std::size_t i = 0; i < app_.executors.size(); ++i) {
      if (app_.executors[i].removed != 0) due_.push({app_.executors[i].removed, removal, i});
    }
    due_.push({app_.tasks[0].launch, launch, 0});
    while (!due_.empty()) {
      const Moment moment = due_.top();
      due_.pop();
      now_ = moment.time;
      switch (moment.kind) {
        case finish:
          finish_task(moment.index);
          break;
        case request_end:
          end_request(app_.requests[moment.index]);
          break;
        case request_start:
          start_request(moment.index);
          break;
        case launch:
          launch_task(moment.index);
          break;
        case removal:
          remove_executor(moment.index);
          break;
      }
      rest();
    }
    trace_.close();
    for (traces::Life& life : trace_.lives()) life.stretches = {{}};
    return std::move(trace_);
  }

 private:
  void start_request(std::size_t index) {
    ++requests_;
    due_.push({app_.requests[index].end, Moment::Kind::request_end, index});
  }

  void end_request(const Request& request) {
    --requests_;
    if (!request.is_result) return;
    const auto records = static_cast<std::uint64_t>(std::exchange(records_, 0));
    emit(kDriver, now_, Kind::output, segment::output_fields({records, segment::age_of(request.start, now_)}));
  }

  void launch_task(std::size_t index) {
    const Task& task = app_.tasks[index];
    const auto [worker, end] = placed_[index];
    if (index + 1 < app_.tasks.size()) due_.push({app_.tasks[index + 1].launch, Moment::Kind::launch, index + 1});
    due_.push({end, Moment::Kind::finish, index});
    ++tasks_;
    unfinished_ += std::exchange(unbegun_[task.stage], 0);
    if (add_slot(worker, task.executor)) add_idle_slots();
    drive(scheduling_);
    emit(kDriver, now_, Kind::send, {0, worker, index});
    emit(worker, now_, Kind::recv, {0, kDriver, index});
    const Stage& stage = app_.stages[task.stage];
    const segment::OpId op = trace_.op(op_of(index));
    // The log has a task's totals, and not when in it they arose.
    const Nanos fetched = std::min(end, now_ + task.fetching);
    if (fetched > now_) emit(worker, now_, Kind::wait, {op, trace_.op("shuffle fetch")});
    emit(worker, fetched, Kind::run, {op, 0, static_cast<std::uint64_t>(task.sizes[kRecordsRead])});
    emit(worker, fetched, Kind::task, segment::task_fields({task.partition, stage.id}));
    for (Nanos from = fetched, to = 0; from < end; from = to) {
      to = std::min(end, window_start(window_at(from) + 1));
      const auto pause = static_cast<std::uint64_t>(static_cast<double>(to - from) * task.collecting / task.length());
      emit(worker, from, traces::kSign, {segment::sign_number(&segment::Vitals::runtime_pause_ns), 0, pause});
    }
  }

  // Returns whether it is new.
  bool add_slot(WorkerId worker, std::uint32_t index) {
    if (!living_.emplace(worker, index).second) return false;
    const Executor& executor = app_.executors[index];
    trace_.name(worker, {fmt::format("executor {} slot {}", executor.id, worker % kSlotNumbers),
                         "executor-" + executor.id, executor.host});
    return true;
  }

  // Slots that get no task show that a stage has too few.
  void add_idle_slots() {
    for (std::uint32_t index = 0; index < app_.executors.size(); ++index) {
      const Executor& executor = app_.executors[index];
      if (executor.added > now_ || (executor.removed != 0 && executor.removed <= now_)) continue;
      for (WorkerId slot = 0; slot < std::min<WorkerId>(executor.slots, kSlotNumbers - 1); ++slot) {
        const WorkerId worker = first_number(executor, index) + slot;
        if (add_slot(worker, index)) emit(worker, now_, Kind::wait);
      }
    }
  }

  // An executor's first tasks also load its classes and start its Python workers. If the others are past that, a name
  // of their own keeps them from being compared, unless they are large.
  std::string op_of(std::size_t index) const {
    const Task& task = app_.tasks[index];
    const bool only_starts = norms_.warmth[index] == Norms::Warmth::new_executor && task.length() <= kLongestStart &&
                             task.sizes[kRecordsRead] <= 2 * norms_.usual_records[task.stage] &&
                             task.launch > first_finish_ && task.executor < kMaxOperators / 4;
    return only_starts ? "first tasks of executor " + app_.executors[task.executor].id : app_.stages[task.stage].op;
  }

  void finish_task(std::size_t index) {
    const Task& task = app_.tasks[index];
    const WorkerId worker = placed_[index].worker;
    --tasks_;
    --unfinished_;
    const bool has_died = task.outcome == Task::Outcome::lost && app_.executors[task.executor].removed != 0 &&
                          app_.executors[task.executor].removed <= now_ + kSecond;
    if (task.outcome == Task::Outcome::running || has_died || !living_.contains(worker)) return;
    records_ += task.sizes[kRecordsRead];
    emit(worker, now_, Kind::send, {0, kDriver, index});
    emit(worker, now_, Kind::wait);
    emit(kDriver, now_, Kind::recv, {0, worker, index});
    if (driver_op_ == 0) driver_op_ = scheduling_;
  }

  void remove_executor(std::size_t index) {
    const WorkerId first = first_number(app_.executors[index], index);
    for (auto slot = living_.lower_bound(first); slot != living_.end() && slot->second == index;
         slot = living_.erase(slot))
      emit(slot->first, now_, app_.executors[index].is_lost ? Kind::records : Kind::end);
  }

  // Has the driver do what it does until the next moment.
  void rest() {
    const std::uint64_t backlog = std::max<std::uint64_t>(unfinished_, requests_ > 0 ? 1 : 0);
    if (has_driver_) emit(kDriver, now_, traces::kSign, {segment::sign_number(&segment::Vitals::backlog), 0, backlog});
    const Nanos pause = due_.empty() ? INT64_MAX : due_.top().time - now_;
    if (tasks_ == 0 && pause > (requests_ == 0 ? kLongestRest : kLongestPlanning)) {
      for (const auto& [worker, executor] : std::exchange(living_, {})) emit(worker, now_, Kind::end);
      if (std::exchange(has_driver_, false)) emit(kDriver, now_, Kind::end);
      driver_op_ = 0;
    } else if (tasks_ == 0 && requests_ > 0) {
      if (pause > 0) drive(scheduling_);
    } else if (due_.top().kind != Moment::Kind::launch || pause > kSliceLength) {
      drive(0);
    }
  }

  void drive(segment::OpId op) {
    if (std::exchange(driver_op_, op) != op)
      emit(kDriver, now_, op == 0 ? Kind::wait : Kind::run, {op == 0 ? scheduling_ : op});
  }

  void emit(WorkerId worker, Nanos time, Kind kind, segment::Detail fields = {}) {
    has_driver_ = has_driver_ || (worker == kDriver && kind != Kind::end);
    trace_.add({time, worker, kind, fields.label, fields.peer, fields.value});
  }

  const Application& app_;
  const std::vector<Placement> placed_ = place(app_);
  const Norms norms_{app_};
  const Nanos first_finish_ = std::ranges::min(app_.tasks, {}, &Task::finish).finish;
  traces::Trace trace_;
  const segment::OpId scheduling_ = trace_.op("driver: scheduling");
  std::priority_queue<Moment, std::vector<Moment>, std::greater<>> due_;
  Nanos now_ = 0;
  std::size_t tasks_ = 0, requests_ = 0;                                             // under way
  std::map<WorkerId, std::uint32_t> living_;                                         // the slots, and their executors
  std::vector<std::size_t> unbegun_ = std::vector<std::size_t>(app_.stages.size());  // tasks, by stage
  std::size_t unfinished_ = 0;                                                       // of the stages that have begun
  bool has_driver_ = false;
  segment::OpId driver_op_ = 0;  // 0 while it waits
  std::uint64_t records_ = 0;    // since the last output
};

}  // namespace

traces::Trace trace_of(const Application& app) { return TaskWriter(app).write(); }

}  // namespace holdup::imports::spark
