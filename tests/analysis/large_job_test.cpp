// What the verdict costs for a job of thousands of workers.
#include <gtest/gtest.h>

#include <ctime>

#include "analysis/script.hpp"

namespace holdup::analysis {
namespace {

// Of CPU time, for a stage in which some workers have three times the records.
double seconds_to_report(WorkerId with_more) {
  constexpr WorkerId kCrowd = 8000;
  constexpr int kPlayed = 2;
  Script script(kCrowd);
  for (WorkerId id = 0; id < kCrowd; ++id) {
    const int share = id < with_more ? 3 : 1;
    for (Nanos now = 0; now < kPlayed * kSecond; now += ms(200)) {
      script.run(id, now, "task", 100 * share);
      script.wait(id, now + share * ms(65));
    }
  }
  const std::clock_t began = std::clock();
  reports(script, kPlayed);
  return static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
}

TEST(LargeJob, ThousandsOfSkewsCostUnderFiveTimesOne) { EXPECT_LT(seconds_to_report(3900), 5 * seconds_to_report(1)); }

}  // namespace
}  // namespace holdup::analysis
