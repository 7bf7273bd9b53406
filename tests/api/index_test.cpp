#include "api/index.hpp"

#include <fmt/format.h>
#include <malloc.h>

#include "api/fixture.hpp"
#include "base/hash.hpp"

namespace holdup::api {
namespace {

TEST(Index, AnIncidentThatOutlivesItsFirstReportsIsTheSameAfterARestart) {
  const test::ScratchDirectory directory;
  const auto disk = store::open_disk(directory.path() / "reports");
  store::ReportStore reports(*disk, {.bytes = 64 * kKiB});
  const auto listed = [&](Index& index) {
    const store::ReportStore::Range range = reports.jobs().at(0);
    Json found;
    const auto list = [&](const IncidentLog& log) {
      found = log.incidents_json("j", {0, kLastWindow}, 9, true)["incidents"];
      found.at(0)["harmed"] = log.harm().seconds(0, true);
    };
    EXPECT_TRUE(index.read("j", range.last, kPatience, list));
    return found.at(0);
  };

  Index running(reports, directory.path() / "running");
  constexpr WindowId kReports = 600;
  for (WindowId window = kStart; window < kStart + kReports; ++window) {
    const Json verdict{{"kind", "slow_worker"},
                       {"worker", 3},
                       {"incident", std::to_string(kStart)},
                       {"excess", window == kStart ? 0.9 : 0.5}};
    reports.append(
        std::vector<store::Published>{{"j", window, window == kStart ? 0 : window - 1,
                                       store::Published::compress(make_judged(window, verdict.dump(), "slower"))}});
    reports.drop(reports.surplus());
    listed(running);
  }
  const WindowId first = reports.jobs().at(0).first;
  ASSERT_GT(first, kStart);

  Index restarted(reports, directory.path() / "restarted");
  Json kept = listed(running), rebuilt = listed(restarted);
  EXPECT_EQ(kept["from"], kStart);
  EXPECT_EQ(kept["findings"], kStart + kReports - first);
  EXPECT_EQ(kept["harmed"], kReports) << "the alert must not start again as reports age out";
  kept.erase("harmed"), rebuilt.erase("harmed");
  EXPECT_EQ(kept, rebuilt);
}

TEST(Index, KeepsAFileThatItCannotRead) {
  const test::ScratchDirectory directory;
  const auto disk = store::open_disk(directory.path() / "reports");
  store::ReportStore reports(*disk, {});
  reports.append(
      std::vector<store::Published>{{"j", kStart, 0, store::Published::compress(make_report("j", kStart, '.'))}});
  const auto file = directory.path() / "index" / fmt::format("{:016x}-{:012}.summaries", hash("j"), kStart);
  create_directories(file.parent_path());
  create_symlink(directory.path(), file);  // opening it fails
  Index index(reports, file.parent_path());
  EXPECT_TRUE(index.read("j", kStart, kPatience, [](const IncidentLog&) {}));
  EXPECT_TRUE(is_symlink(file));
}

TEST(Index, KeepsUnsavedSummariesWithinItsMemoryAndSavesThemAllTheSame) {
  constexpr std::size_t kMemoryBytes = kMiB;
  constexpr WindowId kLast = kStart + Index::kReportsPerFile - 1;
  const test::ScratchDirectory directory;
  const auto disk = store::open_disk(directory.path() / "reports");
  store::ReportStore reports(*disk, {});
  const auto publish = [&](WindowId first, WindowId last) {
    const Json verdict{{"kind", "slow_worker"}, {"worker", 3}, {"incident", "1"}, {"op", std::string(16 * kKiB, 'o')}};
    std::vector<store::Published> batch;
    for (WindowId window = first; window <= last; ++window) {
      const std::string report = make_judged(window, verdict.dump(), "slower");
      batch.push_back({"j", window, window == kStart ? 0 : window - 1, store::Published::compress(report)});
    }
    reports.append(batch);
  };
  const auto findings = [](Index& index, WindowId last) {
    Json found;
    const auto list = [&](const IncidentLog& log) { found = log.incidents_json("j", {0, kLastWindow}, 9, true); };
    EXPECT_TRUE(index.read("j", last, kPatience, list));
    return found["incidents"][0]["findings"];
  };
  publish(kStart, kLast - 1);
  const std::size_t before = mallinfo2().uordblks;
  {
    Index index(reports, directory.path() / "index", kMemoryBytes);
    findings(index, kLast - 1);
    EXPECT_LT(mallinfo2().uordblks, before + 2 * kMemoryBytes);
    publish(kLast, kLast + 1);
    findings(index, kLast + 1);
  }
  const auto file = directory.path() / "index" / fmt::format("{:016x}-{:012}.summaries", hash("j"), kStart);
  EXPECT_GT(file_size(file), Index::kReportsPerFile * 16 * kKiB);
  Index restarted(reports, directory.path() / "index");
  EXPECT_EQ(findings(restarted, kLast + 1), Index::kReportsPerFile + 1);
}

}  // namespace
}  // namespace holdup::api
