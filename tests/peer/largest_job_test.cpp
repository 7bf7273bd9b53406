// A job of the most workers, whose steps take its peers long.
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

// Only one worker runs, so each window waits out the grace.
class LargestJob : public Lives {
 protected:
  LargestJob() {
    at(1);
    launch({"run", kMaxWorkers}, {0});
  }

  // The oracle reads every worker's row, which the reports of such a job lack.
  void TearDown() override {}

  std::map<wire::Address, std::uint64_t> windows_begun() const {
    std::map<wire::Address, std::uint64_t> counts;
    for (const auto& [address, peer] : peers) {
      const std::vector<Counter> counters = peer.status().value().counters;
      counts[address] = std::ranges::find(counters, "windows_analysed", &Counter::name)->value;
    }
    return counts;
  }

  // Returns as it begins on window 6.
  wire::Address await_publisher() {
    at(12.9);
    const auto before = windows_begun();
    while (windows_begun() == before) world.run_for(kMillisecond);
    const auto after = windows_begun();
    return std::ranges::mismatch(before, after).in1->first;
  }
};

TEST_F(LargestJob, TheNextPeerTakesAWindowUpSoonAfterItsPublisherIsMissed) {
  const wire::Address publisher = await_publisher();
  const auto begun = windows_begun();
  loop_of(publisher).analysis_time = 100 * kMillisecond;
  at(13.6);
  ASSERT_EQ(windows_begun(), begun);
  loop_of(publisher).pause();
  EXPECT_LT(published_after(6), 6.6 + 1);
}

}  // namespace
}  // namespace holdup::peer
