#include "wire/offset_estimator.hpp"

#include <gtest/gtest.h>

namespace holdup::wire {
namespace {

constexpr Nanos kTrueOffset = 20 * kMillisecond;

// A ping at `now` whose reply takes `delay` longer than its request.
void measure(OffsetEstimator& estimator, Nanos now, Nanos delay, Nanos offset = kTrueOffset) {
  estimator.add(now, now + 200 * kMicrosecond + delay, now + 100 * kMicrosecond + offset);
}

TEST(OffsetEstimator, AQuickRoundTripOutlastsAMinuteOfLopsidedOnes) {
  OffsetEstimator estimator;
  measure(estimator, 0, 0);
  for (Nanos now = kSecond; now <= 60 * kSecond; now += 200 * kMillisecond) measure(estimator, now, 125 * kMillisecond);
  EXPECT_EQ(estimator.best()->offset, kTrueOffset);
  EXPECT_GE(estimator.best()->uncertainty, drift_in(60 * kSecond));
  EXPECT_LT(estimator.best()->uncertainty, 10 * kMillisecond);
}

TEST(OffsetEstimator, FollowsAClockThatIsSet) {
  OffsetEstimator estimator;
  measure(estimator, 0, 0);
  measure(estimator, kSecond, kMillisecond, 5 * kSecond);
  EXPECT_NEAR(estimator.best()->offset, 5 * kSecond, estimator.best()->uncertainty);
}

}  // namespace
}  // namespace holdup::wire
