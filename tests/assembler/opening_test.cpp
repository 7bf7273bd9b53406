// What a hello does to a job's record, and how the records of earlier formats are read.
#include "assembler/opening.hpp"

#include <gmock/gmock.h>

#include "assembler/scripted_source.hpp"
#include "cluster/legacy_job.hpp"
#include "cluster/statements.hpp"
#include "segment/envelope.hpp"

namespace holdup::assembler {
namespace {

using cluster::JobRecord;

class Opening : public testing::Test {
 protected:
  static constexpr WindowId kNow = 1000;

  // The record after a hello for that window, or nothing if it stays as it is.
  static std::optional<JobRecord> after_hello(const JobRecord& record, WindowId window) {
    cluster::LedgerState ledger;
    cluster::Job& job = ledger.jobs["j"];
    job.record = std::make_shared<cluster::Stored<JobRecord>>(record, 5);
    job.table = std::make_shared<cluster::Stored<cluster::SourceTable>>(table_of_new_job({"a", 1}), 5);
    const ledger::Transaction change = open_job(ledger, "j", {.window = window}, kNow);
    if (change.writes.empty()) return std::nullopt;
    EXPECT_EQ(change.conditions.size(), 1);
    return unpack<JobRecord>(change.writes.front().value.value_or(""));
  }
};

TEST_F(Opening, ARunningJobNeedsNoCommit) {
  EXPECT_FALSE(after_hello({.first = 900, .next = 995, .decided = 994}, 990));
}

TEST_F(Opening, AJobWithNothingDecidedReachesBack) {
  EXPECT_EQ(after_hello({.first = 999, .next = 999, .decided = 800}, 990).value_or(JobRecord{}).next, 990);
  EXPECT_EQ(after_hello({.first = 999, .next = 999, .decided = 800}, 700).value_or(JobRecord{}).next, 801);
}

TEST_F(Opening, AJobThatIsClosingSkipsNoWindow) {
  const JobRecord opened =
      after_hello({.first = 900, .next = 990, .last = 992, .decided = 989}, kNow).value_or(JobRecord{});
  EXPECT_EQ(std::tie(opened.next, opened.last), std::tuple(990, JobRecord::kOpen));
}

TEST_F(Opening, OneThatHasClosedSkipsItsIdleWindows) {
  const JobRecord opened =
      after_hello({.first = 900, .next = 993, .last = 992, .decided = 992}, kNow).value_or(JobRecord{});
  EXPECT_EQ(std::tie(opened.first, opened.next, opened.last), std::tuple(kNow, kNow, JobRecord::kOpen));
}

TEST(Statements, AreFiledOnlyUnderWindowsThatTheySpeakFor) {
  using Kind = wire::Statement::Kind;
  const ScriptedSource source{1, {"a", 1}, {{0}}};
  const auto may_file = [&](Kind kind, WindowId later) {
    try {
      cluster::open_envelope(segment::enclose(kFirstWindow + later, pack(source.state(kind, 0, 10, 0))).view());
      return true;
    } catch (const Error&) {
      return false;
    }
  };
  EXPECT_TRUE(may_file(Kind::watermark, 0) && may_file(Kind::hello, wire::kHelloWindows) && may_file(Kind::goodbye, 1));
  EXPECT_FALSE(may_file(Kind::watermark, 1) || may_file(Kind::hello, wire::kHelloWindows + 1) ||
               may_file(Kind::goodbye, -1));
}

TEST(Statements, AreNoSegments) {
  const Blob envelope = segment::enclose(kFirstWindow, "anything");
  EXPECT_THROW(segment::verify(envelope.view()), Error);
  EXPECT_TRUE(segment::is_envelope(segment::verify_stored(envelope.view()).key));
  EXPECT_THROW(cluster::open_envelope(envelope.view()), Error);
}

TEST(LegacyJobs, KeepEveryWindowThatMayHoldSegments) {
  const auto read = [](int phase) {
    // Generation, stream, run, workers, phase, first, next, sealed and last.
    const auto both = cluster::read_legacy_job(pack(std::tuple(3, 77, "run", 2, phase, 900, 950, 949, 955)));
    return both ? both->first : JobRecord{};
  };
  EXPECT_TRUE(read(0).next == 950 && read(0).takes(2000));
  EXPECT_TRUE(read(1).next == 950 && read(1).takes(955) && !read(1).takes(956));
  EXPECT_TRUE(read(2).is_closed() && read(2).sealed == 949);
  EXPECT_FALSE(cluster::read_legacy_job(pack(read(0))));
}

// The earlier release's sources state nothing, so its unsealed windows hold only segments.
TEST(LegacyJobs, ListOnlyTheWorkersWhoseSegmentsHoldNoLastEnd) {
  const auto silent_after = [](const std::vector<ScriptedLife>& lives) {
    const ScriptedSource source{.launch = {"run", 2}, .lives = lives, .killed = 29};
    const auto job =
        cluster::read_legacy_job(pack(std::tuple(3, 77, "run", 2, 0, 900, kFirstWindow, kFirstWindow - 1)));
    Attendance result{.table = job ? job->second : cluster::SourceTable{}};
    for (int window = 0; window <= 3; ++window) {
      FencedWindow fenced = empty_window(window);
      source.deliver(fenced, Arrival::segments, window);
      result = take_attendance(result.table, fenced);
    }
    EXPECT_EQ(result.over, result.spec.silent.empty());
    return result.spec.silent;
  };
  EXPECT_THAT(silent_after({{0, 0, 5}, {1, 0, 20}}), testing::IsEmpty());
  EXPECT_THAT(silent_after({{0, 0, 5}, {1, 0}}), testing::ElementsAre(1));
  EXPECT_THAT(silent_after({{0, 0, 5}, {1, 0, 5}, {0, 15}}), testing::ElementsAre(0));
  EXPECT_THAT(silent_after({{0, 0, 28}, {1, 0, 5}, {0, 28}}), testing::ElementsAre(0));
}

}  // namespace
}  // namespace holdup::assembler
