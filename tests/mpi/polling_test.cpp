#include "polling.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace holdup::mpi {
namespace {

// Whether a loop is waiting when its poll gives the core to a rival for 4 ms.
bool idle_with(Nanos between_polls) {
  Polling polling(/*polls_yield=*/true);
  polling.failed(0, 0);
  return polling.failed(between_polls, between_polls + 4'000'000).value().idle;
}

TEST(Polling, AnEmptyLoopThatYieldsItsCoreIsWaiting) { EXPECT_TRUE(idle_with(2'000)); }

TEST(Polling, WorkBetweenPollsIsWorkHoweverLongTheyYield) { EXPECT_FALSE(idle_with(1'000'000)); }

Nanos cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

TEST(Polling, WorkBetweenPollsIsWorkHoweverLongItsReadsBlock) {
  Polling polling(/*polls_yield=*/false);
  polling.failed(0, 0);
  for (const Nanos now : {100'000'000, 200'000'000, 300'000'000}) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    for (const Nanos until = cpu_time() + 1'000'000; cpu_time() < until;) {
    }
    EXPECT_FALSE(polling.failed(now, now).value().idle);
  }
}

}  // namespace
}  // namespace holdup::mpi
