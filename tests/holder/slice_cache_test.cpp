#include "holder/slice_cache.hpp"

#include "holder/context_fixture.hpp"

namespace holdup::holder {
namespace {

// Two jobs whose next report is of window 10, and a budget of 80 MiB.
class SliceCacheTest : public ContextFixture {
 protected:
  static constexpr WindowId kNext = 10;

  SliceCacheTest() : ContextFixture({.slices = 80 * kMiB}) {
    world.run_for(kSecond);
    for (const StreamId stream : {1, 2}) put_job(stream, kNext);
  }

  void put_job(StreamId stream, WindowId next) {
    cluster::JobRecord record;
    record.stream = stream;
    record.next = next;
    scope.spawn(commit({{}, {{cluster::keys::job(std::to_string(stream)), pack(record)}}}));
    world.run_for(kSecond);
  }
  wire::Task<> commit(ledger::Transaction transaction) { co_await context.mirror.commit(std::move(transaction)); }

  static SliceCache::Id id(StreamId stream, WindowId turn, int slice) {
    return {stream, first_slice(kNext + turn) + slice, 0, 1};
  }
  SliceCache::Entry* begin(StreamId stream, WindowId turn, int slice, std::size_t peak_mib, Nanos waited = 0) {
    return cache.begin({id(stream, turn, slice), peak_mib * kMiB, turn, waited});
  }
  // It takes 20 MiB while it is decoded, and 10 after.
  bool decode(StreamId stream, WindowId turn, int slice, Nanos waited = 0) {
    SliceCache::Entry* entry = begin(stream, turn, slice, 20, waited);
    if (entry == nullptr) return false;
    entry->slice = std::make_shared<analysis::Slice>(0, 1, std::vector<Blob>{});
    entry->answers[""].resize(10 * kMiB);
    cache.end(id(stream, turn, slice));
    return true;
  }
  int decode_all(StreamId stream, WindowId turn) {
    int slice = 0;
    while (slice < kSlicesPerWindow - 1 && decode(stream, turn, slice)) ++slice;
    return slice;
  }

  SliceCache cache{context};
  wire::Scope scope;
};

TEST_F(SliceCacheTest, LaterWindowsWaitUntilAReportFreesMemory) {
  EXPECT_EQ(decode_all(1, 1), 5);
  EXPECT_FALSE(decode(1, 2, 0));
  put_job(1, kNext + 2);
  EXPECT_TRUE(decode(1, 3, 0));
}

TEST_F(SliceCacheTest, TheNextReportPushesOutTheWindowThatIsFurthestOff) {
  for (const WindowId turn : {1, 3, 2, 1}) ASSERT_TRUE(decode(1, turn, cache.find(id(1, turn, 0)) != nullptr ? 1 : 0));
  for (const int slice : {0, 1, 2}) EXPECT_TRUE(decode(1, 0, slice));
  EXPECT_EQ(cache.find(id(1, 3, 0)), nullptr);
  EXPECT_NE(cache.find(id(1, 2, 0)), nullptr);
}

TEST_F(SliceCacheTest, WorkUnderWayIsBoundedAndLeavesRoomForSmallSlices) {
  for (const int slice : {0, 1}) EXPECT_NE(begin(1, 0, slice, 35), nullptr);
  EXPECT_EQ(begin(1, 0, 2, 6), nullptr);
  for (const int slice : {0, 1}) EXPECT_NE(begin(2, 0, slice, 5), nullptr);
  EXPECT_EQ(begin(2, 0, 2, 1), nullptr);
}

TEST_F(SliceCacheTest, AJobThatIsStuckGivesWayToAnother) {
  EXPECT_EQ(decode_all(1, 0), kSlicesPerWindow - 1);  // at the cost of its own
  EXPECT_FALSE(decode(2, 0, 0));
  EXPECT_TRUE(decode(2, 0, 0, 2 * kSecond));
}

TEST_F(SliceCacheTest, LargeSlicesGoWithTheirReportUnlessTheirJobLooksFarBack) {
  for (const StreamId stream : {1, 2}) ASSERT_TRUE(decode(stream, 0, 0));
  ASSERT_TRUE(decode(2, -1, 0));
  cache.sweep();
  EXPECT_NE(cache.find(id(1, 0, 0)), nullptr);
  for (const StreamId stream : {1, 2}) {
    ASSERT_TRUE(decode(stream, 0, 0));
    put_job(stream, kNext + 1);
    cache.sweep();
    EXPECT_EQ(cache.find(id(stream, 0, 0)) != nullptr, stream == 2);
  }
}

TEST_F(SliceCacheTest, ASliceThatIsOverTheBudgetIsLetInAlone) {
  ASSERT_NE(begin(1, 0, 0, 20), nullptr);
  EXPECT_EQ(begin(1, 0, 1, 100), nullptr);
  cache.end(id(1, 0, 0));
  EXPECT_NE(begin(1, 0, 1, 100), nullptr);
}

}  // namespace
}  // namespace holdup::holder
