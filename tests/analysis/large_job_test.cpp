// What the verdict costs for a job of thousands of workers.
#include <gtest/gtest.h>

#include <algorithm>
#include <ctime>

#include "analysis/script.hpp"

// Under a sanitizer, the times would be mostly its own.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
namespace holdup::analysis {
namespace {

double cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec * kSecond + time.tv_nsec) / kSecond;
}

// Of CPU time, for a stage in which nearly half of the workers take three times as long, over so many records.
double seconds_to_report(std::uint64_t their_records) {
  constexpr WorkerId kCrowd = 8000;
  constexpr int kPlayed = 2;
  Script script(kCrowd);
  for (WorkerId id = 0; id < kCrowd; ++id) {
    const bool longer = id < 3900;
    for (Nanos now = 0; now < kPlayed * kSecond; now += ms(200)) {
      script.run(id, now, "task", longer ? their_records : 100);
      script.wait(id, now + ms(longer ? 195 : 65));
    }
  }
  const double began = cpu_seconds();
  reports(script, kPlayed);
  return cpu_seconds() - began;
}

TEST(LargeJob, SkewsCostAboutAsMuchAsSlowWorkers) {
  std::vector<double> skewed, slow;
  for (int turn = 0; turn < 3; ++turn) {
    skewed.push_back(seconds_to_report(300));
    slow.push_back(seconds_to_report(100));
  }
  EXPECT_LT(std::ranges::min(skewed) / std::ranges::min(slow), 3);
}

}  // namespace
}  // namespace holdup::analysis
#endif
