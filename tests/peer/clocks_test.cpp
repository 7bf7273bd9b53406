#include <gmock/gmock.h>

#include "peer/node_fixture.hpp"

namespace holdup::peer {
namespace {

// Whose clock is an hour behind.
class WrongClock : public NodeFixture, public testing::WithParamInterface<const char*> {
 protected:
  void set_clock() { peers.at(GetParam()).loop.clock_error = -3600 * kSecond; }
};

TEST_P(WrongClock, APeerThatStartsWhileAnotherIsDownLearnsTheTime) {
  set_clock();
  world.run_for(20 * kSecond);
  peers.erase("c");
  start("a");
  set_clock();
  world.run_for(20 * kSecond);
  const Status status = peers.at("a").node.status();
  EXPECT_THAT(status.why_not_ready, testing::Not(testing::HasSubstr("know the time")));
  EXPECT_LT(std::abs(status.time - world.now()), 10 * kMillisecond);
}

TEST_P(WrongClock, TwoPeersThatBothStartGuessNoTime) {
  peers.erase("c");
  start("a");
  start("b");
  set_clock();
  world.run_for(20 * kSecond);
  for (const char* peer : {"a", "b"})
    EXPECT_THAT(peers.at(peer).node.status().why_not_ready, testing::HasSubstr("know the time"));
}

INSTANTIATE_TEST_SUITE_P(Either, WrongClock, testing::Values("a", "b"));

}  // namespace
}  // namespace holdup::peer
