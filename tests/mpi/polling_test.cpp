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

// A loop that seems to block for 100 ms between its polls.
class Blocking : public testing::Test {
 protected:
  Blocking() { polling_.failed(0, 0); }

  bool idle_after(Nanos work) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    for (const Nanos until = cpu_time() + work; cpu_time() < until;) {
    }
    now_ += 100'000'000;
    return polling_.failed(now_, now_).value().idle;
  }

 private:
  Polling polling_{/*polls_yield=*/false};
  Nanos now_ = 0;
};

TEST_F(Blocking, WorkBetweenPollsIsWorkHoweverLongItsReadsBlock) {
  for (int poll = 0; poll < 3; ++poll) EXPECT_FALSE(idle_after(1'000'000));
}

TEST_F(Blocking, OneCostlyWakeDoesNotEndAWaitButWorkDoes) {
  for (int poll = 0; poll < 50; ++poll) idle_after(0);
  EXPECT_TRUE(idle_after(300'000));
  EXPECT_FALSE(idle_after(3'000'000));
  EXPECT_FALSE(idle_after(1'000'000));
}

}  // namespace
}  // namespace holdup::mpi
