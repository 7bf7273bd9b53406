// A job that only computes, to measure what recording costs it.  Usage: fault_busy_job SECONDS BUFFER_BYTES
//
// One thread does the same stretch of work over and over, with and without recording in turn, so that a busy machine
// slows both alike. While recording it makes about 150,000 events a second. It prints its figures as JSON.
#include <fmt/format.h>
#include <holdup/holdup.h>
#include <sys/resource.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <string>
#include <vector>

namespace {

constexpr double kEventsPerSecond = 150'000;
constexpr std::uint64_t kRoundsPerStretch = 100, kEventsPerRound = 4;

double seconds(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

// getrusage would count the peak of the process that started this one.
std::int64_t peak_bytes() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "VmHWM:";) continue;
  std::int64_t kib = 0;
  status >> kib;
  return kib * 1024;
}

// How often this thread has gone to sleep. A median would hide a rare, long wait.
std::int64_t waits() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

[[gnu::noinline]] void compute(std::uint64_t steps) {
  static volatile std::uint64_t result = 1;
  std::uint64_t value = result;
  for (std::uint64_t i = 0; i < steps; ++i) value = (value ^ (value >> 29)) * 0x9e3779b97f4a7c15;
  result = value;
}

// Returns how long it took. It does not call the library at all if `worker` is null.
double stretch(holdup_worker* worker, holdup_op op, std::uint64_t steps_per_round) {
  static std::uint64_t seq = 0;
  const double began = seconds();
  for (std::uint64_t round = 0; round < kRoundsPerStretch; ++round) {
    if (worker != nullptr) {
      holdup_send(worker, 0, 0, ++seq);
      holdup_wait(worker, op);
      holdup_recv(worker, 0, 0, seq);
      holdup_run(worker, op, seq % 100);
    }
    compute(steps_per_round);
  }
  return seconds() - began;
}

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

std::uint64_t calibrate_steps() {
  constexpr std::uint64_t kTrialSteps = 10'000;
  std::vector<double> trials(21);
  for (double& trial : trials) trial = stretch(nullptr, HOLDUP_NO_OP, kTrialSteps);
  return static_cast<std::uint64_t>(kTrialSteps * kRoundsPerStretch * kEventsPerRound / kEventsPerSecond /
                                    median(trials));
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 3) return 2;
  const double duration = std::stod(argv[1]);
  const std::uint64_t steps = calibrate_steps();
  const std::int64_t bytes_before = peak_bytes();
  const holdup_options options{
      .size = sizeof(holdup_options), .job = "busy", .workers = 1, .buffer_bytes = std::stoul(argv[2])};
  const double opening = seconds();
  holdup_job* job = holdup_open(&options);
  holdup_worker* worker = holdup_worker_open(job, 0, nullptr, nullptr, nullptr);
  const holdup_op op = holdup_operator(job, "compute");

  std::vector<double> slowdowns;
  const double began = seconds();
  const std::int64_t waits_before = waits();
  while (seconds() < began + duration)
    slowdowns.push_back(stretch(worker, op, steps) / stretch(nullptr, op, steps) - 1);
  const std::int64_t waited = waits() - waits_before;
  const double ended = seconds();
  const double shipper_cores = (seconds(CLOCK_PROCESS_CPUTIME_ID) - seconds(CLOCK_THREAD_CPUTIME_ID)) / duration;
  holdup_counters counters;
  holdup_close(job, 5000, &counters);
  fmt::print(R"({{"slowdown_percent":{:.2f},"shipper_percent_of_a_core":{:.2f},"close_s":{:.3f},"grew_bytes":{},)"
             R"("open_s":{:.3f},"waits":{},)"
             R"("made":{},"recorded":{},"acknowledged":{},"dropped":{},"refused":{},"buffered":{}}})"
             "\n",
             100 * median(slowdowns), 100 * shipper_cores, seconds() - ended, peak_bytes() - bytes_before,
             began - opening, waited, slowdowns.size() * kRoundsPerStretch * kEventsPerRound, counters.recorded,
             counters.acknowledged, counters.dropped, counters.refused, counters.buffered);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
