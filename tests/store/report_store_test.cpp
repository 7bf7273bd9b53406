#include <gmock/gmock.h>

#include "sim/parts/disk.hpp"
#include "store/samples.hpp"

namespace holdup::store::test {
namespace {

class Reports : public testing::Test {
 protected:
  static constexpr ReportStore::Retention kRetention{.bytes = 64 * kKiB, .windows = 1000};

  Reports() { store->note_filled(); }

  void reopen() {
    store.emplace(disk, kRetention);
    store->note_filled();
  }
  std::pair<WindowId, WindowId> range(const std::string& job) {
    const auto held = store->range(job).value_or(ReportStore::Range{});
    return {held.first, held.last};
  }
  std::string runs(const std::string& job) {
    std::string text;
    for (const ReportStore::Range& run : store->runs(job))
      text += std::to_string(run.first) + "-" + std::to_string(run.last) + " ";
    return text;
  }
  // As a peer does, once the ledger has retired the surplus.
  std::vector<ReportStore::Range> keep(std::span<const Published> added) {
    store->append(added);
    return store->drop(store->surplus());
  }
  void mend(const std::string& job) {
    for (const ReportStore::Damage& damage : store->damage()) store->restore(reports(job, damage.first, damage.last));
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

TEST_F(Reports, OutlastAReadErrorThatPasses) {
  store->append(reports("job", 1, 100));
  disk.unreadable = true;
  EXPECT_THROW(store->read("job", 50, 1), Error);
  EXPECT_THROW(store->read("job", 100, 1), Error);
  EXPECT_TRUE(store->mending());
  store->append(reports("job", 101, 101));
  disk.unreadable = false;
  for (const ReportStore::Damage& damage : store->damage()) EXPECT_TRUE(store->reexamine(damage));
  EXPECT_FALSE(store->mending());
  reopen();
  EXPECT_EQ(range("job"), std::pair(1L, 101L));
  expect_whole("job");
}

TEST_F(Reports, OutlastAReadErrorAtTheStart) {
  store->append(reports("job", 1, 100));
  disk.unreadable = true;
  reopen();
  EXPECT_TRUE(store->blind());
  EXPECT_THROW(store->append(reports("job", 200, 200)), Error);
  disk.unreadable = false;
  store->recover_again(false);
  EXPECT_FALSE(store->mending());
  EXPECT_EQ(range("job"), std::pair(1L, 100L));
  expect_whole("job");
}

TEST_F(Reports, ANewestFileThatIsSetAsideStaysUntilItsWindowsAreRetired) {
  store->append(reports("job", 1, 2));
  const std::uint64_t bytes = disk.used_bytes();
  disk.unreadable = true;
  reopen();
  store->recover_again(true);
  EXPECT_FALSE(store->blind());
  disk.unreadable = false;
  store->append(reports("job", 1, 100));
  reopen();
  EXPECT_EQ(disk.used_bytes(), store->usage().bytes + bytes);
  store->drop({{"job", 50}});
  EXPECT_EQ(disk.used_bytes(), store->usage().bytes);
}

TEST_F(Reports, GoOnPastAnAbandonedFileAndHaveItBackOnceItIsSound) {
  store->append(reports("job", 1, 100));
  disk.unreadable = true;
  EXPECT_THROW(store->read("job", 50, 1), Error);
  disk.unreadable = false;
  const ReportStore::Damage damage = store->damage().at(0);
  store->abandon(damage);
  EXPECT_FALSE(store->mending());
  EXPECT_EQ(range("job").first, damage.last + 1);
  expect_whole("job");
  EXPECT_TRUE(store->reexamine(damage));
  EXPECT_EQ(range("job").first, 1);
}

TEST_F(Reports, AreNotDeletedForTheLimitsAlone) {
  store->append(reports("job", 1, 2000, 100));
  EXPECT_EQ(range("job").first, 1);
  EXPECT_GT(store->surplus().at("job"), 1000);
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
  EXPECT_LE(disk.used_bytes(), 17 * kKiB);
  store->drop(store->surplus());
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
  EXPECT_TRUE(store->mending());
  mend("job");
  expect_whole("job");
}

TEST_F(Reports, SkipsRepeatsAllowsHolesAndKeepsWhatLiesBeforeAGap) {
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
  EXPECT_EQ(runs("job"), "1-200 300-301 ");
  EXPECT_EQ(store->read("job", 0, 100).size(), 63);
  EXPECT_FALSE(store->mending());
}

TEST_F(Reports, AGapIsFilledInAnyOrderThroughPowerCuts) {
  for (int steps = 1; steps < 40; ++steps) {
    store->append(reports("job", 1, 10));
    for (const bool crashes : {true, false}) {
      if (crashes) disk.crash_after(steps, nullptr);
      try {
        store->append(reports("job", 30, 40));
        store->prepend(reports("job", 15, 20), 30);
        store->prepend(reports("job", 21, 29), 30);
        store->prepend(reports("job", 11, 14), 15);
      } catch (const sim::Crash&) {
      }
      disk.revive();
      disk.cut_power();
      reopen();
      ASSERT_NO_THROW(store->read("job", 0, 100)) << steps;
    }
    ASSERT_EQ(range("job"), std::pair(1L, 40L));
    expect_whole("job");
    store->drop({{"job", 41}});
    ASSERT_THAT(disk.list(), testing::IsEmpty());
  }
}

TEST_F(Reports, ThatAnEarlierReleaseSetAsideStayUntilTheirWindowsAreRetired) {
  store->append(reports("job", 1, 50));
  const std::vector<std::string> files = disk.list();
  const std::string chunk = *std::ranges::find_if(files, [](const auto& name) { return name.starts_with("reports"); });
  const std::string superseded = "superseded" + chunk.substr(std::strlen("reports"));
  disk.open(superseded)->sync();
  reopen();
  EXPECT_THAT(disk.list(), testing::Contains(superseded));
  store->drop({{"job", 51}});
  EXPECT_THAT(disk.list(), testing::Not(testing::Contains(superseded)));
}

TEST_F(Reports, WouldKeepEarlierOnesOnlyWithinBothLimitsAlsoAfterARestart) {
  keep(reports("job", 2000, 2010));
  EXPECT_TRUE(store->would_keep("job", 1999) && store->would_keep("other", 1999));
  EXPECT_FALSE(store->would_keep("job", 1000) || store->would_keep("other", 1000));
  keep(reports("job", 2011, 2500, 1000));
  reopen();
  ASSERT_GT(range("job").first, 2000);
  EXPECT_FALSE(store->would_keep("job", range("job").first - 1));
  EXPECT_TRUE(store->would_keep("small", 2499));
}

TEST_F(Reports, GivesUpTheOldestByAgeAndByBytes) {
  keep(reports("ended", 1, 10));
  keep(reports("job", 1000, 1010));
  EXPECT_TRUE(store->range("ended"));
  EXPECT_EQ(keep(reports("job", 1011, 1011)).at(0).job, "ended");
  EXPECT_FALSE(store->range("ended"));
  keep(reports("job", 1012, 1500, 1000));
  EXPECT_THAT(store->usage().bytes,
              testing::AllOf(testing::Gt(kRetention.bytes * 9 / 10), testing::Le(kRetention.bytes)));
  EXPECT_EQ(store->usage().bytes, disk.used_bytes());
  EXPECT_EQ(range("job").second, 1500);
  expect_whole("job");
}

TEST_F(Reports, ALargeJobGivesUpItsOwnAndNotASmallOnes) {
  keep(reports("ended", 1, 10));
  for (WindowId window = 11; window <= 900; ++window) {
    keep(reports("large", window, window, 2000));
    Published small = report("small", window);
    small.previous = window - 10;
    if (window % 10 == 0) keep({&small, 1});
    if (window == 500) reopen();
  }
  EXPECT_EQ(range("ended"), std::pair(1L, 10L));
  EXPECT_EQ(range("small"), std::pair(20L, 900L));
  EXPECT_LE(store->usage().bytes, kRetention.bytes);
  expect_whole("large");
}

TEST_F(Reports, JobsThatHaveEndedShareOnePartHoweverManyTheyAre) {
  for (WindowId job = 0; job < 100; ++job) keep(reports(std::to_string(job), job + 1, job + 1, 2000));
  keep(reports("running", 800, 900, 2000));
  EXPECT_GE(range("running").second - range("running").first, 12);
  EXPECT_TRUE(store->range("99"));
  EXPECT_FALSE(store->range("50"));
  EXPECT_LE(store->usage().bytes, kRetention.bytes);
}

TEST_F(Reports, NeverServesDamageAndTakesASoundCopy) {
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
    if (range("job").second == 100) {  // or the end of the last file was taken for torn
      EXPECT_THROW(store->read("job", 0, 100), Error);
    }
    mend("job");
    EXPECT_FALSE(store->mending());
    expect_whole("job");
    store->drop({{"job", 101}});
  }
}

TEST_F(Reports, DamageCostsNoOtherFile) {
  store->append(reports("job", 1, 100));
  disk.corrupt(disk.list().at(1));
  EXPECT_THROW(store->read("job", 0, 100), Error);
  store->append(reports("job", 101, 101));
  EXPECT_EQ(range("job"), std::pair(1L, 101L));
  const ReportStore::Damage damage = store->damage().at(0);
  EXPECT_EQ(store->read("job", damage.last + 1, 200).size(), 101 - damage.last);
  EXPECT_THROW(store->restore(reports("job", damage.first, damage.last + 1)), Error);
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
        keep(reports("job", promised + 1, last));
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

TEST_F(Reports, ThatAreDeferredAreServedAtOnceAndSyncedWithTheNext) {
  std::vector<Published> later = reports("job", 11, 20);
  EXPECT_FALSE(store->defer(later[0])) << "the job has no file";
  store->append(reports("job", 1, 10));
  EXPECT_FALSE(store->defer(later[1])) << "it would leave a gap";
  const std::uint64_t bytes = disk.used_bytes();
  for (Published& each : later) EXPECT_TRUE(store->defer(each));
  EXPECT_EQ(disk.used_bytes(), bytes);
  EXPECT_THAT(store->drop({{"job", 11}}), testing::IsEmpty());
  EXPECT_EQ(range("job").second, 20);
  EXPECT_EQ(pack(store->read("job", 15, 2)), pack(reports("job", 15, 16)));
  expect_whole("job");

  store->append(reports("job", 18, 21));
  Published last = report("job", 22);
  EXPECT_TRUE(store->defer(last));
  const std::vector<std::string> jobs{"job", "other"};
  disk.failing_syncs = 1;
  EXPECT_THROW(store->flush(jobs), Error);
  store->flush(jobs);
  disk.cut_power();
  reopen();
  EXPECT_EQ(range("job").second, 22);
  expect_whole("job");
}

TEST_F(Reports, ThatWereJustCopiedFromABackupAreSyncedBeforeTheyCount) {
  store->append(reports("job", 1, 2000));
  copy_without_syncing(disk);
  reopen();
  disk.restore(disk.image());
  reopen();
  EXPECT_EQ(range("job"), std::pair(1L, 2000L));
  expect_whole("job");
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
