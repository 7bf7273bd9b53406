// One sample for cost.py: a process whose threads each record 150,000 events a second to the cluster that the
// environment names. It prints its figures as JSON.
//
//   client_job JOB THREADS SECONDS STEPS [CORE...]
//
// With STEPS, a thread computes for that many steps before each event and never sleeps; with 0 it sleeps between bursts
// of events. The threads take the cores in turn, and the shipper stays on those that the process was started on.
#include <unistd.h>

#include <cstdio>

#include "measuring.hpp"

namespace holdup {
namespace {

constexpr Nanos kSettlingTime = 300 * kMillisecond;  // connecting and joining are paid once, and are left out

// Hashes keys, and counts them in a table that is as large as a core's own cache or half of it, so that what the
// library evicts is felt.
class Aggregation {
 public:
  void work(std::uint64_t steps) {
    std::uint64_t key = key_;
    for (; steps > 0; --steps) {
      for (int round = 0; round < kHashRounds; ++round) key = (key ^ key >> 29U) * 0x9E3779B97F4A7C15;
      key += ++counts_[key >> (64 - kKeyBits)];
    }
    key_ = key;
  }

 private:
  static constexpr unsigned kKeyBits = 16;
  static constexpr int kHashRounds = 32;
  std::vector<std::uint64_t> counts_ = std::vector<std::uint64_t>(1U << kKeyBits);
  std::uint64_t key_ = 1;
};

struct Thread {
  // The work is fixed, and the time that it takes is the result.
  void compute(const Worker& worker, std::uint64_t steps) {
    const Nanos began = read_clock(CLOCK_MONOTONIC);
    for (const Timed& event : load) {
      aggregation.work(steps);
      record(worker.get(), event);
    }
    events_per_s = 1.0 * kSecond * load.size() / (read_clock(CLOCK_MONOTONIC) - began);
  }

  std::vector<Timed> load;
  Aggregation aggregation;
  Recording recording;
  double events_per_s = 0;
  alignas(64) std::thread thread;
};

void sample(const char* name, std::uint32_t count, Nanos length, std::uint64_t steps, std::span<char*> cores) {
  std::vector<Thread> threads(count);
  for (Thread& each : threads) each.load = HonestLoad(kJobWorkers, 0, 1, std::random_device()()).until(length);
  Job job(name, kJobWorkers);
  add_operators(job);
  std::vector<Worker> workers;
  for (WorkerId id = 0; id < count; ++id) workers.push_back(job.worker(id));
  std::this_thread::sleep_for(std::chrono::nanoseconds(kSettlingTime));

  const Nanos cpu_before = shipper_cpu();
  for (WorkerId id = 0; id < count; ++id) {
    threads[id].thread = std::thread([&, id, &self = threads[id]] {
      if (!cores.empty()) move_to(std::stoi(cores[id % cores.size()]));
      if (steps > 0) return self.compute(workers[id], steps);
      self.recording = record_in_bursts(std::span(workers).subspan(id, 1), self.load);
    });
  }
  double events = 0, events_per_s = 0, recording_ns = 0;
  for (Thread& each : threads) {
    each.thread.join();
    events += each.load.size();
    events_per_s += each.events_per_s / count;
    recording_ns += (each.recording.on_ns - each.recording.off_ns) / count;
  }
  // Until the last event is acknowledged, so that all of the shipper's work is counted.
  workers.clear();
  for (int tries = 0; tries < 5000 && job.counters().buffered > 0; ++tries) usleep(1000);
  const double shipping_ns = (shipper_cpu() - cpu_before) / events;
  std::printf(
      R"({"events": %.0f, "acknowledged": %lu, "events_per_s": %.1f, "recording_ns": %.2f, "shipping_ns": %.2f})"
      "\n",
      events, job.close().acknowledged, events_per_s, recording_ns, shipping_ns);
}

}  // namespace
}  // namespace holdup

int main(int argc, char** argv) {
  if (argc < 5) {
    std::fputs("usage: client_job JOB THREADS SECONDS STEPS [CORE...]\n", stderr);
    return EXIT_FAILURE;
  }
  holdup::sample(argv[1], std::stoul(argv[2]), std::stol(argv[3]) * holdup::kSecond, std::stoul(argv[4]),
                 {argv + 5, argv + argc});
}
