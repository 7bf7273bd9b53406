#include <gmock/gmock.h>

#include "imports/samples.hpp"
#include "imports/spark_job.hpp"

namespace holdup::imports {
namespace {

using testing::ElementsAre, testing::HasSubstr, testing::IsEmpty;
using Task = SparkJob::Task;

Imported with_fault(int jobs, int tasks, const SparkJob::Fault& fault) {
  return import_bytes(SparkJob().run(jobs, tasks, fault).end());
}

TEST(EventLogs, OneLargeTaskIsItsPartitionsFault) {
  const Imported imported = with_fault(1, 12, [](Task& task) {
    if (task.partition == 4) std::tie(task.length, task.records) = std::pair(8000, 20'000);
  });
  ASSERT_THAT(named_in(imported), ElementsAre("skew 0 4 stage sum at etl.py:3"));
  EXPECT_THAT(imported.summary.findings[0].text, HasSubstr("read 20000 records against a median of 1000"));
}

TEST(EventLogs, ALongTaskOfOrdinarySizeIsNamedOnlyIfItRecurs) {
  const auto costly = [](Task& task) { task.length *= task.partition == 9 ? 10 : 1; };
  const Imported once = with_fault(1, 12, costly);
  EXPECT_THAT(named_in(once), IsEmpty());
  EXPECT_THAT(once.summary.all_clear, HasSubstr("Single long tasks"));
  EXPECT_THAT(once.summary.notes, ElementsAre(HasSubstr("Partition 9 of stage 0")));
  EXPECT_THAT(named_in(with_fault(4, 12, costly)), ElementsAre("skew 0 9 stage sum at etl.py:3"));
}

TEST(EventLogs, AnExecutorThatIsSlowForPartOfTheLogIsNamedWithItsCause) {
  for (const auto& [sign, cause] : {std::pair(&Task::collecting, "garbage"), {&Task::fetching, "shuffle blocks"}}) {
    const Imported imported = with_fault(20, 18, [sign = sign](Task& task) {
      if (task.executor == 2 && task.stage >= 8 && task.stage < 12) task.length += task.*sign = 1200;
    });
    ASSERT_THAT(named_in(imported), ElementsAre("slow_worker 2 host-2"));
    EXPECT_THAT(imported.summary.findings[0].text, HasSubstr(cause));
  }
}

TEST(EventLogs, AColdStartOnePauseAndUnevenTasksAccuseNobody) {
  EXPECT_THAT(named_in(with_fault(8, 18,
                                  [](Task& task) {
                                    task.records = 500 + (task.partition * 7 + task.stage * 5) % 11 * 100;
                                    task.length = task.records / 2;
                                    if (task.partition < 6 && task.executor == 1 && task.stage % 4 == 0)
                                      task.length += 4000;
                                  })),
              IsEmpty());
}

TEST(EventLogs, TasksThatMissTheCacheAreNotComparedWithThoseThatHit) {
  EXPECT_THAT(named_in(with_fault(1, 300,
                                  [](Task& task) {
                                    const bool misses = task.executor == 1 && task.partition > 12;
                                    task.length = misses ? 2000 : 100;
                                    task.locality = misses ? "RACK_LOCAL" : "PROCESS_LOCAL";
                                  })),
              IsEmpty());
}

TEST(EventLogs, AnExecutorIsNotSlowWhileTheOthersAreAsSlow) {
  EXPECT_THAT(named_in(with_fault(1, 200, [](Task& task) { task.length = task.partition < 170 ? 6 : 2000; })),
              IsEmpty());
}

TEST(EventLogs, AStageThatLeavesMostSlotsIdleHasTooFewTasks) {
  const auto lasts = [](Task& task) { task.length = 30'000; };
  const Imported narrow = import_bytes(SparkJob().run(1, 12).run(1, 2, lasts).end());
  ASSERT_THAT(named_in(narrow), ElementsAre("slow_operator 1 stage sum at etl.py:3"));
  EXPECT_THAT(narrow.summary.findings[0].text, HasSubstr("too few tasks: 2 for 6 slots"));
  EXPECT_NEAR(narrow.summary.findings[0].lost, 20 * kSecond, kSecond);
  EXPECT_THAT(named_in(import_bytes(SparkJob().run(1, 12).run(1, 6, lasts).end())), IsEmpty());
  EXPECT_THAT(named_in(import_bytes(SparkJob().run(1, 60, lasts).run(1, 2, lasts).end())), IsEmpty());
}

TEST(EventLogs, TheFilesThatDatabricksRollsAreOneLog) {
  const std::string log = SparkJob().run(2, 6).end();
  const std::size_t rolled = log.find('\n', log.find("JobEnd")) + 1;
  const auto part = [](int number, const std::string& events) {
    return fmt::format(R"({{"Event":"DBCEventLoggingListenerMetadata","Rollover Number":{},"SparkContext Id":39}}{})",
                       number, "\n" + events);
  };
  const auto summary = [&](int last) {
    return import_named({{"eventlog-2022-01-14--17-00", part(0, log.substr(0, rolled))},
                         {"eventlog", part(last, log.substr(rolled))}})
        .summary;
  };
  EXPECT_EQ(summary(1).title, import_bytes(log).summary.title);
  EXPECT_THAT(summary(1).warnings, IsEmpty());
  EXPECT_THAT(summary(2).warnings, ElementsAre(HasSubstr("lacks the file before")));
}

TEST(EventLogs, AnExecutorThatFailsItsTasksIsNamed) {
  EXPECT_THAT(named_in(with_fault(
                  1, 30, [](Task& task) { task.reason = task.executor == 0 ? "ExceptionFailure" : "Success"; })),
              ElementsAre("slow_worker 0 host-0"));
}

TEST(EventLogs, OnlyAnExecutorThatWasNotLetGoIsLost) {
  SparkJob job;
  job.run(1, 6)
      .remove(0, "Executor killed by driver.")
      .remove(1, "Executor decommission: spot")
      .remove(2, "Heartbeat timed out");
  EXPECT_THAT(named_in(import_bytes(job.end())), ElementsAre("silent_worker 2 host-2"));
}

TEST(EventLogs, AnExecutorThatLeavesAfterTheLastWorkHasHeldNothingUp) {
  SparkJob job;
  job.run(1, 6).rest(2000).remove(2, "The machine is going away").rest(1000);
  const Imported shut_down = import_bytes(SparkJob(job).end());
  EXPECT_THAT(named_in(shut_down), IsEmpty());
  EXPECT_THAT(reports_from(shut_down), testing::Each(HasSubstr(R"("complete":true)")));
  job.run(1, 6, [](Task& task) { task.executor %= 2; });
  EXPECT_THAT(named_in(import_bytes(job.end())), ElementsAre("silent_worker 2 host-2"));
}

TEST(EventLogs, TasksThatTheLogLacksAreCounted) {
  std::string log = SparkJob().run(2, 6).end();
  EXPECT_THAT(import_bytes(log).summary.warnings, IsEmpty());
  const auto line_of = [&](int task) { return log.rfind('\n', log.find(fmt::format(R"("Task ID":{},)", task))); };
  log.erase(line_of(2), line_of(5) - line_of(2));
  EXPECT_THAT(import_bytes(log).summary.warnings, ElementsAre(HasSubstr("The log lacks 3 tasks")));
}

TEST(EventLogs, ARollingFileThatIsCutShortIsNamed) {
  const std::string log = SparkJob().run(2, 6).end();
  const std::size_t rolled = log.find('\n', log.find("JobEnd")) + 1;
  const auto warnings = [&](std::size_t kept) {
    return import_named({{"events_1_a", log.substr(0, kept)}, {"events_2_a", log.substr(rolled)}}).summary.warnings;
  };
  EXPECT_THAT(warnings(rolled - 1), IsEmpty());
  EXPECT_THAT(warnings(rolled - 9), ElementsAre(HasSubstr("events_1_a is cut short")));
}

TEST(EventLogs, TwoApplicationsAreNotMerged) {
  const std::string first = SparkJob().run(2, 6).end();
  const std::string second = std::string(first).replace(first.find("app-1"), 5, "app-2");
  const std::map<std::string, std::string> files{{"events_1_app-1", first}, {"events_1_app-2", second}};
  EXPECT_THAT([&] { import_named(files); }, testing::ThrowsMessage<Error>(HasSubstr("several applications")));
  for (const std::string& joined : {first + second, first + first})
    EXPECT_THAT([&] { import_bytes(joined); }, testing::ThrowsMessage<Error>(HasSubstr("several logs")));
}

TEST(EventLogs, AStageKeepsItsNameWhenTheJvmChangesItsWayOfReflection) {
  std::string log = SparkJob().run(2, 12, [](Task& task) { task.length *= task.partition == 9 ? 10 : 1; }).end();
  const std::string_view site = R"("sum at /a/etl.py:3")";
  for (const char* frame : {"NativeMethodAccessorImpl.java:0", "<unknown>:0"}) {
    log.replace(log.find(site), site.size(),
                fmt::format(R"("count at {0}","RDD Info":[{{"Callsite":"count at {0}"}}])", frame));
  }
  const Texts reports = reports_from(import_bytes(log));
  EXPECT_THAT(reports, testing::Each(HasSubstr(R"("stage count at <unknown>:0")")));
  EXPECT_THAT(reports, testing::Each(testing::Not(HasSubstr(" #2"))));
}

TEST(EventLogs, IdleDaysGetNoReports) {
  const Texts reports = reports_from(import_bytes(SparkJob().run(2, 12).rest(3 * 86'400'000).run(2, 12).end()));
  EXPECT_EQ(reports.size(), 5);
  EXPECT_THAT(reports,
              testing::Each(testing::AllOf(HasSubstr(R"("complete":true)"), HasSubstr(R"("verdict":{"kind":"none")"))));
}

TEST(EventLogs, DamageInABlockIsNamed) {
  std::string bytes = traces::data_file("spark/partition.lz4");
  bytes[100] ^= 1;
  EXPECT_THAT([&] { import_bytes(bytes); }, testing::ThrowsMessage<Error>(HasSubstr("its lz4 data is damaged")));
}

}  // namespace
}  // namespace holdup::imports
