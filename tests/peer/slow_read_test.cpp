// Reads that take seconds, on one peer whose writes are quick.
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

// The parameter is the tenth of a second in which they begin.
class SlowRead : public Pair, public testing::WithParamInterface<int> {};

TEST_P(SlowRead, HoldsNoReportUpForLong) {
  at(4);
  // So that the others must fetch some of what they are asked about.
  stage.fabric.cut(steady.address(), "a");
  stage.fabric.cut(other.address(), "b");
  at(5 + GetParam() * 0.1);
  loop_of("c").read_delay = 4 * kSecond;
  at(5.3 + GetParam() * 0.1);
  loop_of("c").read_delay = 0;
  for (int window = 4; window <= 8; ++window) EXPECT_LT(published_after(window), 3) << window;
}

INSTANTIATE_TEST_SUITE_P(, SlowRead, testing::Values(2, 5, 8));

// All peers must fetch, so all are slow to answer, and only the one whose disk it is can tell why.
TEST_F(Lives, ASlowReadIsPassedOverThoughNoPeerHoldsAWholeSlice) {
  const wire::Launch run{"1", 3};
  const std::map<wire::Address, Source*> cut_from{
      {"a", &launch(run, {0})}, {"b", &launch(run, {1})}, {"c", &launch(run, {2})}};
  at(3);
  for (const auto& [peer, source] : cut_from) stage.fabric.cut(source->address(), peer);
  at(6);
  loop_of("c").read_delay = 6 * kSecond;
  at(9);
  loop_of("c").read_delay = 0;
  for (int window = 5; window <= 10; ++window) EXPECT_LT(published_after(window), 3) << window;
}

}  // namespace
}  // namespace holdup::peer
