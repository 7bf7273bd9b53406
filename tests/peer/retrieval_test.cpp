#include "peer/retrieval.hpp"

#include "peer/node_fixture.hpp"
#include "store/samples.hpp"

namespace holdup::peer {
namespace {

class HoldTest : public NodeFixture {
 protected:
  static constexpr SliceId kSlicesThatFit = 32;

  HoldTest() {
    segment_bytes = kSlicesThatFit * store::kBlockBytes;
    start("b");
    world.run_for(3 * kSecond);
    store(10);
  }

  void hold(SliceId first, SliceId end) {
    peers.at("a").node.retrieval().hold(1, first, end);
    world.run_for(100 * kMillisecond);
  }
  void store(SliceId count) {
    for (; count > 0; --count) {
      const store::SegmentStore::Item item = store::test::item(++newest, 0);
      ASSERT_EQ(peers.at("b").segments.append({&item, 1}), store::SegmentStore::Appended::synced);
    }
  }
  bool kept(SliceId slice) { return store::test::holds(peers.at("b").segments, store::test::item(slice, 0)); }

  SliceId newest = 0;
};

TEST_F(HoldTest, AnotherPeerEvictsLaterSlicesInstead) {
  hold(3, 6);
  store(3 * kSlicesThatFit);
  for (SliceId slice = 1; slice <= 10; ++slice) EXPECT_EQ(kept(slice), slice >= 3 && slice < 6) << slice;
  hold(5, 6);
  store(3);
  EXPECT_TRUE(!kept(4) && kept(5));
  hold(0, 0);
  store(2);
  EXPECT_FALSE(kept(5));
}

TEST_F(HoldTest, NeverKeepsNewSegmentsOut) {
  hold(1, 1000);
  store(3 * kSlicesThatFit);
  EXPECT_TRUE(!kept(1) && kept(newest));
}

TEST_F(HoldTest, RunsOutIfItsPeerDies) {
  hold(3, 6);
  peers.erase("a");
  world.run_for(35 * kSecond);
  store(3 * kSlicesThatFit);
  EXPECT_FALSE(kept(3));
}

}  // namespace
}  // namespace holdup::peer
