// What the client library's benchmarks share.
#pragma once

#include <pthread.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <span>
#include <thread>

#include "holdup/holdup.hpp"
#include "segment/honest_load.hpp"

namespace holdup {

using segment::Kind;
using segment::test::HonestLoad;
using segment::test::Timed;

// The load's messages go to this many workers.
inline constexpr std::uint32_t kJobWorkers = 400;

inline Nanos read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

inline void move_to(int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  pthread_setaffinity_np(pthread_self(), sizeof cores, &cores);
}

// With its system calls and wake-ups.
inline Nanos shipper_cpu() {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    Nanos cpu = 0;
    std::ifstream(thread.path() / "comm") >> name;
    std::ifstream(thread.path() / "schedstat") >> cpu;
    if (name == "holdup-shipper") return cpu;
  }
  return 0;
}

inline double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

inline void add_operators(Job& job) {
  for (segment::OpId op = 1; op <= HonestLoad::kOperators; ++op) job.op(HonestLoad::op_name(op).data());
}

inline void record(holdup_worker* worker, const Timed& event) {
  switch (event.kind) {
    case Kind::run:
      return holdup_run(worker, event.label, event.value);
    case Kind::wait:
      return holdup_wait(worker, event.label);
    case Kind::wait_on:
      return holdup_wait_on(worker, event.label, event.peer);
    case Kind::send:
      return holdup_send(worker, event.peer, event.label, event.value);
    case Kind::recv:
      return holdup_recv(worker, event.peer, event.label, event.value);
    default:
      return holdup_output(worker);
  }
}

// What the recording loop takes for each event, with the library on and off.
struct Recording {
  double on_ns = 0, off_ns = 0;
};

// Gives every worker the load at its own pace, a millisecond's worth at a time. The result is of the median burst,
// which leaves out those in which the thread lost its core.
inline Recording record_in_bursts(std::span<const Worker> workers, const std::vector<Timed>& load) {
  std::vector<double> burst_costs, empty_costs;
  const Nanos began = read_clock(CLOCK_MONOTONIC);
  for (auto first = load.begin(); first != load.end();) {
    const Nanos until = first->time + kMillisecond;
    const auto last = std::ranges::find_if(first, load.end(), [&](const Timed& event) { return event.time >= until; });
    std::this_thread::sleep_for(std::chrono::nanoseconds(began + until - read_clock(CLOCK_MONOTONIC)));
    const auto time_burst = [&](holdup_worker* worker) {
      const Nanos before = read_clock(CLOCK_MONOTONIC);
      for (auto event = first; event != last; ++event) record(worker, *event);
      return 1.0 * (read_clock(CLOCK_MONOTONIC) - before) / (last - first);
    };
    for (const Worker& worker : workers) burst_costs.push_back(time_burst(worker.get()));
    empty_costs.push_back(time_burst(nullptr));
    first = last;
  }
  return {median(burst_costs), median(empty_costs)};
}

}  // namespace holdup
