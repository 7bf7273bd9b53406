// Stores that hold little more than the horizon, or less.
#include <ranges>

#include "cluster/manifest.hpp"
#include "peer/hazards.hpp"
#include "peer/ring_fixture.hpp"

namespace holdup::peer {
namespace {

class SmallStores : public RingFixture {
 protected:
  // Each peer takes two slices in three, and writes a block for each.
  static constexpr std::uint64_t kWindowBytes = kSlicesPerWindow * store::kBlockBytes * 2 / 3;

  void run_on(const std::map<wire::Address, int>& windows_kept) {
    for (const auto& [address, windows] : windows_kept) {
      segment_bytes = windows * kWindowBytes;
      start(address);
    }
    world.run_for(5 * kSecond);
    start_job();
  }

  bool healthy() { return hazards(peers.at("a").node.status()).empty(); }

  int tenths_degraded_over(Nanos duration) {
    int degraded = 0;
    for (const Nanos end = world.now() + duration; world.now() < end; degraded += healthy() ? 0 : 1)
      world.run_for(kSecond / 10);
    return degraded;
  }

  // The fewest that any worker's segment of that window has, on the peers other than `lost`.
  int copies_of(WindowId window, const wire::Address& lost) {
    const auto manifest = unpack<cluster::Manifest>(peers.at("a").reports.read("job", window, 1).at(0).manifest);
    std::map<std::pair<SliceId, WorkerId>, int> copies;
    for (auto& [address, peer] : peers) {
      for (SliceId slice = first_slice(window); address != lost && slice < first_slice(window + 1); ++slice) {
        for (const segment::Header& header : peer.segments.list(manifest.stream, slice).headers)
          ++copies[{slice, header.key.worker}];
      }
    }
    return copies.size() < kWorkers * kSlicesPerWindow ? 0 : std::ranges::min(copies | std::views::values);
  }

  int incomplete_reports() {
    const auto is_incomplete = [](const store::Published& each) {
      return each.report().find(R"("complete":true)") == std::string::npos;
    };
    return static_cast<int>(std::ranges::count_if(peers.at("a").reports.read("job", 0, SIZE_MAX), is_incomplete));
  }
};

class TooSmallStores : public SmallStores, public testing::WithParamInterface<int> {};

TEST_P(TooSmallStores, CostEventsButDoNotHoldReportsUp) {
  run_on({{"a", GetParam()}, {"b", GetParam()}, {"c", GetParam()}});
  EXPECT_LT(worst_lag_over(60 * kSecond), 10 * kSecond);
  EXPECT_GT(incomplete_reports(), 0);
  EXPECT_LT(incomplete_reports(), 25);
}

INSTANTIATE_TEST_SUITE_P(Windows, TooSmallStores, testing::Values(8, 12, 13));

TEST_F(SmallStores, ThatBarelyHoldTheHorizonLoseNothing) {
  run_on({{"a", 14}, {"b", 14}, {"c", 14}});
  EXPECT_LT(worst_lag_over(60 * kSecond), 3 * kSecond);
  EXPECT_EQ(incomplete_reports(), 0);
}

TEST_F(SmallStores, TakeOverWhatASmallerOneEvicts) {
  run_on({{"a", 28}, {"b", 28}, {"c", 14}});
  EXPECT_EQ(tenths_degraded_over(60 * kSecond), 0);
  const WindowId evicted = window_of(peers.at("c").segments.usage().evicted_through);
  EXPECT_EQ(copies_of(evicted, "c"), 2);
  EXPECT_EQ(incomplete_reports(), 0);
}

TEST_F(SmallStores, TwoThatHandOverDoNotCountOnEachOther) {
  run_on({{"a", 28}, {"b", 28}, {"c", 14}, {"d", 14}});
  EXPECT_EQ(tenths_degraded_over(60 * kSecond), 0);
  const WindowId evicted = window_of(peers.at("c").segments.usage().evicted_through);
  EXPECT_EQ(copies_of(evicted, "c"), 2);
}

}  // namespace
}  // namespace holdup::peer
