// Records a million events from each of 72 workers within one slice, then prints how many were acknowledged, how many
// refused, and the library's reason.
#include <holdup/holdup.h>

#include <array>
#include <chrono>
#include <iostream>
#include <thread>

int main() {
  constexpr std::uint32_t kWorkers = 72, kEvents = 1'000'000;
  constexpr std::int64_t kSecond = 1'000'000'000;
  // The recording takes 5 s of a core, and must be done before the window closes, on busy cores too.
  const std::int64_t start = (std::time(nullptr) + 20) * kSecond;
  // Each ring holds all of its worker's events, or waiting for room would take most of that time.
  const holdup_options options{
      .size = sizeof options, .job = "flood", .workers = kWorkers, .ring_events = 1U << 20U, .paced_from_ns = start};
  holdup_job* job = holdup_open(&options);
  for (std::uint32_t number = 0; number < kWorkers; ++number) {
    holdup_worker* worker = holdup_worker_open(job, number, nullptr, nullptr, nullptr);
    for (std::uint32_t i = 0; i < kEvents; ++i) {
      while (holdup_room(worker) < 2) std::this_thread::yield();
      holdup_run_at(worker, start + i, HOLDUP_NO_OP, 1);
    }
    holdup_end_at(worker, start + kEvents);
  }
  holdup_counters counters{};
  std::array<char, 256> problem{};
  do {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    holdup_read_counters(job, &counters);
    holdup_problem(job, problem.data(), problem.size());
  } while (counters.buffered > 0);
  holdup_close(job, 0, &counters);
  std::cout << counters.acknowledged << ' ' << counters.refused << ' ' << problem.data() << '\n';
}
