// A job that is split over six peers, and whose paths reach few of its workers.
#include "peer/ring_fixture.hpp"

namespace holdup::peer {
namespace {

class SplitRing : public RingFixture {
 protected:
  static constexpr std::uint32_t kRingWorkers = 48;

  SplitRing() : RingFixture(kRingWorkers) {
    split = {0, 0, 4};
    for (const char* address : {"a", "b", "c", "d", "e", "f"}) start(address);
    world.run_for(5 * kSecond);
    start_job();
  }
};

TEST_F(SplitRing, WalkersFetchFewSegments) {
  const std::uint64_t fetched = total("segments_fetched"), pulls = total("pulls");
  EXPECT_LT(worst_lag_over(3 * kSecond), 3 * kSecond / 2);
  EXPECT_GE(total("pulls") - pulls, 3 * kSlicesPerWindow);
  EXPECT_LT(total("segments_fetched") - fetched, 3 * kSlicesPerWindow * kRingWorkers / 4);
  EXPECT_EQ(total("windows_unanalysed"), 0);
}

TEST_F(SplitRing, ReportsGoOnWhileAHolderIsPaused) {
  peers.at("e").loop.pause();
  EXPECT_LT(worst_lag_over(5 * kSecond), 3 * kSecond);
  EXPECT_EQ(total("windows_unanalysed"), 0);
}

}  // namespace
}  // namespace holdup::peer
