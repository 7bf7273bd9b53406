#include "polling.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace holdup::mpi
