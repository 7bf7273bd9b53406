// How a segment store shares its budget, and what it does on a small or full disk.
#include "store/segments_fixture.hpp"

namespace holdup::store::test {
namespace {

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

}  // namespace
}  // namespace holdup::store::test
