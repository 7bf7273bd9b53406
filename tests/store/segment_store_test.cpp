#include <gmock/gmock.h>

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

TEST_F(Segments, EvictsOnlyWhatIsUnprotectedAndNeverBringsItBack) {
  const SliceId refused = fill(1);
  store->protect({{kStream, 1}});
  EXPECT_EQ(append(refused), Appended::full);
  EXPECT_EQ(store->usage().evicted_through, 0);

  store->protect({{kStream, 50}});
  ASSERT_EQ(append(refused), Appended::synced);
  const SliceId evicted = store->usage().evicted_through;
  ASSERT_GT(evicted, 0);
  reopen();  // the reused file still has the rest of its old batches
  for (SliceId slice = 1; slice <= refused; ++slice) EXPECT_EQ(holds(*store, item(slice, 0)), slice > evicted) << slice;
  EXPECT_EQ(store->usage().oldest, evicted + 1);

  store->protect({{kStream, 50}});
  fill(refused);
  EXPECT_LT(store->usage().evicted_through, 50);
  EXPECT_LE(disk.used_bytes(), kBudget + kBlockBytes);
}

TEST_F(Segments, AStreamAtItsShareLeavesRoomForAnother) {
  store->protect({{kStream, 1}});
  SliceId slice = 1;
  for (; store->room_for(kStream) > 0; ++slice) ASSERT_EQ(append(slice), Appended::synced);
  EXPECT_GT(store->usage().bytes, kBudget * 3 / 4);
  for (SliceId later = 1; later < 1000; ++later) {
    store->protect({{kStream, 1}, {kStream + 1, later}});
    SegmentStore::Item modest = item(later, 0);
    modest.stream = kStream + 1;
    ASSERT_GT(store->room_for(modest.stream), 0);
    ASSERT_EQ(store->append({&modest, 1}), Appended::synced);
  }
  store->protect({{kStream, slice}});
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
    store->protect(needed);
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
    store->protect({{kStream, slice - kNeededSlices}, {kStream + 1, 1}});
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
  store->protect({{kStream, 1}, {kStream + 1, 1}});
  SliceId slice = 1;
  for (; store->usage().bytes < 16 * kBudget / 4; ++slice) {
    ASSERT_TRUE(offer(kStream + 1, slice, 8, Claim::usual, 1000));
    ASSERT_TRUE(offer(kStream, slice, 1, Claim::usual));
  }
  store->protect({{kStream, 1}, {kStream + 1, slice}});
  for (SliceId ahead = slice; offer(kStream + 1, ahead, 8, Claim::urgent, 1000);) ++ahead;
  for (const SliceId end = slice + 50; slice < end; ++slice)
    ASSERT_TRUE(offer(kStream, slice, 1, Claim::usual)) << slice;
}

TEST_F(Segments, CopiesOfAStreamAtItsShareLeaveRoomForAnother) {
  store->protect({{kStream, 1}});
  SliceId slice = 1;
  for (; store->room_for(kStream) > 0; ++slice) ASSERT_EQ(append(slice), Appended::synced);
  for (; store->usage().bytes < kBudget * 5 / 4; ++slice) {
    ASSERT_EQ(store->append(std::array{item(slice, 0)}, SegmentStore::Origin::copy), Appended::synced);
  }
  for (SliceId later = 1; later < 1000; ++later) {
    store->protect({{kStream, 1}, {kStream + 1, later}});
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
  store->protect({{kStream, 1}});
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
  for (SliceId round = 0; round < 64; ++round) {
    ASSERT_GT(store->room_for(kStream), 0);
    ASSERT_EQ(append(10'000 + round), Appended::synced);
    for (WorkerId worker = 0; worker < 12; ++worker) {
      const Appended copied = store->append(std::array{item(1000 - round, worker)}, SegmentStore::Origin::copy);
      ASSERT_TRUE(copied == Appended::synced || store->usage().evicted_through >= 1000 - round);
    }
  }
  store.emplace(disk, 4 * kBudget);
  EXPECT_TRUE(holds(*store, item(10'000, 0)) && holds(*store, item(10'063, 0)) && holds(*store, item(1000, 11)));
  EXPECT_FALSE(holds(*store, item(937, 11))) << "an older copy took a newer one's place";
  // These copies and the fresh segments, at a block for each append, are seven eighths of the budget.
  for (SliceId slice = 969; slice <= 1000; ++slice) EXPECT_EQ(store->list(kStream, slice).headers.size(), 12);
  for (SliceId slice = 10'000; slice < 10'064; ++slice) EXPECT_TRUE(holds(*store, item(slice, 0)));
}

TEST_F(Segments, CopiesOfUnlikeAgeThatComeInTurnAreEvictedByAge) {
  store.emplace(disk, 8 * kBudget);
  store->protect({{kStream, 10'000}});
  for (SliceId round = 0; round < 100; ++round) {
    for (const SliceId slice : {100 + round, 1000 - round})
      ASSERT_EQ(store->append(std::array{item(slice, 0)}, SegmentStore::Origin::copy), Appended::synced);
  }
  for (SliceId fresh = 10'000; store->usage().evicted_through < 190; ++fresh) {
    ASSERT_EQ(append(fresh), Appended::synced);
    ASSERT_LT(store->usage().evicted_through, 900);
  }
}

TEST_F(Segments, EvictsTheOldestEventsWhateverTheOrderOfWriting) {
  store->protect({{kStream, 10'000}});
  SliceId slice = 1000;
  while (store->append(std::array{item(slice, 0)}, SegmentStore::Origin::copy) == Appended::synced)
    ASSERT_GT(--slice, 800);
  EXPECT_EQ(store->usage().evicted_through, slice);
  for (SliceId fresh = 10'000; fresh < 10'040; ++fresh) ASSERT_EQ(append(fresh), Appended::synced);
  const SliceId evicted = store->usage().evicted_through;
  EXPECT_THAT(evicted, testing::AllOf(testing::Gt(slice), testing::Lt(1000)));
  for (; slice <= 1000; ++slice) EXPECT_EQ(holds(*store, item(slice, 0)), slice > evicted) << slice;
}

TEST_F(Segments, EvictsNothingForADiskThatWouldStillLackRoom) {
  store->protect({});
  for (SliceId slice = 1; slice <= 8; ++slice) ASSERT_EQ(append(slice), Appended::synced);
  disk.capacity_bytes = disk.used_bytes();
  EXPECT_EQ(fill(9), 9);
  store->tidy();
  EXPECT_TRUE(holds(*store, item(1, 0)));
}

TEST_F(Segments, TakesOldCopiesAgainOnceADiskThatMadeItEvictHasRoom) {
  store->protect({});
  for (SliceId slice = 1; slice <= 80; ++slice) ASSERT_EQ(append(slice), Appended::synced);
  disk.capacity_bytes = disk.used_bytes();
  for (SliceId slice = 81; slice <= 200; ++slice) {
    ASSERT_EQ(append(slice), Appended::synced);
    store->tidy();
  }
  EXPECT_GT(store->usage().evicted_through, 100);
  EXPECT_EQ(store->usage().regained, 0) << "a disk that stays small is like a small budget";
  disk.capacity_bytes = sim::Disk::kRoomy;
  store->tidy();
  store->tidy();
  EXPECT_EQ(store->usage().evicted_through, 0);
  EXPECT_EQ(store->usage().regained, 1);
}

TEST_F(Segments, ALowerBudgetFreesTheDiskWithoutAWrite) {
  const SliceId refused = fill(1);
  store.emplace(disk, kBudget / 4);
  store->tidy();
  EXPECT_TRUE(holds(*store, item(1, 0))) << "it does not know yet what is needed";
  store->protect({});
  store->tidy();
  EXPECT_LE(disk.used_bytes(), kBudget / 4);
  EXPECT_TRUE(holds(*store, item(refused - 1, 0)));
}

TEST_F(Segments, RestartsOfAFullStoreEvictNoMoreThanItWrites) {
  store.emplace(disk, 8 * kBudget);
  store->protect({});
  SliceId slice = 1;
  for (; store->usage().evicted_through == 0; ++slice) ASSERT_EQ(append(slice), Appended::synced);
  const SliceId kept = slice - store->usage().oldest;
  for (int restart = 0; restart < 40; ++restart) {
    store.emplace(disk, 8 * kBudget);
    store->protect({});
    ASSERT_EQ(append(slice++), Appended::synced);
  }
  EXPECT_GT(slice - store->usage().oldest, kept * 7 / 8);
}

TEST_F(Segments, OnlyCopiesMayOverdrawAndNotWithoutEnd) {
  SliceId slice = fill(1);
  for (; store->append(std::array{item(slice, 0)}, SegmentStore::Origin::copy) == Appended::synced; ++slice) {
    ASSERT_EQ(append(slice + 1000), Appended::full);
  }
  EXPECT_THAT(disk.used_bytes(),
              testing::AllOf(testing::Gt(kBudget * 5 / 4), testing::Le(kBudget * 3 / 2 + kBlockBytes)));
  store->protect({});
  EXPECT_EQ(append(slice), Appended::synced);
  EXPECT_LE(disk.used_bytes(), kBudget);
}

TEST_F(Segments, BoundsItsIndexWhenSegmentsAreTiny) {
  store.emplace(disk, kGiB, SegmentStore::Memory{.max_segments = 320});
  store->protect({});
  for (SliceId slice = 1; slice <= 1000; ++slice) ASSERT_EQ(append(slice), Appended::synced);
  EXPECT_THAT(2 * (1001 - store->usage().oldest), testing::AllOf(testing::Gt(280), testing::Le(320)));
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

TEST_F(Segments, ASmallDiskIsFullOnlyWhileNothingMayBeEvicted) {
  disk.capacity_bytes = kBudget / 2;
  const SliceId refused = fill(1);
  EXPECT_TRUE(store->disk_is_full());
  for (SliceId slice = refused; slice < 4 * refused; ++slice) {
    store->protect({{kStream, slice}});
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
  EXPECT_TRUE(holds(*store, item(1, 0))) << "from memory, while it is recent";
  ASSERT_EQ(append(100), Appended::synced);
  EXPECT_FALSE(holds(*store, item(1, 0)));
  EXPECT_TRUE(holds(*store, item(1, 1)));
  EXPECT_FALSE(store->list(kStream, 1).intact);
  EXPECT_EQ(store->usage().damaged, 1);
  ASSERT_EQ(append(1), Appended::synced);
  reopen();
  EXPECT_TRUE(holds(*store, item(1, 0)));
}

TEST_F(Segments, ListsASegmentAgainOnceItCanBeRead) {
  for (const SliceId slice : {1, 100}) ASSERT_EQ(append(slice), Appended::synced);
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

TEST_F(Segments, DoesNotListWhatALogFromABackupLacks) {
  store->protect({});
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

TEST_F(Segments, RefusesANewerFormatByName) {
  disk.open("segments-v2-log-000000000001");
  EXPECT_THAT([&] { reopen(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("format version 2")));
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
      store->protect({{kStream, slice - 20}});
      do {
        if (last) promised[slice] = *last;
        last = item(++slice, 0, random.below(1000));
        store->protect({{kStream, slice - 20}});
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
