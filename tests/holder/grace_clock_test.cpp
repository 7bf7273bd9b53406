#include "holder/grace_clock.hpp"

#include <gtest/gtest.h>

namespace holdup::holder {
namespace {

class GraceClockTest : public testing::Test {
 protected:
  GraceClockTest() { run(kSecond); }

  // Returns how much grace passed, with `each_second` done once a second.
  Nanos run(
      Nanos duration, const std::function<void()>& each_second = [] {}, bool accepting = true) {
    const Nanos before = clock.reading();
    for (Nanos passed = 0; passed < duration; passed += GraceClock::kTick) {
      if (passed % kSecond == 0) each_second();
      now += GraceClock::kTick;
      clock.tick(now, accepting, window_at(now));
    }
    return clock.reading() - before;
  }

  GraceClock clock;
  Nanos now = 1000 * kSecond;
};

TEST_F(GraceClockTest, KeepsTimeWhileTheHolderIsWell) { EXPECT_EQ(run(5 * kSecond), 5 * kSecond); }

TEST_F(GraceClockTest, DoesNotCountAPauseOrAnOutage) {
  now += 60 * kSecond;
  EXPECT_LT(run(kSecond), kSecond);
  EXPECT_EQ(run(
                5 * kSecond, [] {}, false),
            0);
}

TEST_F(GraceClockTest, WaitsForAnOutagesBacklogButNotForAWorkerThatIsAlwaysLate) {
  const WindowId before_outage = window_at(now);
  run(
      10 * kSecond, [] {}, false);
  EXPECT_LT(run(5 * kSecond, [&] { clock.took_segment(now, before_outage); }), 5 * kSecond);
  EXPECT_EQ(run(5 * kSecond, [&] { clock.took_segment(now, window_at(now) - 3); }), 5 * kSecond);
}

TEST_F(GraceClockTest, WaitsForANewGenerationsBacklogOnlyIfItIsLong) {
  const WindowId opened = window_at(now) - 1;
  EXPECT_EQ(run(2 * kSecond, [&] { clock.took_segment(now, opened - 3, opened); }), 2 * kSecond);
  EXPECT_LT(run(2 * kSecond, [&] { clock.took_segment(now, opened - 30, opened); }), 2 * kSecond);
  run(
      kSecond, [] {}, false);
  run(kSecond);
  EXPECT_LT(run(2 * kSecond, [&] { clock.took_segment(now, opened - 3, opened); }), 2 * kSecond);
}

TEST_F(GraceClockTest, StaysSlowBetweenTheRetriesOfASourceThatWasTurnedAway) {
  const Nanos passed = run(20 * kSecond, [&] { clock.fell_behind(now); });
  EXPECT_GT(passed, 0);
  EXPECT_LT(passed, 7 * kSecond);
}

TEST_F(GraceClockTest, WithholdsTimeOnlyFromAWindowThatIsKeptOutAndThoseBehindIt) {
  const WindowId next = window_at(now) - 5, refused = next + 2;
  clock.lacked_room(now, refused, next, false);
  EXPECT_EQ(run(kSecond / 2), kSecond / 2);
  EXPECT_EQ(clock.withheld_from(refused - 1), 0);
  EXPECT_EQ(clock.withheld_from(refused), GraceClock::kTick * 3 / 4);
  EXPECT_EQ(clock.withheld_from(refused + 1), GraceClock::kTick * 3 / 4);
  run(kSecond);
  EXPECT_EQ(clock.withheld_from(refused), 0);
}

TEST_F(GraceClockTest, WithholdsAllTimeFromAWindowThatIsKeptOutWhileEarlierReportsAreDue) {
  const WindowId next = window_at(now) - 5;
  clock.lacked_room(now, next, next, false);
  now += GraceClock::kTick;
  clock.tick(now, true, window_at(now), true);
  EXPECT_EQ(clock.withheld_from(next), GraceClock::kTick);
}

TEST_F(GraceClockTest, ExpectsWhatItTurnedAwayThroughAnOutageAndForAsLongAsItArrives) {
  const WindowId refused = window_at(now) - 3;
  clock.lacked_room(now, refused, refused - 1, false);
  now += 60 * kSecond;
  run(kSecond);
  EXPECT_FALSE(clock.expects_more_of(refused - 1));
  EXPECT_TRUE(clock.expects_more_of(refused));
  for (int slice = 0; slice < 50; ++slice) run(GraceClock::kTick, [&] { clock.took_segment(now, refused); });
  EXPECT_TRUE(clock.expects_more_of(refused + 1));
  run(kSecond);
  EXPECT_FALSE(clock.expects_more_of(refused + 1));
}

}  // namespace
}  // namespace holdup::holder
