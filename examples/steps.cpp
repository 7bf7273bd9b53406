// Four threads do a step of work each and meet at a barrier. Worker 2 is three times slower.
// Usage: example_steps JOB SECONDS
#include <unistd.h>

#include <barrier>
#include <chrono>
#include <cstdio>
#include <holdup/holdup.hpp>
#include <string>
#include <thread>
#include <vector>

using namespace std::chrono_literals;

int main(int argc, char** argv) {
  constexpr std::uint32_t kWorkers = 4, kSlow = 2, kEveryone = 0, kBatch = 100;
  if (argc != 3) {
    std::fputs("Usage: example_steps JOB SECONDS\n", stderr);
    return 2;
  }
  const std::int64_t steps = std::chrono::seconds(std::stoi(argv[2])) / 30ms;
  const std::string run = std::to_string(getpid());  // tells this launch from the last

  holdup::Job job({.job = argv[1], .workers = kWorkers, .run = run.c_str()});
  const holdup::Operator update = job.op("update");

  std::barrier barrier(kWorkers);
  const auto work = [&](std::uint32_t number) {
    holdup::Worker worker = job.worker(number);
    for (std::int64_t step = 0; step < steps; ++step) {
      worker.run(update, kBatch);
      std::this_thread::sleep_for(number == kSlow ? 30ms : 10ms);  // the work
      worker.wait_group(update, kEveryone, step);
      barrier.arrive_and_wait();
    }
  };
  std::vector<std::jthread> threads;
  for (std::uint32_t number = 0; number < kWorkers; ++number) threads.emplace_back(work, number);
}
