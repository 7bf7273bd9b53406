// What a segment store lists, reads, keeps and deletes.
#include "store/segments_fixture.hpp"

namespace holdup::store::test {
namespace {

TEST_F(Segments, ListsByKeyReadsInTheOrderAskedAndWritesARetryOnce) {
  const std::array items{item(1, 7), item(1, 2), item(1, 7), item(2, 2)};
  ASSERT_EQ(store->append(items), Appended::synced);
  const std::uint64_t written = store->usage().written_bytes;
  ASSERT_EQ(store->append(items), Appended::synced);
  EXPECT_EQ(store->usage().written_bytes, written);
  EXPECT_THAT(store->list(kStream, 1).headers, testing::ElementsAre(items[1].header, items[0].header));
  EXPECT_TRUE(store->list(kStream + 1, 1).headers.empty());
  const auto read = store->read(kStream, 1, std::array{items[0].header.key, segment::Key{3, 9}, items[1].header.key});
  EXPECT_TRUE(std::ranges::equal(read, std::array{items[0].bytes, items[1].bytes}, {}, &Blob::view, &Blob::view));
}

TEST_F(Segments, DeletesOnlyWhatIsRetiredAndNeverBringsItBack) {
  store->protect({});
  const SliceId refused = fill(1);
  store->tidy();
  EXPECT_EQ(first_held(), 1);
  EXPECT_GT(store->usage().refused_bytes, 0);

  retire_before(5);
  EXPECT_EQ(store->oldest(), 50);
  ASSERT_EQ(append(refused), Appended::synced);
  const SliceId kept = first_held();
  ASSERT_GT(kept, 1);
  reopen();  // the reused file still has the rest of its old batches
  for (SliceId slice = 1; slice <= refused; ++slice) EXPECT_EQ(holds(*store, item(slice, 0)), slice >= kept) << slice;

  store->protect({});
  retire_before(5);
  fill(refused);
  EXPECT_THAT(first_held(), testing::AllOf(testing::Gt(45), testing::Le(50)));
  EXPECT_LE(disk.used_bytes(), kBudget + kBlockBytes);
}

TEST_F(Segments, KeepsWhatAReportNeedsOrALeaseCoversBelowTheFloor) {
  store->protect({{kStream, 80}});
  store->retire({.shared_floor = 1000, .leases = {{kStream, {2, 3}}}});
  fill(1);
  for (SliceId slice = 20; slice < 40; ++slice) EXPECT_TRUE(holds(*store, item(slice, 0))) << slice;
  EXPECT_EQ(first_held(45), 77);  // its log has slice 80
  EXPECT_THAT(store->windows_before({1000, 0}, 9),
              testing::ElementsAre(StreamWindow{3, kStream}, StreamWindow{2, kStream}));
}

TEST_F(Segments, ListsItsWindowsInPages) {
  for (SliceId slice = 10; slice < 40; slice += 5) {
    for (const StreamId stream : {kStream, kStream + 1, kStream + 2})
      ASSERT_TRUE(offer(stream, slice, 1, Claim::usual));
  }
  std::vector<StreamWindow> all, page;
  for (StreamWindow before{9, 0}; !(page = store->windows_before(before, 2)).empty(); before = page.back())
    all.insert(all.end(), page.begin(), page.end());
  EXPECT_EQ(all.size(), 9);
  EXPECT_TRUE(std::ranges::is_sorted(all, std::greater<>()));
}

TEST_F(Segments, ConfirmsNoCopyOfAWindowThatItSheds) {
  store->protect({});
  store->begin_shedding({{kStream, 3}});
  EXPECT_TRUE(store->sheds(kStream, 29) && !store->sheds(kStream, 30));
  EXPECT_EQ(copy(29), Appended::full);
  store->retire({.shed = {{kStream, 3}}});
  store->begin_shedding({});
  EXPECT_EQ(copy(29), Appended::full);
  EXPECT_EQ(copy(30), Appended::synced);
  store->retire({});
  EXPECT_EQ(copy(29), Appended::synced);
}

class MixedLog : public Segments {
 protected:
  // The first log has a little of `kStream` among much of another stream, which is retired.
  MixedLog() {
    store->protect({});
    for (SliceId slice = 1; slice <= 30; ++slice) {
      EXPECT_TRUE(offer(kStream + 1, slice, 8, Claim::usual));
      EXPECT_EQ(append(slice), Appended::synced);
    }
    restart();
  }
  void restart() {
    reopen();
    store->protect({});
    store->retire({.floors = {{kStream + 1, 100}}});
  }
  void expect_all_kept() {
    for (SliceId slice = 1; slice <= 30; ++slice) EXPECT_TRUE(holds(*store, item(slice, 1))) << slice;
  }
};

TEST_F(MixedLog, IsCompactedThroughAPowerCutAtAnyStep) {
  for (int steps = 1; store->logs().front().number == 1; ++steps) {
    ASSERT_LT(steps, 20);
    disk.crash_after(steps, nullptr);
    try {
      store->compact(1);
    } catch (const sim::Crash&) {
    }
    disk.revive();
    disk.cut_power();
    restart();
    expect_all_kept();
  }
  EXPECT_TRUE(store->list(kStream + 1, 1).headers.empty());
}

TEST_F(MixedLog, StaysIfItCannotBeRead) {
  disk.unreadable = true;
  store->compact(1);
  disk.unreadable = false;
  store->compact(1);
  ASSERT_EQ(store->logs().front().number, 1);
  EXPECT_FALSE(store->logs().front().movable);
  store->tidy();
  expect_all_kept();
  store->compact(1);
  EXPECT_NE(store->logs().front().number, 1);
  expect_all_kept();
}

TEST_F(MixedLog, IsNotDeletedForBeingShedWhileItCannotBeRead) {
  disk.unreadable = true;
  EXPECT_FALSE(holds(*store, item(1, 0)));
  store->retire({.shed = {{kStream, 100}, {kStream + 1, 100}}});
  fill(1000);
  EXPECT_EQ(store->logs().front().number, 1);
}

TEST_F(Segments, KeepsTheEarliestAwaitedSlicesInMemoryUntilTheyAreTaken) {
  const std::array keys{item(1, 0).header.key, item(1, 1).header.key};
  const std::size_t slice_bytes = 2 * (item(1, 0).bytes.size() + 256);
  store.emplace(disk, kBudget, SegmentStore::Memory{.recent_bytes = 2 * slice_bytes + 50});
  SegmentStore::Item elsewhere = item(9, 0);
  elsewhere.awaited = false;
  ASSERT_EQ(store->append({&elsewhere, 1}), Appended::synced);
  for (const SliceId slice : {1, 2, 3}) ASSERT_EQ(append(slice), Appended::synced);
  EXPECT_FALSE(store->take_awaited(kStream, 9, std::span(keys).first(1)));
  EXPECT_FALSE(store->take_awaited(kStream, 3, keys));
  EXPECT_EQ(store->take_awaited(kStream, 1, keys).value().at(1).view(), item(1, 1).bytes.view());

  ASSERT_EQ(append(4), Appended::synced);
  EXPECT_FALSE(store->take_awaited(kStream, 1, keys));
  EXPECT_TRUE(store->take_awaited(kStream, 2, keys) && store->take_awaited(kStream, 4, keys));
  store->protect({{kStream + 1, 0}});
  EXPECT_FALSE(store->take_awaited(kStream, 4, keys));
  for (const SliceId slice : {1, 2, 3, 4, 9}) EXPECT_TRUE(holds(*store, item(slice, 0)));
}

TEST_F(Segments, EachAppendLeavesTheUsageAsAFullCountWould) {
  for (SliceId slice = 1; slice < 300; ++slice) {
    if (slice % 25 == 0) need_only({{kStream, slice - 20}});
    ASSERT_EQ(append(slice), Appended::synced);
    const SegmentStore::Usage kept = store->usage();
    store->tidy();
    ASSERT_EQ(kept.live_bytes, store->usage().live_bytes) << slice;
    ASSERT_TRUE(kept.bytes == store->usage().bytes || kept.bytes > kBudget) << slice;
  }
}

}  // namespace
}  // namespace holdup::store::test
