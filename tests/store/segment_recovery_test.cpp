// A segment store through crashes, damage, backups and other releases' files.
#include "base/hash.hpp"
#include "base/raw.hpp"
#include "store/segments_fixture.hpp"

namespace holdup::store::test {
namespace {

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
  disk.open("segments-v4-log-000000000001");
  EXPECT_THAT([&] { reopen(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("format version 4")));
}

// An earlier release would take the segments that it cannot read for torn.
TEST_F(Segments, RenamesTheFilesOfAnEarlierVersion) {
  ASSERT_EQ(append(1), Appended::synced);
  reopen();
  for (const std::string& name : disk.list()) disk.rename(name, "segments-v1" + name.substr(name.find('-', 10)));
  reopen();
  EXPECT_THAT(disk.list(), testing::Each(testing::StartsWith("segments-v3-")));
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
