// A job that is quiet but for one slice in every other window, which is full of one kind of event at 60 million a
// second. The last has more outside systems than a report can name. Prints how many events were acknowledged.
// Usage: fault_burst JOB
#include <fmt/format.h>
#include <holdup/holdup.h>

#include <chrono>
#include <functional>
#include <thread>
#include <vector>

namespace {

using std::chrono::nanoseconds;
using std::chrono::system_clock;

constexpr std::uint32_t kWorkers = 400, kEvents = 15'000, kNamesEach = 8;
constexpr std::int64_t kSlice = 100'000'000, kWindow = 10 * kSlice;
// It records this far ahead, so that a burst is delivered in time on a busy machine.
constexpr std::int64_t kLead = 2 * kWindow;

struct Worker {
  holdup_worker* handle = nullptr;
  std::uint32_t number = 0;
  std::vector<holdup_op> names;

  std::uint32_t next() const { return (number + 1) % kWorkers; }
  std::uint32_t previous() const { return (number + kWorkers - 1) % kWorkers; }
};

using Kind = std::function<void(const Worker&, std::int64_t time, std::uint32_t i)>;

std::vector<Kind> kinds(holdup_op op) {
  return {
      [=](const Worker& w, auto t, auto i) { holdup_wait_group_at(w.handle, t, op, w.number, i); },
      [=](const Worker& w, auto t, auto i) { holdup_wait_group_at(w.handle, t, op, kWorkers, i); },
      [=](const Worker& w, auto t, auto i) { holdup_send_at(w.handle, t, w.next(), i, 1); },
      [=](const Worker& w, auto t, auto i) {
        i % 2 == 0 ? holdup_wait_at(w.handle, t, op) : holdup_recv_at(w.handle, t, w.previous(), i, 1);
      },
      [=](const Worker& w, auto t, auto i) {
        i % 2 == 0 ? holdup_wait_on_at(w.handle, t, op, w.next()) : holdup_run_at(w.handle, t, op, i);
      },
      [=](const Worker& w, auto t, auto i) {
        i % 2 == 0 ? holdup_wait_at(w.handle, t, op) : holdup_output_at(w.handle, t);
      },
      [=](const Worker& w, auto t, auto i) {
        if (i < kNamesEach * kNamesEach)
          holdup_wait_for_at(w.handle, t, w.names[i / kNamesEach], w.names[i % kNamesEach]);
      },
  };
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const std::int64_t start = (nanoseconds(system_clock::now().time_since_epoch()).count() + kLead) / kWindow * kWindow;
  holdup_options options{sizeof options, argv[1], kWorkers};
  options.paced_from_ns = start;
  options.buffer_bytes = 1U << 30U;
  options.ring_events = 4 * kEvents;
  holdup_job* job = holdup_open(&options);
  if (job == nullptr) return 2;
  const holdup_op op = holdup_operator(job, "work");
  std::vector<Worker> workers;
  for (std::uint32_t number = 0; number < kWorkers; ++number) {
    Worker& worker = workers.emplace_back(Worker{holdup_worker_open(job, number, nullptr, nullptr, nullptr), number});
    for (std::uint32_t i = 0; i < kNamesEach; ++i) {
      worker.names.push_back(holdup_operator(job, fmt::format("{:01024}", number * kNamesEach + i).c_str()));
    }
  }
  std::int64_t time = start;
  for (const Kind& kind : kinds(op)) {
    for (int slice = 0; slice < 20; ++slice, time += kSlice) {
      std::this_thread::sleep_until(system_clock::time_point(nanoseconds(time - kLead)));
      for (const Worker& worker : workers) {
        for (std::uint32_t i = 0; slice == 15 && i < kEvents; ++i) kind(worker, time + i * (kSlice / 2 / kEvents), i);
        holdup_run_at(worker.handle, time + kSlice / 2, op, 1);
        holdup_output_at(worker.handle, time + kSlice / 2 + 1);
        holdup_advance(worker.handle, time + kSlice);
      }
    }
  }
  for (const Worker& worker : workers) holdup_end_at(worker.handle, time);
  holdup_counters counters;
  holdup_close(job, 30'000, &counters);
  fmt::print("{}\n", counters.acknowledged);
}
