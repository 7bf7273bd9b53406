// What the verdict costs for a job of thousands of workers.
#include <gtest/gtest.h>

#include <ctime>

#include "analysis/script.hpp"

namespace holdup::analysis {
namespace {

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
  const std::clock_t began = std::clock();
  reports(script, kPlayed);
  return static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
}

TEST(LargeJob, SkewsCostAboutAsMuchAsSlowWorkers) { EXPECT_LT(seconds_to_report(300), 3 * seconds_to_report(100)); }

}  // namespace
}  // namespace holdup::analysis
