// Each way in which a job ends, from its processes' statements as far as the alert and until that is over.
#include <gtest/gtest-spi.h>

#include "api/harm.hpp"
#include "assembler/attendance_fixture.hpp"

namespace holdup::api {
namespace {

using assembler::kForEver;
using wire::JobStatus;
using wire::LifeState;
using wire::Statement;

// Jobs run for 100 s before anything happens to them.
constexpr int kEnd = 100, kEndSlice = kEnd * kSlicesPerWindow + 5, kWatched = 1000;
constexpr int kMinute = HarmClock::kPageAfterWindows, kTenMinutes = HarmClock::kDownWindows;

// In seconds after the end.
struct Alerts {
  std::vector<int> pages;
  bool warns = false;
};

MATCHER(IsQuiet, "") { return arg.pages.empty() && !arg.warns; }
MATCHER(OnlyWarns, "") { return arg.pages.empty() && arg.warns; }
// With no break, from a minute after it went down. The clock may be a few reports off.
MATCHER_P3(Pages, down, least, most, "") {
  if (arg.pages.empty()) return false;
  const int first = arg.pages.front(), last = arg.pages.back();
  *result_listener << "from " << first << " to " << last << ", for " << arg.pages.size() << " s";
  return std::abs(first - down - kMinute) <= 2 && last >= least && last <= most &&
         std::ssize(arg.pages) == last - first + 1;
}
// Its reports go on for about a minute.
auto pages_in_full(int down = 0) { return Pages(down, down + kTenMinutes, down + kTenMinutes + 2 * kMinute + 10); }

// No worker has events, so only what the seal says of the job can harm it.
std::string report_of(const analysis::WindowSpec& spec, const std::string& previous) {
  analysis::Inquiry inquiry(spec);
  while (!inquiry.questions().empty()) {
    std::vector<std::string> answers;
    for (const auto& [slice, question] : inquiry.questions())
      answers.push_back(analysis::Slice(slice, spec.workers, {}).answer(question));
    inquiry.accept(answers);
  }
  return inquiry.report(previous);
}

struct Kind {
  bool is_elastic = false, has_objectives = false;
};

class Ending : public assembler::Attend, public testing::WithParamInterface<Kind> {
 protected:
  // A process with one worker, which ends so in that slice. If it still runs, the process is killed.
  wire::SourceId process(LifeState outcome, int slice = kEndSlice) {
    const auto worker = static_cast<WorkerId>(sources.size() % 2);
    const bool is_killed = outcome == LifeState::running;
    return add(launch, {{worker, 0, is_killed ? kForEver : slice, is_killed ? LifeState::ended : outcome}},
               is_killed ? kForEver : slice, is_killed ? slice : kForEver);
  }
  void say(int second, JobStatus status, Nanos submitted = 1) {
    said.emplace(kEnd + second, Statement{.kind = Statement::Kind::status,
                                          .source = 99,
                                          .launch{launch.run},
                                          .began = submitted,
                                          .stopped_at = assembler::time_at((kEnd + second) * kSlicesPerWindow),
                                          .status = status,
                                          .reason = "It is down."});
  }
  void amend_stop(wire::SourceId id, int second, bool failed) {
    said.emplace(kEnd + second, Statement{.kind = Statement::Kind::stop,
                                          .source = id,
                                          .launch = sources.at(id - 1).launch,
                                          .stopped_at = assembler::time_at((kEnd + second) * kSlicesPerWindow + 6),
                                          .failed = failed,
                                          .status = failed ? JobStatus::down : JobStatus::stopped});
  }
  void keep_saying_down(int from, int until) {
    for (int second = from; second < until; second += 5) say(second, JobStatus::down);
  }

  Alerts alerts() {
    for (auto& source : sources) {
      if (GetParam().has_objectives) source.settings[kObjectivesSetting] = "backlog=10";
    }
    Alerts found;
    HarmClock clock;
    std::string report;
    int vanished_for = 0;
    Summary latest;
    for (int window = 0; window < kWatched; ++window) {
      tampers[window] = [&, earlier = tampers[window]](assembler::FencedWindow& fenced) {
        if (earlier) earlier(fenced);
        amend(window, fenced);
      };
      const assembler::Attendance& sealed = at(window);
      if (sealed.reported) {
        report = report_of(sealed.spec, report);
        clock.add(latest = summarize(report));
      }
      if (clock.page(window_start(sealed.spec.window + 1), !sealed.over)) found.pages.push_back(window - kEnd);
      vanished_for = latest.has_vanished ? vanished_for + 1 : 0;
      found.warns |= vanished_for >= kMinute;
    }
    return found;
  }

  wire::Launch launch{"a", GetParam().is_elastic ? 0U : 2U};
  std::set<wire::SourceId> promising;
  wire::SourceId coordinator = 0;
  int idle_from = kForEver, stirs_until = 0;  // an idle job has an event every ten seconds until then
  std::multimap<int, Statement> said;

 private:
  void amend(int window, assembler::FencedWindow& fenced) const {
    for (Statement& each : fenced.statements) {
      each.should_run = promising.contains(each.source);
      each.coordinated = each.source == coordinator && each.kind == Statement::Kind::watermark;
      each.deaths.clear();
    }
    for (auto& [key, delivered] : fenced.segments) {
      const bool stirs = window < kEnd + stirs_until && window % 10 == 3;
      if (window >= kEnd + idle_from && !stirs) delivered.events = {};
    }
    for (auto [each, end] = said.equal_range(window); each != end; ++each) fenced.statements.push_back(each->second);
  }
};

constexpr int seconds_later(int seconds) { return kEndSlice + seconds * kSlicesPerWindow; }

TEST_P(Ending, AFinishIsQuiet) {
  promising = {process(LifeState::ended), process(LifeState::ended, seconds_later(30))};
  EXPECT_THAT(alerts(), IsQuiet());
}

TEST_P(Ending, AStopIsQuiet) {
  promising = {process(LifeState::terminated), process(LifeState::terminated, seconds_later(3))};
  EXPECT_THAT(alerts(), IsQuiet());
}

TEST_P(Ending, AFailingExitPagesThoughTheOthersAreThenStopped) {
  process(LifeState::failed);
  process(LifeState::terminated, seconds_later(1));
  EXPECT_THAT(alerts(), pages_in_full(1));
}

TEST_P(Ending, AKillThatTheLauncherTellsOfPages) {
  stop(process(LifeState::running), kEndSlice, true);
  process(LifeState::ended, seconds_later(2));
  EXPECT_THAT(alerts(), pages_in_full(1));
}

TEST_P(Ending, ALostHostPagesIfAnyProcessShouldBeRunning) {
  promising = {process(LifeState::running)};
  process(LifeState::running);
  EXPECT_THAT(alerts(), pages_in_full());
}

TEST_P(Ending, SilenceWithNoWordPagesOnlyAJobWithObjectives) {
  process(LifeState::running);
  process(LifeState::running);
  if (GetParam().has_objectives) {
    EXPECT_THAT(alerts(), pages_in_full());
  } else {
    EXPECT_THAT(alerts(), OnlyWarns());
  }
}

// Expected to fail: a stop on purpose during the outage leaves the same trace.
TEST_P(Ending, AHostThatIsLostDuringAnOutageOfTheClusterPages) {
  promising = {process(LifeState::running), process(LifeState::running)};
  tampers[kEnd + 1] = [](assembler::FencedWindow& fenced) { fenced.belated = true; };
  const Alerts found = alerts();
  if (GetParam().has_objectives) {
    EXPECT_THAT(found, pages_in_full());
  } else {
    EXPECT_TRUE(found.warns);
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(found, pages_in_full()) << "bug 1303", "bug 1303");
  }
}

TEST_P(Ending, AJobThatTheClusterRefusesOnlyWarns) {
  promising = {process(LifeState::running)};
  for (const wire::SourceId id : {wire::SourceId{1}, process(LifeState::running)})
    said.emplace(kEnd + 3, Statement{.kind = Statement::Kind::refusal, .source = id, .launch = launch});
  EXPECT_THAT(alerts(), OnlyWarns());
}

// They may as well have been killed between two tasks.
TEST_P(Ending, ProcessesThatLeaveWithoutAGoodbyeAfterTheirWorkersEndedPageOnlyAJobWithObjectives) {
  for (const WorkerId worker : {0, 1}) add(launch, {{worker, 0, kEndSlice}}, kForEver, seconds_later(3));
  if (GetParam().has_objectives) {
    EXPECT_THAT(alerts(), pages_in_full(3));
  } else {
    EXPECT_THAT(alerts(), OnlyWarns());
  }
}

TEST_P(Ending, HostsThatAreLostInTurnBetweenTwoTasksPage) {
  promising = {add(launch, {{0, 0, kEndSlice}}, kForEver, seconds_later(1)),
               add(launch, {{1, 0, kEndSlice}}, kForEver, seconds_later(3))};
  EXPECT_THAT(alerts(), pages_in_full(3));
}

TEST_P(Ending, AKillBetweenTwoTasksThatTheLauncherTellsOfPages) {
  stop(add(launch, {{0, 0, kEndSlice}, {1, 0, kEndSlice}}, kForEver, seconds_later(3)), seconds_later(3), true);
  EXPECT_THAT(alerts(), pages_in_full(2));
}

TEST_P(Ending, AJobThatIsRefusedBetweenTwoTasksOnlyWarns) {
  const wire::SourceId id = add(launch, {{0, 0, kEndSlice}, {1, 0, kEndSlice}}, kForEver, seconds_later(1));
  said.emplace(kEnd + 3, Statement{.kind = Statement::Kind::refusal, .source = id, .launch = launch});
  EXPECT_THAT(alerts(), OnlyWarns());
}

TEST_P(Ending, OneThatLeavesWithoutAGoodbyeWhileAnotherStaysDoesNotPage) {
  promising = {add(launch, {{0, 0, kEndSlice}}, kForEver, seconds_later(3)),
               add(launch, {{1, 0, kEndSlice}}, seconds_later(200))};
  EXPECT_THAT(alerts().pages, testing::IsEmpty());
}

TEST_P(Ending, ADrainedProcessPagesForAsLongAsTheManagerWaitsForAnother) {
  process(LifeState::terminated);
  process(LifeState::ended);
  keep_saying_down(3, 800);
  say(800, JobStatus::stopped);
  EXPECT_THAT(alerts(), Pages(3, 800, 800 + HarmClock::kRecoveryWindows));
}

TEST_P(Ending, AFailedRedeployPagesThoughTheOldSubmissionIsCancelledAfterIt) {
  process(LifeState::ended);
  process(LifeState::ended);
  say(100, JobStatus::down, 2);
  say(101, JobStatus::stopped, 1);
  EXPECT_THAT(alerts(), pages_in_full(100));
}

TEST_P(Ending, AFirstDeployThatFailsPages) {
  table = assembler::table_of_new_job({"a"});
  say(0, JobStatus::down);
  EXPECT_THAT(alerts(), pages_in_full());
}

TEST_P(Ending, AnotherSubmissionThatFailsBesideARunningJobIsQuiet) {
  process(LifeState::ended, seconds_later(200));
  process(LifeState::ended, seconds_later(200));
  launch.run = "b";
  say(0, JobStatus::down, 2);
  EXPECT_THAT(alerts(), IsQuiet());
}

TEST_P(Ending, AManagersWordHoldsThroughItsOwnRestarts) {
  constexpr int kLaunches = 100;
  for (int each = 0; each < kLaunches; ++each) {
    const int from = seconds_later(2 * each), to = from + 15;
    add({"a/" + std::to_string(each), launch.workers}, {{0, from, to}, {1, from, to}}, to);
  }
  keep_saying_down(0, 2 * kLaunches);
  say(2 * kLaunches, JobStatus::stopped);
  EXPECT_THAT(alerts(), Pages(0, 2 * kLaunches, 2 * kLaunches + HarmClock::kRecoveryWindows));
}

TEST_P(Ending, ACancelAfterAFailureIsQuiet) {
  promising = {process(LifeState::running), process(LifeState::ended)};
  keep_saying_down(3, 20);
  say(20, JobStatus::stopped);
  EXPECT_THAT(alerts(), IsQuiet());
}

TEST_P(Ending, ACancelLongAfterAPageDoesNotPageAgain) {
  process(LifeState::failed);
  process(LifeState::failed);
  say(800, JobStatus::stopped);
  EXPECT_THAT(alerts(), pages_in_full());
}

TEST_P(Ending, ARelaunchAfterACancelPagesWhenItDies) {
  process(LifeState::ended);
  process(LifeState::ended);
  say(0, JobStatus::stopped);
  const wire::Launch next{"b", launch.workers};
  promising = {add(next, {{0, seconds_later(10)}, {1, seconds_later(10)}}, kForEver, seconds_later(12))};
  EXPECT_THAT(alerts(), pages_in_full(12));
}

TEST_P(Ending, ADeadPartPagesUntilItsManagerSaysThatItRuns) {
  process(LifeState::ended, seconds_later(400));
  process(LifeState::ended, seconds_later(400));
  keep_saying_down(0, 200);
  say(200, JobStatus::running);
  EXPECT_THAT(alerts(), Pages(0, 200, 400 + HarmClock::kRecoveryWindows));
}

std::string name_of(const testing::TestParamInfo<Kind>& info) {
  return std::string(info.param.is_elastic ? "Elastic" : "Declared") + (info.param.has_objectives ? "Objectives" : "");
}

INSTANTIATE_TEST_SUITE_P(, Ending, testing::Values(Kind{}, Kind{true}, Kind{false, true}, Kind{true, true}), name_of);

class DeclaredEnding : public Ending {
 protected:
  // Its launcher tells of a stop or a failure, and that many seconds later of the other.
  wire::SourceId amended(int later, bool has_failed) {
    const wire::SourceId id = add(launch, {{0}, {1}}, kForEver, kEndSlice);
    stop(id, kEndSlice, !has_failed);
    amend_stop(id, later, has_failed);
    return id;
  }
};

TEST_P(DeclaredEnding, AStopThatIsAmendedInTheSameWindowPages) {
  amended(0, true);
  EXPECT_THAT(alerts(), pages_in_full());
}

TEST_P(DeclaredEnding, AStopThatIsAmendedLaterPages) {
  amended(20, true);
  EXPECT_THAT(alerts(), Pages(20, kTenMinutes, kTenMinutes + 2 * kMinute));
}

TEST_P(DeclaredEnding, SoDoesOneThatIsAmendedAfterTheJobHasClosed) {
  amended(200, true);
  EXPECT_THAT(alerts(), pages_in_full(200));
}

TEST_P(DeclaredEnding, AFailureThatIsAmendedIsQuiet) {
  amended(2, false);
  EXPECT_THAT(alerts(), IsQuiet());
}

TEST_P(DeclaredEnding, AnAmendmentDoesNotTouchARelaunch) {
  amended(20, true);
  add(launch, {{0, seconds_later(5), seconds_later(200)}, {1, seconds_later(5), seconds_later(200)}},
      seconds_later(200));
  EXPECT_THAT(alerts(), IsQuiet());
}

INSTANTIATE_TEST_SUITE_P(, DeclaredEnding, testing::Values(Kind{}, Kind{false, true}), name_of);

class ElasticEnding : public Ending {};

TEST_P(ElasticEnding, ALostCoordinatorPagesThoughItsWorkersIdleOnAndThenEnd) {
  promising = {coordinator = process(LifeState::running)};
  process(LifeState::ended, seconds_later(100));
  idle_from = 0;
  EXPECT_THAT(alerts(), pages_in_full());
}

TEST_P(ElasticEnding, ACoordinatorThatIsOnlyCutOffPagesOnceItsWorkersNoLongerHearOfIt) {
  promising = {coordinator = process(LifeState::running)};
  process(LifeState::ended, kForEver);
  idle_from = 0;
  stirs_until = 304;
  const std::vector<int> pages = alerts().pages;
  for (int second = 3; second < 318; ++second) ASSERT_EQ(at(kEnd + second).spec.fate, Fate::none) << second;
  EXPECT_EQ(at(kEnd + 319).spec.fate, Fate::down);
  EXPECT_THAT(pages, testing::Contains(319 + kMinute));
}

TEST_P(ElasticEnding, AKilledCoordinatorPagesWhileItsWorkersStay) {
  stop(coordinator = process(LifeState::running), kEndSlice, true);
  process(LifeState::ended, kForEver);
  idle_from = 5;
  EXPECT_THAT(alerts(), Pages(0, kWatched - kEnd - 1, kWatched));
}

TEST_P(ElasticEnding, AWorkerThatIsLostJustBeforeItsCoordinatorFinishesIsQuiet) {
  promising = {coordinator = process(LifeState::ended, seconds_later(2))};
  process(LifeState::failed);
  EXPECT_THAT(alerts(), IsQuiet());
}

TEST_P(ElasticEnding, ACoordinatorsCleanEndIsTheJobs) {
  coordinator = process(LifeState::ended);
  process(LifeState::ended);
  EXPECT_THAT(alerts(), IsQuiet());
  EXPECT_EQ(at(kEnd).spec.fate, Fate::over);
}

TEST_P(ElasticEnding, AJobThatCarriedOnWithoutAWorkerFinishesQuietly) {
  process(LifeState::failed);
  process(LifeState::ended, seconds_later(20));
  EXPECT_THAT(alerts(), IsQuiet());
}

INSTANTIATE_TEST_SUITE_P(, ElasticEnding, testing::Values(Kind{true}, Kind{true, true}), name_of);

}  // namespace
}  // namespace holdup::api
