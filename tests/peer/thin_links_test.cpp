// An outage's backlog, and the windows that queue behind it, on a link with little to spare.
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

class ThinLink : public Pair {
 protected:
  // A process sends ten segments and a watermark each second, each to two peers of the three.
  void fill(const Source& source, int percent) {
    stage.fabric.blob_time[source.address()] = kSecond * percent / 100 * 3 / 2 / (kSlicesPerWindow + 1);
  }
};

// The parameters are how full the link is in percent, and whether the peers are killed or else paused.
class ThinLinks : public ThinLink, public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(ThinLinks, CostNoEventsAfterAnOutage) {
  const auto [percent, killed] = GetParam();
  fill(other, percent);
  at(5.3);
  killed ? kill_peers() : pause_peers();
  at(65);
  killed ? start_peers() : resume_peers();
  while (oracle.reports("job").rbegin()->first < window_at(world.now()) - 2 && world.now() < window_start(first + 600))
    world.run_for(kSecond);
  const auto last = static_cast<int>(window_at(world.now()) - first);
  EXPECT_LT(last, 600);
  EXPECT_EQ(amiss_through(last), "");
}

INSTANTIATE_TEST_SUITE_P(, ThinLinks, testing::Combine(testing::Values(40, 55, 70), testing::Bool()));

// Other processes of its machine take most of the link, until they have caught up.
TEST_F(ThinLink, ASourceThatFirstLosesGroundLosesNoEvents) {
  at(5.3);
  kill_peers();
  at(35);
  fill(other, 103);
  start_peers();
  at(135);
  fill(other, 40);
  EXPECT_EQ(amiss_through(200), "");
}

TEST_F(ThinLink, ASourceThatDoesNotGainIsWaitedForOnlySoLong) {
  at(2.3);
  other.lateness = 10 * kSecond;
  pause_peers();
  at(12);
  resume_peers();
  EXPECT_TRUE(report(20).complete);
  at(125);
  EXPECT_FALSE(report(120).complete);
  EXPECT_LT(sealed_after(120), 7);
}

TEST_F(ThinLink, ASourceThatDiesBehindItsBacklogIsListedAfterTheUsualGrace) {
  fill(other, 50);
  at(2.3);
  kill_peers();
  at(32);
  start_peers();
  at(55);
  kill(other);
  EXPECT_TRUE(report(35).complete);
  EXPECT_FALSE(report(54).complete);
  EXPECT_LT(sealed_after(54), 8);
}

}  // namespace
}  // namespace holdup::peer
