// holdup.h for C++11 and later: handles that close themselves. Nothing here throws. A handle that could not be opened,
// or was moved from, is empty and ignores every call.
#ifndef HOLDUP_HOLDUP_HPP
#define HOLDUP_HOLDUP_HPP

#include <cstdint>
#include <exception>
#include <memory>
#include <string>
#include <utility>

#include "holdup.h"

namespace holdup {
// So that these names cannot meet those inside the library at link time.
inline namespace v1 {

using Operator = holdup_op;

// Ends the worker when it is destroyed, which must be before its job is. If an exception destroys it, the worker is
// reported as silent, as after a crash.
class Worker {
 public:
  explicit Worker(holdup_worker* handle = nullptr) : handle_(handle) { errands().set(this, unwinding()); }
  Worker(Worker&& other) noexcept : handle_(std::move(other.handle_)) { errands().set(this, errands().has(&other)); }
  Worker& operator=(Worker&& other) noexcept {
    if (this != &other && errands().has(this)) end();
    if (other.handle_ && !errands().has(&other)) errands().set(this, false);
    handle_ = std::move(other.handle_);
    return *this;
  }
  ~Worker() {
    if (errands().has(this)) end();
    errands().set(this, false);
  }

  void run(Operator op, std::uint64_t records = 0) { holdup_run(get(), op, records); }
  void add_records(std::uint64_t records) { holdup_add_records(get(), records); }
  void task(std::int64_t partition, std::int64_t round = HOLDUP_UNTOLD) { holdup_task(get(), partition, round); }
  void key(Operator op, const std::string& key, std::uint64_t records = 1) {
    holdup_key(get(), op, key.data(), key.size(), records);
  }
  void wait(Operator op = HOLDUP_NO_OP) { holdup_wait(get(), op); }
  void wait_for(Operator op, Operator system) { holdup_wait_for(get(), op, system); }
  void wait_on(Operator op, std::uint32_t on) { holdup_wait_on(get(), op, on); }
  void wait_group(Operator op, std::uint32_t group, std::uint64_t seq) { holdup_wait_group(get(), op, group, seq); }
  void awaits(std::uint32_t from, std::uint32_t ch, std::uint64_t seq = HOLDUP_NEXT_SEQ) {
    holdup_awaits(get(), from, ch, seq);
  }
  void send(std::uint32_t to, std::uint32_t ch, std::uint64_t seq) { holdup_send(get(), to, ch, seq); }
  void recv(std::uint32_t from, std::uint32_t ch, std::uint64_t seq) { holdup_recv(get(), from, ch, seq); }
  void take(std::uint32_t producer, std::int64_t made_t = 0) { holdup_take(get(), producer, made_t); }
  void output() { holdup_output(get()); }
  void output(std::uint64_t records, std::int64_t input_t = 0) { holdup_output_records(get(), records, input_t); }
  void backlog(std::uint64_t records) { holdup_backlog(get(), records); }
  void lost(std::uint64_t events) { holdup_lost(get(), events); }
  void set_thread(std::int32_t thread = holdup_this_thread()) { holdup_set_thread(get(), thread); }
  void end() { holdup_end(handle_.release()); }

  // For the _at calls.
  holdup_worker* get() const {
    if (errands().count > 0 && !unwinding()) errands().count = 0;
    return handle_.get();
  }
  explicit operator bool() const { return handle_ != nullptr; }

 private:
#ifdef __cpp_lib_uncaught_exceptions
  static bool unwinding() { return std::uncaught_exceptions() > 0; }
#else
  static bool unwinding() { return std::uncaught_exception(); }
#endif

  // The objects that destructors have made for tasks of their own, which the exception did not cut short. One that is
  // still there when the thread goes on has outlived its destructor.
  struct Errands {
    static constexpr int kMost = 64;

    int find(const Worker* worker) const {
      int place = 0;
      while (place < count && workers[place] != worker) ++place;
      return place;
    }
    bool has(const Worker* worker) const { return find(worker) < count; }
    void set(const Worker* worker, bool is_one) {
      const int place = find(worker);
      if (place < count) workers[place] = workers[--count];
      if (is_one && count < kMost) workers[count++] = worker;
    }

    int count;
    const Worker* workers[kMost];
  };
  static Errands& errands() {
    static thread_local Errands of_thread;
    return of_thread;
  }

  // It has no members, as programs that were built with an earlier header share the class's size.
  struct End {
    void operator()(holdup_worker* worker) const { unwinding() ? holdup_abandon(worker) : holdup_end(worker); }
  };
  std::unique_ptr<holdup_worker, End> handle_;
};

static_assert(sizeof(Worker) == sizeof(holdup_worker*), "its size is part of v1");

// Must be destroyed before its job.
class Relay {
 public:
  explicit Relay(holdup_relay* handle = nullptr) : handle_(handle) {}

  void send(std::uint32_t from, std::uint32_t to, std::uint32_t ch, std::uint64_t seq) {
    holdup_relay_send(get(), from, to, ch, seq);
  }
  holdup_relay* get() const { return handle_.get(); }

 private:
  struct Close {
    void operator()(holdup_relay* relay) const { holdup_relay_close(relay); }
  };
  std::unique_ptr<holdup_relay, Close> handle_;
};

class Job {
 public:
  static constexpr std::uint32_t kFlushMs = 2000;

  Job() = default;
  // This fills in `options.size`. If the job is empty afterwards, holdup_error() says why.
  explicit Job(holdup_options options) {
    options.size = sizeof options;
    handle_.reset(holdup_open(&options));
  }
  Job(const char* name, std::uint32_t workers) : Job(options_for(name, workers)) {}

  void should_run() { holdup_should_run(get()); }

  Operator op(const char* name) { return holdup_operator(get(), name); }
  Worker worker(std::uint32_t number, const char* name = nullptr, const char* process = nullptr,
                const char* host = nullptr) {
    return Worker(holdup_worker_open(get(), number, name, process, host));
  }
  Relay relay() { return Relay(holdup_relay_open(get())); }

  bool vouch(std::uint32_t first, std::uint32_t count = 1) { return holdup_vouch(get(), first, count) != 0; }
  bool adopt(std::uint32_t first, std::uint32_t count = 1) { return holdup_adopt(get(), first, count) != 0; }
  bool dismiss(std::uint32_t number, holdup_dismissal reason) { return holdup_dismiss(get(), number, reason) != 0; }
  bool coordinate() { return holdup_coordinate(get()) != 0; }

  std::int64_t now() const { return holdup_now(get()); }
  void vital(std::uint32_t number, holdup_sign sign, std::uint64_t value) { holdup_vital(get(), number, sign, value); }
  void frame(std::uint32_t number, const char* text) { holdup_frame(get(), number, text); }
  // A null name ends the planned work.
  void planned(std::uint32_t number, const char* name, std::uint64_t limit_ms = 0) {
    holdup_planned(get(), number, name, limit_ms);
  }
  void stack(std::uint32_t number, const char* const* frames, std::uint32_t count, std::uint32_t own = 0,
             const char* remote = nullptr) {
    holdup_stack(get(), number, frames, count, own, remote);
  }
  void runtime_paused(bool paused) { holdup_runtime_paused(get(), paused ? 1 : 0); }

  holdup_counters counters() const {
    holdup_counters counters;
    holdup_read_counters(get(), &counters);
    return counters;
  }
  // Destruction does this too.
  holdup_counters close(std::uint32_t flush_ms = kFlushMs) {
    holdup_counters counters;
    holdup_close(handle_.release(), flush_ms, &counters);
    return counters;
  }

  holdup_job* get() const { return handle_.get(); }
  explicit operator bool() const { return handle_ != nullptr; }

 private:
  struct Close {
    void operator()(holdup_job* job) const { holdup_close(job, kFlushMs, nullptr); }
  };
  static holdup_options options_for(const char* name, std::uint32_t workers) {
    holdup_options options{};
    options.job = name;
    options.workers = workers;
    return options;
  }

  std::unique_ptr<holdup_job, Close> handle_;
};

}  // namespace v1
}  // namespace holdup

#endif
