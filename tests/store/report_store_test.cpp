#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/parts/disk.hpp"
#include "store/samples.hpp"

namespace holdup::store::test {
namespace {

class Reports : public testing::Test {
 protected:
  static constexpr ReportStore::Retention kRetention{.bytes = 64 * kKiB, .windows = 1000};

  void reopen() { store.emplace(disk, kRetention); }
  std::pair<WindowId, WindowId> range(const std::string& job) {
    const auto held = store->range(job).value_or(ReportStore::Range{});
    return {held.first, held.last};
  }
  // Reads all of the job's reports, which must be the right ones, without a gap.
  void expect_whole(const std::string& job) {
    auto [window, last] = range(job);
    for (const Published& each : store->read(job, 0, 10000))
      ASSERT_EQ(each.compressed_report, report(job, window++).compressed_report);
    EXPECT_EQ(window, last == 0 ? 0 : last + 1);
  }

  sim::Random random{1};
  sim::Disk disk{random};
  std::optional<ReportStore> store{std::in_place, disk, kRetention};
};

TEST_F(Reports, FindsAnyWindowOfJobsWithAnyName) {
  const std::vector<std::string> names{"../up", "A", "a", std::string("a\0b", 3), "ü/\n"};
  for (const std::string& name : names) store->append(reports(name, 1, 100));
  reopen();
  EXPECT_TRUE(std::ranges::equal(store->jobs(), names, {}, &ReportStore::Range::job));
  for (const std::string& name : names) {
    for (WindowId from = 1; from < 100; ++from) {
      const auto found = store->read(name, from, 2);
      ASSERT_EQ(pack(found), pack(reports(name, from, from + 1)));
    }
    EXPECT_TRUE(store->read(name, 101, 1).empty());
  }
}

// Expected to fail: a read error counts as damage, so the reports must come back from another peer.
TEST_F(Reports, OutlastAReadErrorThatPasses) {
  store->append(reports("job", 1, 100));
  disk.unreadable = true;
  EXPECT_THROW(store->read("job", 50, 1), Error);
  disk.unreadable = false;
  reopen();
  const WindowId last_kept = range("job").second;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(last_kept, 100), "last_kept");
}

TEST_F(Reports, TakesEarlierOnesAsFarAsItWouldKeepThem) {
  store->append(reports("job", 900, 920));
  store->prepend(reports("job", 700, 849), 850);
  EXPECT_EQ(range("job").first, 900) << "they do not lead up to its first";
  store->prepend(reports("job", 850, 899), 900);
  reopen();
  EXPECT_EQ(range("job"), std::pair(WindowId{850}, WindowId{920}));
  store.emplace(disk, ReportStore::Retention{.bytes = 16 * kKiB});
  store->prepend(reports("job", 1, 849), 850);
  EXPECT_THAT(range("job").first, testing::AllOf(testing::Gt(1), testing::Lt(850)));
  EXPECT_LE(disk.used_bytes(), 16 * kKiB);
  expect_whole("job");
}

TEST_F(Reports, APowerCutWhileEarlierOnesAreWrittenCostsNoLaterOne) {
  store->append(reports("job", 900, 920));
  for (int steps = 1; steps < 30; ++steps) {
    disk.crash_after(steps, nullptr);
    try {
      const WindowId first = range("job").first;
      store->prepend(reports("job", first - 5, first - 1), first);
    } catch (const sim::Crash&) {
    }
    disk.revive();
    disk.cut_power();
    reopen();
    expect_whole("job");
    ASSERT_EQ(range("job").second, 920);
  }
}

TEST_F(Reports, NoticesAtOnceAChunkThatABackupHasShortened) {
  store->append(reports("job", 1, 2));
  const sim::Disk::Image backup = disk.image();
  store->append(reports("job", 3, 100));
  sim::Disk::Image files = disk.image();
  for (const auto& [name, bytes] : backup) files[name] = bytes;
  disk.restore(files);
  reopen();
  EXPECT_EQ(range("job").second, 2);
}

TEST_F(Reports, SkipsRepeatsAllowsHolesAndDropsWhatAGapCutsOff) {
  store->append(reports("job", 1, 50));
  store->append(reports("job", 40, 60));
  expect_whole("job");
  Published after_outage = report("job", 200);
  after_outage.previous = 60;
  store->append({&after_outage, 1});
  EXPECT_EQ(range("job"), std::pair(1L, 200L));
  EXPECT_EQ(store->read("job", 61, 5).at(0).window, 200);
  store->append(reports("job", 300, 301));
  reopen();
  EXPECT_EQ(range("job"), std::pair(300L, 301L));
}

TEST_F(Reports, EvictsTheOldestByAgeAndByBytes) {
  store->append(reports("ended", 1, 10));
  store->append(reports("job", 1000, 1010));
  EXPECT_TRUE(store->range("ended"));
  EXPECT_EQ(store->append(reports("job", 1011, 1011)).at(0).job, "ended");
  EXPECT_FALSE(store->range("ended"));
  store->append(reports("job", 1012, 1500, 1000));
  EXPECT_THAT(store->usage().bytes,
              testing::AllOf(testing::Gt(kRetention.bytes * 9 / 10), testing::Le(kRetention.bytes)));
  EXPECT_EQ(store->usage().bytes, disk.used_bytes());
  EXPECT_EQ(range("job").second, 1500);
  expect_whole("job");
}

TEST_F(Reports, ALargeJobEvictsItsOwnAndNotASmallOnes) {
  store->append(reports("ended", 1, 10));
  for (WindowId window = 11; window <= 900; ++window) {
    store->append(reports("large", window, window, 2000));
    Published small = report("small", window);
    small.previous = window - 10;
    if (window % 10 == 0) store->append({&small, 1});
    if (window == 500) reopen();
  }
  EXPECT_EQ(range("ended"), std::pair(1L, 10L));
  EXPECT_EQ(range("small"), std::pair(20L, 900L));
  EXPECT_LE(store->usage().bytes, kRetention.bytes);
  expect_whole("large");
}

TEST_F(Reports, JobsThatHaveEndedShareOnePartHoweverManyTheyAre) {
  for (WindowId job = 0; job < 100; ++job) store->append(reports(std::to_string(job), job + 1, job + 1, 2000));
  store->append(reports("running", 800, 900, 2000));
  EXPECT_GE(range("running").second - range("running").first, 12);
  EXPECT_TRUE(store->range("99"));
  EXPECT_FALSE(store->range("50"));
  EXPECT_LE(store->usage().bytes, kRetention.bytes);
}

TEST_F(Reports, NeverServesDamageAndTakesTheRestAgain) {
  for (int round = 0; round < 100; ++round) {
    store->append(reports("job", 1, 100));
    ASSERT_EQ(range("job"), std::pair(1L, 100L));
    std::vector<std::string> names = disk.list();
    if (random.one_in(4)) {
      disk.remove(names.at(random.between(1, std::ssize(names) - 1)));
    } else {
      disk.corrupt(random.pick(names));
    }
    if (random.one_in(2)) reopen();
    if (range("job").second == 100) {
      EXPECT_THROW(store->read("job", 0, 100), Error);
    }
    EXPECT_LT(range("job").second, 100);
    expect_whole("job");
  }
}

TEST_F(Reports, DamageFoundJustBeforeAnAppendCostsNoHistory) {
  store->append(reports("job", 1, 100));
  disk.corrupt(disk.list().at(1));
  EXPECT_THROW(store->read("job", 0, 100), Error);
  EXPECT_THROW(store->append(reports("job", 101, 101)), Error);
  EXPECT_EQ(range("job").first, 1);
}

TEST_F(Reports, KeepsWhatItPromisedThroughCrashesFailedSyncsAndFullDisks) {
  WindowId promised = 0;
  for (int life = 0; life < 100; ++life) {
    disk.crash_after(static_cast<int>(random.between(1, 20)), nullptr);
    for (bool alive = true; alive;) {
      disk.failing_syncs = random.one_in(4) ? 1 : 0;
      disk.capacity_bytes = random.one_in(4) ? disk.used_bytes() + random.below(100) : sim::Disk::kRoomy;
      const WindowId last = promised + random.between(1, 30);
      try {
        store->append(reports("job", promised + 1, last));
        promised = last;
      } catch (const Error&) {
      } catch (const sim::Crash&) {
        alive = false;
      }
    }
    disk.revive();
    disk.failing_syncs = 0;
    if (random.one_in(2)) disk.cut_power();
    reopen();
    ASSERT_GE(range("job").second, promised) << life;
    promised = range("job").second;
    expect_whole("job");
  }
}

TEST_F(Reports, RefusesANewerFormatByName) {
  disk.open("reports-v2-anything");
  EXPECT_THAT([&] { reopen(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("format version 2")));
}

TEST(Published, GivesBackItsReport) {
  EXPECT_EQ(Published{.compressed_report = Published::compress("{}")}.report(), "{}");
  EXPECT_THROW(Published{.compressed_report = "not zstd"}.report(), Error);
}

}  // namespace
}  // namespace holdup::store::test
