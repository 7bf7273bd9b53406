#include <gmock/gmock.h>

#include "base/hash.hpp"
#include "base/raw.hpp"
#include "sim/parts/disk.hpp"
#include "store/samples.hpp"

namespace holdup::store::test {
namespace {

using Appended = SegmentStore::Appended;

class Segments : public testing::Test {
 protected:
  static constexpr std::uint64_t kBudget = 512 * kKiB;

  Appended append(SliceId slice) { return store->append(std::array{item(slice, 0), item(slice, 1)}); }
  // Returns the first slice that was not taken.
  SliceId fill(SliceId slice) {
    while (append(slice) == Appended::synced) ++slice;
    return slice;
  }
  void reopen() { store.emplace(disk, kBudget); }
  // All else is retired, as under the greatest want of room.
  void need_only(const std::map<StreamId, SliceId>& keep_from) {
    store->protect(keep_from);
    retire_before(std::numeric_limits<WindowId>::max());
  }
  void retire_before(WindowId window) { store->retire({.shared_floor = window}); }
  SliceId first_held(SliceId slice = 1) {
    while (store->list(kStream, slice).headers.empty()) ++slice;
    return slice;
  }
  Appended copy(SliceId slice, WorkerId worker = 0) {
    return store->append(std::array{item(slice, worker)}, SegmentStore::Origin::copy);
  }
  // As a holder does.
  bool offer(StreamId stream, SliceId slice, WorkerId workers, Claim claim, std::uint32_t events = 3) {
    std::vector<SegmentStore::Item> items;
    std::uint64_t bytes = 0;
    for (WorkerId worker = 0; worker < workers; ++worker) {
      items.push_back(item(slice, worker, events));
      items.back().stream = stream;
      bytes += items.back().bytes.size();
    }
    return bytes <= store->room_for(stream, claim) && store->append(items) == Appended::synced;
  }

  sim::Random random{1};
  sim::Disk disk{random};
  std::optional<SegmentStore> store{std::in_place, disk, kBudget};
};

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

TEST_F(Segments, AStreamAtItsShareLeavesRoomForAnother) {
  need_only({{kStream, 1}});
  SliceId slice = 1;
  for (; store->room_for(kStream) > 0; ++slice) ASSERT_EQ(append(slice), Appended::synced);
  EXPECT_GT(store->usage().bytes, kBudget * 3 / 4);
  for (SliceId later = 1; later < 1000; ++later) {
    need_only({{kStream, 1}, {kStream + 1, later}});
    SegmentStore::Item modest = item(later, 0);
    modest.stream = kStream + 1;
    ASSERT_GT(store->room_for(modest.stream), 0);
    ASSERT_EQ(store->append({&modest, 1}), Appended::synced);
  }
  need_only({{kStream, slice}});
  EXPECT_GT(store->room_for(kStream), kBudget / 2);
}

struct Crowding {
  StreamId large_streams = 0;
  std::uint64_t disk_bytes = 0;
  Claim claim = Claim::usual;  // of the large streams
};

class CrowdedSegments : public Segments, public testing::WithParamInterface<Crowding> {};

TEST_P(CrowdedSegments, LargeStreamsAtTheirSharesLeaveRoomForASmallOne) {
  constexpr SliceId kNeededSlices = 10;
  disk.capacity_bytes = GetParam().disk_bytes;
  store.emplace(disk, 4 * kBudget);
  std::map<StreamId, SliceId> needed;
  for (StreamId large = 1; large <= GetParam().large_streams; ++large) needed[kStream + large] = 1;
  for (SliceId slice = 1; slice < 1500; ++slice) {
    needed[kStream] = slice - kNeededSlices;
    need_only(needed);
    for (StreamId large = 1; large <= GetParam().large_streams; ++large)
      offer(kStream + large, slice, 8, GetParam().claim);
    ASSERT_TRUE(offer(kStream, slice, 1, Claim::usual)) << slice;
  }
  EXPECT_GT(store->usage().bytes, std::min(4 * kBudget, GetParam().disk_bytes - kBudget) * 3 / 4);
}

INSTANTIATE_TEST_SUITE_P(OnARoomyDisk, CrowdedSegments,
                         testing::Values(Crowding{2, sim::Disk::kRoomy}, Crowding{5, sim::Disk::kRoomy}));
INSTANTIATE_TEST_SUITE_P(ThatHaveOutgrownTheStore, CrowdedSegments,
                         testing::Values(Crowding{1, sim::Disk::kRoomy, Claim::urgent},
                                         Crowding{5, sim::Disk::kRoomy, Claim::urgent}));
INSTANTIATE_TEST_SUITE_P(OnADiskSmallerThanTheBudget, CrowdedSegments,
                         testing::Values(Crowding{1, 3 * kMiB / 2}, Crowding{2, 3 * kMiB / 2}));

TEST_F(Segments, ASmallStreamIsNotChargedForLogsThatLargeBatchesCutShort) {
  constexpr SliceId kNeededSlices = 30;
  store.emplace(disk, 16 * kBudget);
  for (SliceId slice = 1; slice < 200; ++slice) {
    need_only({{kStream, slice - kNeededSlices}, {kStream + 1, 1}});
    offer(kStream + 1, slice, 100, Claim::urgent, 1000);
    ASSERT_TRUE(offer(kStream, slice, 1, Claim::usual)) << slice;
    if (slice == 1) {
      ASSERT_GT(store->usage().bytes, 16 * kBudget / 32) << "a batch must be larger than a log";
    }
  }
  EXPECT_GT(store->usage().bytes, 16 * kBudget * 3 / 4);
}

TEST_F(Segments, ASmallStreamStaysSmallInLogsThatALargeOneNoLongerNeeds) {
  store.emplace(disk, 16 * kBudget);
  need_only({{kStream, 1}, {kStream + 1, 1}});
  SliceId slice = 1;
  for (; store->usage().bytes < 16 * kBudget / 4; ++slice) {
    ASSERT_TRUE(offer(kStream + 1, slice, 8, Claim::usual, 1000));
    ASSERT_TRUE(offer(kStream, slice, 1, Claim::usual));
  }
  need_only({{kStream, 1}, {kStream + 1, slice}});
  for (SliceId ahead = slice; offer(kStream + 1, ahead, 8, Claim::urgent, 1000);) ++ahead;
  for (const SliceId end = slice + 50; slice < end; ++slice)
    ASSERT_TRUE(offer(kStream, slice, 1, Claim::usual)) << slice;
}

TEST_F(Segments, CopiesOfAStreamAtItsShareLeaveRoomForAnother) {
  need_only({{kStream, 1}});
  SliceId slice = 1;
  for (; store->room_for(kStream) > 0; ++slice) ASSERT_EQ(append(slice), Appended::synced);
  for (; store->usage().bytes < kBudget * 5 / 4; ++slice) {
    ASSERT_EQ(store->append(std::array{item(slice, 0)}, SegmentStore::Origin::copy), Appended::synced);
  }
  for (SliceId later = 1; later < 1000; ++later) {
    need_only({{kStream, 1}, {kStream + 1, later}});
    SegmentStore::Item modest = item(later, 0);
    modest.stream = kStream + 1;
    ASSERT_GT(store->room_for(modest.stream), 0);
    ASSERT_EQ(store->append({&modest, 1}), Appended::synced);
    ASSERT_EQ(store->room_for(kStream), 0);
    ASSERT_EQ(append(slice), Appended::full);
  }
  EXPECT_EQ(store->append(std::array{item(slice, 0)}, SegmentStore::Origin::copy), Appended::synced);
  EXPECT_LE(disk.used_bytes(), kBudget * 3 / 2);
}

TEST_F(Segments, ABatchLargerThanALogCountsAgainstTheShareAtOnce) {
  need_only({{kStream, 1}});
  std::vector<SegmentStore::Item> items;
  for (std::size_t bytes = 0; bytes < kBudget / 2; bytes += items.back().bytes.size()) {
    items.push_back(item(1, static_cast<WorkerId>(items.size())));
  }
  ASSERT_EQ(store->append(items), Appended::synced);
  EXPECT_LT(store->room_for(kStream), kBudget / 2);
}

TEST_F(Segments, RepairOfOldWindowsLeavesRoomForFreshSegments) {
  store.emplace(disk, 4 * kBudget);
  store->protect({{kStream, 10'000}});
  for (SliceId fresh = 11'000; fresh < 11'030; ++fresh) ASSERT_EQ(append(fresh), Appended::synced);
  SliceId slice = 1000;
  while (copy(slice) == Appended::synced) --slice;
  EXPECT_GT(store->usage().bytes, 4 * kBudget * 7 / 8);
  for (SliceId fresh = 10'000; fresh < 10'010; ++fresh) ASSERT_EQ(append(fresh), Appended::synced);
  EXPECT_EQ(first_held(), slice + 1);
}

TEST_F(Segments, CopiesOfUnlikeAgeThatComeInTurnGoInLogsOfTheirOwn) {
  store.emplace(disk, 8 * kBudget);
  store->protect({{kStream, 10'000}});
  for (SliceId round = 0; round < 100; ++round) {
    for (const SliceId slice : {100 + round, 1000 - round}) ASSERT_EQ(copy(slice), Appended::synced);
  }
  retire_before(20);
  fill(10'000);
  EXPECT_EQ(first_held(), 901);
}

TEST_F(Segments, DeletesTheOldestEventsWhateverTheOrderOfWriting) {
  store->protect({{kStream, 10'000}});
  SliceId slice = 1000;
  while (copy(slice) == Appended::synced) ASSERT_GT(--slice, 800);
  retire_before(1000);
  for (SliceId fresh = 10'000; fresh < 10'040; ++fresh) ASSERT_EQ(append(fresh), Appended::synced);
  const SliceId kept = first_held();
  EXPECT_THAT(kept, testing::AllOf(testing::Gt(slice + 1), testing::Lt(1000)));
  for (; slice <= 1000; ++slice) EXPECT_EQ(holds(*store, item(slice, 0)), slice >= kept) << slice;
}

TEST_F(Segments, AsksForNoRoomOnADiskThatWouldStillLackIt) {
  store->protect({});
  for (SliceId slice = 1; slice <= 8; ++slice) ASSERT_EQ(append(slice), Appended::synced);
  disk.capacity_bytes = disk.used_bytes();
  EXPECT_EQ(fill(9), 9);
  EXPECT_EQ(store->usage().allowed_bytes, kBudget);
  EXPECT_EQ(store->usage().refused_bytes, 0);
}

TEST_F(Segments, HasLessRoomFromTheFirstWriteToASmallDiskUntilThatIsFreed) {
  store->protect({});
  for (SliceId slice = 1; slice <= 80; ++slice) ASSERT_EQ(append(slice), Appended::synced);
  disk.capacity_bytes = disk.used_bytes();
  store->disk_is_full();
  EXPECT_EQ(store->usage().allowed_bytes, kBudget) << "an idle cluster gives nothing up for another's file";
  fill(81);
  EXPECT_LT(store->usage().allowed_bytes, store->usage().bytes);
  disk.capacity_bytes = sim::Disk::kRoomy;
  store->disk_is_full();
  EXPECT_EQ(store->usage().allowed_bytes, kBudget);
}

TEST_F(Segments, ALowerBudgetFreesTheDiskWithoutAWrite) {
  const SliceId refused = fill(1);
  store.emplace(disk, kBudget / 4);
  store->tidy();
  EXPECT_TRUE(holds(*store, item(1, 0))) << "nothing is retired yet";
  need_only({});
  store->tidy();
  EXPECT_LE(disk.used_bytes(), kBudget / 4);
  EXPECT_TRUE(holds(*store, item(refused - 1, 0)));
}

TEST_F(Segments, RestartsOfAFullStoreDeleteNoMoreThanItWrites) {
  store.emplace(disk, 8 * kBudget);
  need_only({});
  SliceId slice = 1;
  for (; slice == 1 || first_held() == 1; ++slice) ASSERT_EQ(append(slice), Appended::synced);
  const SliceId kept = slice - first_held();
  for (int restart = 0; restart < 40; ++restart) {
    store.emplace(disk, 8 * kBudget);
    need_only({});
    ASSERT_EQ(append(slice++), Appended::synced);
  }
  EXPECT_GT(slice - first_held(), kept * 7 / 8);
}

TEST_F(Segments, OnlyCopiesMayOverdrawAndNotWithoutEnd) {
  SliceId slice = fill(1);
  for (; store->append(std::array{item(slice, 0)}, SegmentStore::Origin::copy) == Appended::synced; ++slice) {
    ASSERT_EQ(append(slice + 1000), Appended::full);
  }
  EXPECT_THAT(disk.used_bytes(),
              testing::AllOf(testing::Gt(kBudget * 5 / 4), testing::Le(kBudget * 3 / 2 + kBlockBytes)));
  need_only({});
  EXPECT_EQ(append(slice), Appended::synced);
  EXPECT_LE(disk.used_bytes(), kBudget);
}

TEST_F(Segments, BoundsItsIndexWhenSegmentsAreTiny) {
  store.emplace(disk, kGiB, SegmentStore::Memory{.max_segments = 320});
  need_only({});
  for (SliceId slice = 1; slice <= 1000; ++slice) ASSERT_EQ(append(slice), Appended::synced);
  EXPECT_THAT(2 * (1001 - first_held()), testing::AllOf(testing::Gt(280), testing::Le(320)));
}

TEST_F(Segments, LeavesRoomOnASmallDiskAndRecoversFromAFullOne) {
  disk.capacity_bytes = kBudget / 2;
  SliceId refused = fill(1);
  EXPECT_GE(disk.free_bytes(), kBudget / 4 - kBlockBytes);

  disk.capacity_bytes = sim::Disk::kRoomy;
  ASSERT_EQ(append(refused++), Appended::synced);
  disk.capacity_bytes = disk.used_bytes() + 100;  // someone else has filled it
  EXPECT_EQ(append(refused), Appended::full);
  EXPECT_TRUE(store->list(kStream, refused).headers.empty());
  disk.capacity_bytes = sim::Disk::kRoomy;
  EXPECT_EQ(append(refused), Appended::synced);
}

TEST_F(Segments, KnowsAFullDiskWithoutAWrite) {
  ASSERT_EQ(append(1), Appended::synced);
  EXPECT_FALSE(store->disk_is_full());
  disk.capacity_bytes = disk.used_bytes();
  EXPECT_TRUE(store->disk_is_full());
  EXPECT_EQ(append(2), Appended::full);
  disk.capacity_bytes = sim::Disk::kRoomy;
  EXPECT_FALSE(store->disk_is_full());
}

TEST_F(Segments, KnowsWithoutAWriteThatAQuotaIsNoLongerUsedUp) {
  disk.over_quota = true;
  ASSERT_EQ(append(1), Appended::full);
  store->tidy();
  EXPECT_TRUE(store->disk_is_full());
  disk.over_quota = false;
  store->tidy();
  EXPECT_FALSE(store->disk_is_full());
}

TEST_F(Segments, ASmallDiskIsFullOnlyWhileNothingMayBeRetired) {
  disk.capacity_bytes = kBudget / 2;
  const SliceId refused = fill(1);
  EXPECT_TRUE(store->disk_is_full());
  for (SliceId slice = refused; slice < 4 * refused; ++slice) {
    need_only({{kStream, slice}});
    ASSERT_EQ(append(slice), Appended::synced);
    ASSERT_FALSE(store->disk_is_full());
  }
}

TEST_F(Segments, TakesNothingAfterAFailedSync) {
  ASSERT_EQ(append(1), Appended::synced);
  disk.failing_syncs = 1;
  EXPECT_EQ(append(2), Appended::failed);
  EXPECT_EQ(append(3), Appended::failed);
  EXPECT_TRUE(store->usage().failed);
  EXPECT_TRUE(store->list(kStream, 2).headers.empty());
  EXPECT_TRUE(holds(*store, item(1, 0)));
}

TEST_F(Segments, ForgetsADamagedSegmentAndTakesItAgain) {
  ASSERT_EQ(append(1), Appended::synced);
  const std::string name = disk.list().at(0);
  const std::size_t offset = disk.image().at(name).find(item(1, 0).bytes.view());
  disk.open(name)->write(offset + item(1, 0).bytes.size() - 2, std::array{std::string_view("??")});
  EXPECT_TRUE(holds(*store, item(1, 0))) << "from memory, while it is awaited";
  store->await_from(kStream, 2);
  EXPECT_FALSE(holds(*store, item(1, 0)));
  EXPECT_TRUE(holds(*store, item(1, 1)));
  EXPECT_FALSE(store->list(kStream, 1).intact);
  EXPECT_EQ(store->usage().damaged, 1);
  ASSERT_EQ(append(1), Appended::synced);
  reopen();
  EXPECT_TRUE(holds(*store, item(1, 0)));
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

TEST_F(Segments, ListsASegmentAgainOnceItCanBeRead) {
  for (const SliceId slice : {1, 100}) ASSERT_EQ(append(slice), Appended::synced);
  store->await_from(kStream, 2);
  disk.unreadable = true;
  for (const WorkerId worker : {0, 1}) EXPECT_FALSE(holds(*store, item(1, worker)));
  for (int i = 0; i < 1000; ++i) store->tidy();
  EXPECT_TRUE(store->list(kStream, 1).headers.empty());
  ASSERT_EQ(store->append(std::array{item(1, 1)}), Appended::synced);

  disk.unreadable = false;
  for (int i = 0; i < 100; ++i) store->tidy();
  EXPECT_EQ(store->list(kStream, 1).headers.size(), 2);
  EXPECT_TRUE(holds(*store, item(1, 0)));
  EXPECT_EQ(store->usage().regained, 1) << "which has repair count the copies again";
}

TEST_F(Segments, OutlastAReadErrorAtTheStart) {
  store->protect({});
  const SliceId refused = fill(1);
  const std::uint64_t bytes = disk.used_bytes();
  disk.unreadable = true;
  reopen();
  need_only({});
  EXPECT_EQ(append(refused), Appended::full) << "what it cannot read may be anything";
  for (int i = 0; i < 100; ++i) store->tidy();
  EXPECT_EQ(disk.used_bytes(), bytes);

  store->retire({});
  disk.unreadable = false;
  for (int i = 0; i < 100; ++i) store->tidy();
  for (SliceId slice = 1; slice < refused; ++slice) EXPECT_TRUE(holds(*store, item(slice, 0))) << slice;
  EXPECT_GT(store->usage().regained, 0) << "which has repair count the copies again";
}

TEST_F(Segments, DoesNotListWhatALogFromABackupLacks) {
  need_only({});
  for (SliceId slice = 0; slice < 400; slice += 9) {  // in new files, and then in reused ones
    ASSERT_EQ(append(slice + 1), Appended::synced);
    const sim::Disk::Image backup = disk.image();
    for (SliceId later = 2; later <= 9; ++later) ASSERT_EQ(append(slice + later), Appended::synced);
    for (const std::string& name : disk.list()) disk.open(name)->sync();
    sim::Disk::Image files = disk.image();
    for (const auto& [name, bytes] : backup) files[name] = bytes;
    sim::Disk restored{random};
    restored.restore(files);
    SegmentStore opened(restored, kBudget);
    for (SliceId later = 1; later <= 9; ++later) {
      const bool listed = !opened.list(kStream, slice + later).headers.empty();
      ASSERT_EQ(listed, holds(opened, item(slice + later, 0))) << slice + later;
    }
  }
}

TEST_F(Segments, ThatWereJustCopiedFromABackupAreSyncedBeforeTheyCount) {
  ASSERT_EQ(append(1), Appended::synced);
  reopen();  // which writes the index
  copy_without_syncing(disk);
  reopen();
  disk.restore(disk.image());
  reopen();
  EXPECT_TRUE(holds(*store, item(1, 0)));
}

TEST_F(Segments, RefusesANewerFormatByName) {
  disk.open("segments-v3-log-000000000001");
  EXPECT_THAT([&] { reopen(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("format version 3")));
}

// An earlier release would take the segments that it cannot read for torn.
TEST_F(Segments, RenamesTheFilesOfAnEarlierVersion) {
  ASSERT_EQ(append(1), Appended::synced);
  reopen();
  for (const std::string& name : disk.list()) disk.rename(name, "segments-v1" + name.substr(name.find('-', 10)));
  reopen();
  EXPECT_THAT(disk.list(), testing::Each(testing::StartsWith("segments-v2-")));
  EXPECT_TRUE(holds(*store, item(1, 0)));
}

TEST_F(Segments, KeepsALogOfWholeSegmentsThatItCannotRead) {
  SegmentStore::Item newer = item(1, 0);
  std::string bytes(newer.bytes.view().substr(0, newer.bytes.size() - sizeof newer.header.checksum));
  bytes[3] = segment::kVersion + 1;
  newer.header.checksum = hash(bytes);
  newer.bytes = Blob(bytes.append(raw_bytes(newer.header.checksum)));
  ASSERT_EQ(store->append({&newer, 1}), Appended::synced);
  const std::string log = disk.list().at(0), written = disk.image().at(log);
  reopen();
  EXPECT_TRUE(store->list(kStream, 1).blind);
  EXPECT_TRUE(disk.open(log)->read(0, written.size()).view() == written);
}

// What was synced, or listed after a restart, outlives every later crash, failed sync and power cut.
TEST_F(Segments, KeepsWhatItPromisedThroughCrashesAtEveryStep) {
  std::map<SliceId, SegmentStore::Item> promised;
  SliceId slice = 0;
  for (int life = 0; life < 400; ++life) {
    disk.crash_after(static_cast<int>(random.between(1, 25)), nullptr);
    disk.failing_syncs = random.one_in(8) ? 1 : 0;
    std::optional<SegmentStore::Item> last;
    try {
      need_only({{kStream, slice - 20}});
      do {
        if (last) promised[slice] = *last;
        last = item(++slice, 0, random.below(1000));
        need_only({{kStream, slice - 20}});
      } while (store->append({&*last, 1}) == Appended::synced);
    } catch (const sim::Crash&) {
    }
    disk.revive();
    disk.failing_syncs = 0;
    if (random.one_in(2)) disk.cut_power();
    reopen();
    if (!store->list(kStream, slice).headers.empty()) promised[slice] = *last;
    promised.erase(promised.begin(), promised.lower_bound(slice - 20));
    for (const auto& [id, kept] : promised) ASSERT_TRUE(holds(*store, kept)) << "life " << life << ", slice " << id;
  }
}

TEST_F(Segments, RecoversAllButWhatDamageTouched) {
  constexpr SliceId kSlices = 10;
  for (SliceId slice = 1; slice <= kSlices; ++slice) ASSERT_EQ(append(slice), Appended::synced);
  for (const std::string& name : disk.list()) disk.open(name)->sync();
  const sim::Disk::Image sound = disk.image();
  for (int round = 0; round < 500; ++round) {
    sim::Disk::Image damaged = sound;
    std::erase_if(damaged,
                  [&](const auto& file) { return file.first.find("index") != std::string::npos && random.one_in(2); });
    std::string& file = random.pick(damaged).second;
    file[(random.below(4) * kBlockBytes + random.below(256)) % file.size()] ^=
        static_cast<char>(random.between(1, 255));
    disk.restore(damaged);
    reopen();
    int held = 0;
    for (SliceId slice = 1; slice <= kSlices; ++slice)
      held += holds(*store, item(slice, 0)) && holds(*store, item(slice, 1)) ? 1 : 0;
    ASSERT_GE(held, kSlices - 1) << round;
  }
}

}  // namespace
}  // namespace holdup::store::test
