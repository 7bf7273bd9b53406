#include "synth/faults.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace holdup::synth {
namespace {

Faults faults(std::initializer_list<const char*> specs) {
  Faults parsed;
  for (const char* spec : specs) parsed.all.push_back(parse_fault(spec, 8));
  return parsed;
}

TEST(Faults, ApplyBetweenAtAndUntilAndCombine) {
  const Faults both = faults({"straggler:worker=3,factor=3,at=10s,until=20s", "straggler:factor=1.5,worker=3,at=15s"});
  EXPECT_EQ(both.slowdown(3, 10 * kSecond - 1), 1);
  EXPECT_EQ(both.slowdown(3, 10 * kSecond), 3);
  EXPECT_EQ(both.slowdown(3, 15 * kSecond), 4.5);
  EXPECT_EQ(both.slowdown(3, 20 * kSecond), 1.5);
  EXPECT_EQ(both.slowdown(2, 15 * kSecond), 1);
  EXPECT_EQ(both.heat(3, 15 * kSecond), 1);
}

TEST(Faults, ALinkIsSlowOneWayAndANetworkBothWays) {
  const Faults slow = faults({"link:from=1,to=2,delay=40ms", "network:worker=5,delay=15ms"});
  EXPECT_EQ(slow.delay(1, 2, 0), 40 * kMillisecond);
  EXPECT_EQ(slow.delay(2, 1, 0), 0);
  EXPECT_EQ(slow.delay(5, 1, 0), 15 * kMillisecond);
  EXPECT_EQ(slow.delay(1, 5, 0), 15 * kMillisecond);
  EXPECT_EQ(slow.delay(5, 5, 0), 0);
}

TEST(Faults, EachPauseIsCountedOnce) {
  const Faults pauses = faults({"pause:worker=1,for=150ms,every=500ms,at=1s,until=2s"});
  EXPECT_EQ(pauses.pauses(1, 0, kSecond), 0);
  EXPECT_EQ(pauses.pauses(1, kSecond, kSecond + 1), 150 * kMillisecond);
  EXPECT_EQ(pauses.pauses(1, kSecond + 1, 60 * kSecond), 150 * kMillisecond);
}

TEST(Faults, ABadSpecIsExplained) {
  for (const auto& [spec, cause] : std::initializer_list<std::pair<const char*, const char*>>{
           {"", "the kinds are"},
           {"slow:worker=1", "the kinds are"},
           {"straggler", "it lacks 'factor'"},
           {"straggler:worker=8,factor=3", "'8' is not a worker from 0 to 7"},
           {"straggler:worker=-1,factor=3", "is not a worker"},
           {"straggler:worker=1,factor=nan", "'nan' is not a number"},
           {"straggler:worker=1,factor=0.5", "factor must be"},
           {"straggler:worker=1,factor=3,delay=1s", "it takes no 'delay'"},
           {"skew:worker=1,worker=2,factor=3", "worker is given twice"},
           {"skew:worker", "NAME=VALUE"},
           {"link:from=1,to=1,delay=1ms", "must differ"},
           {"network:worker=1,delay=fast", "is not a duration"},
           {"network:worker=1,delay=1ms,at=2s,until=1s", "until must be later"},
           {"pause:worker=1,for=0s,every=0s", "shorter than every"}}) {
    EXPECT_THAT([text = spec] { parse_fault(text, 8); }, testing::ThrowsMessage<Error>(testing::HasSubstr(cause)));
  }
}

}  // namespace
}  // namespace holdup::synth
