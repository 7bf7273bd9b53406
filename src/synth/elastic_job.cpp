#include "synth/elastic_job.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <condition_variable>
#include <deque>
#include <future>
#include <list>
#include <numeric>
#include <optional>
#include <utility>

#include "base/error.hpp"
#include "base/parse.hpp"
#include "synth/random.hpp"
#include "synth/samples.hpp"

namespace holdup::synth {
namespace {

constexpr WorkerId kDriver = 0;
constexpr std::uint32_t kPartitions = 24, kTaskRecords = 1000;
constexpr Nanos kTaskLength = 25 * kMillisecond;
// The driver takes this long to notice that an executor has died.
constexpr Nanos kHeartbeatTimeout = 2 * kSecond;

struct Task {
  std::uint32_t partition = 0, round = 0;
};

// What an executor tells the driver.
struct Note {
  enum class Kind { done, died };

  Kind kind = Kind::done;
  WorkerId from = 0;
  std::uint64_t records = 0;
};

template <class Message>
class Mailbox {
 public:
  void post(Message message) {
    const std::lock_guard lock(mutex_);
    messages_.push_back(message);
    posted_.notify_one();
  }
  Message take() {
    std::unique_lock lock(mutex_);
    posted_.wait(lock, [this] { return !messages_.empty(); });
    const Message message = messages_.front();
    messages_.pop_front();
    return message;
  }

 private:
  std::mutex mutex_;
  std::condition_variable posted_;
  std::deque<Message> messages_;
};

// What the driver and its executors share.
struct Application {
  Settings settings;
  Nanos start = unix_now();
  Mailbox<Note> to_driver;

  Nanos age() const { return unix_now() - start; }
};

class Executor {
 public:
  Executor(Application& app, WorkerId number)
      : app_(app),
        number_(number),
        recording_(app.settings, std::to_string(app.start)),
        handle_(recording_.open_worker(number, nullptr, fmt::format("executor-{}", number / kExecutorStride).c_str(),
                                       fmt::format("host-{}", number / kExecutorStride).c_str())),
        thread_(std::async(std::launch::async, [this] { return serve(); })) {}
  ~Executor() { stop(); }

  void give(Task task) { inbox_.post(task); }
  void stop() { inbox_.post(std::nullopt); }
  bool has_stopped() const { return thread_.wait_for(std::chrono::seconds(0)) == std::future_status::ready; }
  Outcome join() { return thread_.get(); }

 private:
  Outcome serve() {
    holdup_set_thread(handle_, HOLDUP_NO_THREAD);  // a sleeping thread's signs would say that every task is blocked
    for (std::uint64_t seq = 0;; ++seq) {
      holdup_wait(handle_, recording_[Op::exchange]);
      const std::optional<Task> task = inbox_.take();
      if (!task) {
        holdup_end(handle_);
        break;
      }
      if (app_.settings.faults.is_lost(number_, app_.age())) {
        holdup_abandon(handle_);
        sleep_for(kHeartbeatTimeout);
        app_.to_driver.post({Note::Kind::died, number_});
        break;
      }
      work_on(*task, seq);
    }
    Outcome outcome;
    recording_.close(outcome);
    return outcome;
  }

  // A task sleeps, so that the job is healthy on any number of cores.
  void work_on(Task task, std::uint64_t seq) {
    const Faults& faults = app_.settings.faults;
    sleep_for(faults.delay(kDriver, number_, app_.age()));
    holdup_recv(handle_, kDriver, 0, seq);
    const Nanos begun = app_.age();
    const double size = faults.heat(number_, begun) * between(mix(task.round, task.partition), 0.9, 1.1);
    const std::uint64_t records = std::llround(size * kTaskRecords);
    holdup_run(handle_, recording_[Op::join], records);
    holdup_task(handle_, task.partition, task.round);
    samples_.tell_keys(handle_, std::array{recording_[Op::join]}, static_cast<int>(std::min(size, 100.0) * 32),
                       faults.heat(number_, begun));
    sleep_for(std::llround(size * faults.slowdown(number_, begun) * kTaskLength));
    sleep_for(faults.pauses(number_, begun, app_.age()));
    holdup_send(handle_, kDriver, 0, seq);
    holdup_wait(handle_, recording_[Op::exchange]);
    sleep_for(faults.delay(number_, kDriver, app_.age()));
    app_.to_driver.post({Note::Kind::done, number_, records});
  }

  Application& app_;
  WorkerId number_;
  Recording recording_;
  PlayedSamples samples_{number_};
  holdup_worker* handle_;
  Mailbox<std::optional<Task>> inbox_;
  std::future<Outcome> thread_;
};

class Driver {
 public:
  Driver(Settings settings, Scaling scaling)
      : app_{std::move(settings)},
        scaling_(std::move(scaling)),
        recording_(app_.settings, std::to_string(app_.start)),
        handle_(recording_.open_worker(kDriver, nullptr, "driver", "host-0")) {
    if (scaling_.coordinator) holdup_coordinate(recording_.job());
  }

  Outcome run(const Control& control) {
    control.on_start(outcome_.start = app_.start);
    for (Nanos due = 0; !control.stop && app_.age() < app_.settings.duration;) {
      rescale();
      if (slots_.empty()) due = app_.age() + kSliceLength;
      if (const Nanos early = due - app_.age(); early > 0) {
        holdup_wait(handle_, recording_[Op::source]);
        sleep_for(std::min(early, kSliceLength));
        continue;
      }
      play_round(scaling_.trigger > 0 ? due : app_.age());
      due += scaling_.trigger;
    }
    outcome_.length = app_.age();
    while (!slots_.empty()) release(slots_.begin()->first, HOLDUP_STOPPED);
    holdup_end(handle_);
    Outcome own;
    recording_.close(own);
    outcome_.add(own);
    for (const auto& executor : leaving_) outcome_.add(executor->join());
    return outcome_;
  }

 private:
  struct Slot {
    std::unique_ptr<Executor> executor;
    std::optional<std::uint32_t> partition;  // of the task that it has
    std::uint64_t seq = 0;
  };

  // The newest executors leave first.
  void rescale() {
    for (auto& steps = scaling_.steps; !steps.empty() && steps.begin()->first <= app_.age();
         steps.erase(steps.begin())) {
      while (slots_.size() > steps.begin()->second) release(slots_.rbegin()->first, HOLDUP_STOPPED);
      while (slots_.size() < steps.begin()->second) {
        last_number_ += kExecutorStride;
        if (scaling_.coordinator) holdup_vouch(recording_.job(), last_number_, 1);
        slots_.emplace(last_number_, Slot{std::make_unique<Executor>(app_, last_number_)});
      }
    }
    for (; !leaving_.empty() && leaving_.front()->has_stopped(); leaving_.pop_front())
      outcome_.add(leaving_.front()->join());
  }

  void release(WorkerId number, holdup_dismissal reason) {
    leaving_.emplace_back(std::move(slots_.at(number).executor))->stop();
    slots_.erase(number);
    if (scaling_.coordinator) holdup_dismiss(recording_.job(), number, reason);
  }

  // A round that loses the last executor is given up.
  void play_round(Nanos input) {
    std::vector<std::uint32_t> pending(kPartitions);
    std::iota(pending.rbegin(), pending.rend(), 0);
    std::uint64_t records = 0;
    holdup_run(handle_, recording_[Op::source], 0);
    for (std::uint32_t done = 0; done < kPartitions;) {
      if (slots_.empty()) return;
      deal(pending);
      holdup_wait(handle_, recording_[Op::exchange]);
      const Note note = app_.to_driver.take();
      Slot& slot = slots_.at(note.from);
      const std::uint32_t partition = std::exchange(slot.partition, std::nullopt).value_or(0);
      if (note.kind == Note::Kind::died) {
        holdup_run(handle_, recording_[Op::exchange], 0);
        pending.push_back(partition);
        release(note.from, HOLDUP_LOST);
        continue;
      }
      holdup_recv(handle_, note.from, 0, slot.seq++);
      records += note.records;
      ++done;
    }
    const Nanos latency = app_.age() - input;
    holdup_output_records(handle_, records, scaling_.trigger > 0 ? recording_.now() - latency : 0);
    outcome_.records += records;
    outcome_.latency.add(latency);
    ++round_;
  }

  void deal(std::vector<std::uint32_t>& pending) {
    for (auto& [number, slot] : slots_) {
      if (slot.partition || pending.empty()) continue;
      slot.partition = pending.back();
      holdup_send(handle_, number, 0, slot.seq);
      slot.executor->give({pending.back(), round_});
      pending.pop_back();
    }
  }

  Application app_;
  Scaling scaling_;  // the steps that are still to come
  Recording recording_;
  holdup_worker* handle_;
  std::map<WorkerId, Slot> slots_;
  std::list<std::unique_ptr<Executor>> leaving_;  // they deliver their last events
  WorkerId last_number_ = 0;
  std::uint32_t round_ = 0;
  Outcome outcome_;
};

}  // namespace

std::map<Nanos, std::uint32_t> parse_scale(std::string_view text) {
  std::map<Nanos, std::uint32_t> steps;
  for (const std::string_view step : split(text, ',')) {
    const std::size_t at = step.find('@');
    const double count = at == step.npos ? -1 : parse_number(step.substr(0, at));
    if (count < 0 || count > kMaxExecutors || count != std::floor(count))
      throw Error(fmt::format("--scale '{}': write each step like 8@10s, with 0 to {} executors", step, kMaxExecutors));
    steps[parse_duration(step.substr(at + 1))] = static_cast<std::uint32_t>(count);
  }
  return steps;
}

Outcome run_elastic_job(Settings settings, Scaling scaling, Control& control) {
  if (settings.workers > kMaxExecutors)
    throw Error(fmt::format("an elastic job has at most {} executors", kMaxExecutors));
  for (const Fault& fault : settings.faults.all) {
    const bool is_on_an_executor = (fault.worker == kDriver) != (fault.to == kDriver);
    if (!is_on_an_executor || (fault.worker + fault.to) % kExecutorStride != 0)
      throw Error(
          "an elastic job's faults are on its executors, workers 1000, 2000 and so on, or on their links with worker "
          "0");
  }
  scaling.steps.try_emplace(0, std::exchange(settings.workers, 0));
  return Driver(std::move(settings), std::move(scaling)).run(control);
}

}  // namespace holdup::synth
