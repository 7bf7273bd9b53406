#include <gmock/gmock.h>

#include <atomic>
#include <random>
#include <thread>

#include "base/bulk_memory.hpp"
#include "base/scratch_directory.hpp"
#include "store/samples.hpp"

namespace holdup::store::test {
namespace {

namespace fs = std::filesystem;

class RealDisk : public testing::Test {
 protected:
  holdup::test::ScratchDirectory scratch;
  fs::path path = scratch.path() / "new" / "data";
  std::unique_ptr<Disk> disk = open_disk(path);
};

// Each file's opening waits, for a second at most, until several are being opened.
class GatheringDisk final : public Disk {
 public:
  static constexpr int kWanted = 16;

  explicit GatheringDisk(Disk& real) : real_(real) {}

  std::shared_ptr<File> open(const std::string& name, Access access) override {
    if (++opening_ >= kWanted) gathered = true;
    for (int waits = 0; waits < 1000 && !gathered; ++waits) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    --opening_;
    return real_.open(name, access);
  }
  std::vector<std::string> list() const override { return real_.list(); }
  void rename(const std::string& from, const std::string& to) override { real_.rename(from, to); }
  void remove(const std::string& name) override { real_.remove(name); }
  std::uint64_t free_bytes() const override { return real_.free_bytes(); }
  void overlap(std::span<const std::function<void()>> steps) override { real_.overlap(steps); }

  std::atomic<bool> gathered = false;

 private:
  Disk& real_;
  std::atomic<int> opening_ = 0;
};

TEST_F(RealDisk, SyncsTheReportsOfManyJobsSideBySide) {
  GatheringDisk slow(*disk);
  std::vector<Published> batch;
  for (int job = 0; job < 70; ++job) std::ranges::move(reports(std::to_string(job), 1, 3), std::back_inserter(batch));
  ReportStore(slow, {}).append(batch);
  EXPECT_TRUE(slow.gathered);
  const std::vector<ReportStore::Range> held = ReportStore(*disk, {}).jobs();
  EXPECT_EQ(std::ranges::count(held, 3, &ReportStore::Range::last), 70);
}

TEST_F(RealDisk, IsPrivateAndLocked) {
  disk->open("file");
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(path / "file").permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_THAT([&] { open_disk(path); }, testing::ThrowsMessage<Error>(testing::HasSubstr("in use")));
  disk.reset();
  EXPECT_THAT(open_disk(path)->list(), testing::ElementsAre("file"));
}

TEST_F(RealDisk, ReadsAnyRangeWithEitherAccess) {
  std::string bytes;
  while (bytes.size() < 3 * kMiB) bytes += std::to_string(bytes.size());
  const std::string_view all = bytes;
  disk->open("file")->write(0, std::array{all.substr(0, 5), all.substr(5)});
  for (const Access access : {Access::cached, Access::direct}) {
    const auto file = disk->open("file", access);
    EXPECT_EQ(file->read(4001, 2 * kMiB).view(), all.substr(4001, 2 * kMiB));
    EXPECT_EQ(file->read(all.size() - 7, kMiB).view(), all.substr(all.size() - 7));
    EXPECT_EQ(file->read(all.size() + 9, 1).size(), 0);
  }
}

TEST_F(RealDisk, AReadThatRacesWithDeletionIsNotDamage) {
  SegmentStore store(*disk, 128 * kKiB, {.recent_bytes = 0});
  store.protect({});
  store.retire({.shared_floor = 100});
  std::atomic<bool> writing = true;
  std::atomic<SliceId> oldest = 1;
  std::jthread reader([&] {
    while (writing) oldest += holds(store, item(oldest, 0)) || store.list(kStream, oldest + 1).headers.empty() ? 0 : 1;
  });
  for (SliceId slice = 1; slice <= 100; ++slice)
    EXPECT_EQ(store.append(std::array{item(slice, 0)}), SegmentStore::Appended::synced);
  writing = false;
  reader.join();
  EXPECT_EQ(store.usage().damaged, 0);
  EXPECT_FALSE(holds(store, item(1, 0)));
  EXPECT_TRUE(holds(store, item(100, 0)));
}

// Requests of one to three segments lie end to end, as they do when they arrive, and some belong to later batches.
TEST_F(RealDisk, KeepsSegmentsThatAreWrittenFromWhereTheyArrived) {
  std::mt19937 random(1);
  std::array<std::vector<SegmentStore::Item>, 3> batches;
  std::vector<SegmentStore::Item> shapes;
  for (const std::uint32_t events : {0, 900, 5000, 6000, 7001, 9000}) shapes.push_back(item(1, 0, events));
  std::size_t bytes = 0;
  for (StreamId stream = 1; stream < 600;) {
    std::vector<SegmentStore::Item> request(1 + random() % 3);
    std::size_t size = random() % 40;  // the head
    std::size_t offset = size;
    for (auto& each : request) size += (each = shapes[random() % shapes.size()]).bytes.size();
    const std::shared_ptr<char> buffer = allocate_bulk(size);
    auto& batch = batches.at(random() % 8 == 0 ? random() % batches.size() : 0);
    for (const auto& each : request) {
      const std::size_t copied = each.bytes.view().copy(buffer.get() + offset, each.bytes.size());
      batch.push_back({stream++, each.header, Blob(buffer, {buffer.get() + offset, copied}), false});
      offset += copied;
      bytes += copied;
    }
  }
  std::optional<SegmentStore> store(std::in_place, *disk, kGiB);
  for (const auto& batch : batches) ASSERT_EQ(store->append(batch), SegmentStore::Appended::synced);
  EXPECT_LT(store->usage().written_bytes, bytes + bytes / 25);
  for (int life = 0; life < 3; ++life, store.emplace(*disk, kGiB)) {
    for (const auto& batch : batches) {
      for (const SegmentStore::Item& each : batch) ASSERT_TRUE(holds(*store, each)) << each.stream;
    }
  }
}

TEST_F(RealDisk, WritesMorePartsInPlaceThanOneSystemCallTakes) {
  constexpr std::size_t kPartBytes = kLeastInPlaceBytes + 3 * kBlockBytes / 2, kParts = 700;
  const std::shared_ptr<char> buffer = allocate_bulk(kPartBytes * kParts, kBlockBytes);
  std::generate_n(buffer.get(), kPartBytes * kParts, std::minstd_rand());
  const std::string_view all(buffer.get(), kPartBytes * kParts);
  std::vector<std::string_view> parts;
  for (std::size_t i = 0; i < kParts; ++i) parts.push_back(all.substr(i * kPartBytes, kPartBytes));
  const auto file = disk->open("file", Access::direct);
  file->write(kBlockBytes, parts);
  EXPECT_TRUE(file->read(kBlockBytes, all.size() + 1).view() == all);
}

}  // namespace
}  // namespace holdup::store::test
