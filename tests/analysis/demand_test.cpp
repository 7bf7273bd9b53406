// A job that runs what its users submit, with rests and changes of program.
#include "analysis/elastic.hpp"
#include "analysis/job_matchers.hpp"
#include "analysis/tasks.hpp"

namespace holdup::analysis {
namespace {

struct Submission {
  int from = 0, until = 0;  // seconds
  Tasks tasks;
};

Script submit(const std::vector<Submission>& submissions, bool tells_backlog = true) {
  Script script = Tasks().write(0);
  for (WorkerId id = 0; id <= 4; ++id) script.wait(id, 0);
  int round = 0;
  Nanos now = 0;
  for (const auto& [from, until, tasks] : submissions) {
    now = std::max(now, from * kSecond) + 1;
    if (tells_backlog) script[0].vitals[now].backlog = tasks.partitions;
    if (from == until) continue;  // it is never given out
    while (now < until * kSecond) now = tasks.write_round(script, round++, now);
    script.wait(0, now);
    if (tells_backlog) script[0].vitals[now].backlog = 0;
  }
  return script;
}

std::vector<Json> on_demand(const std::vector<Submission>& submissions, int windows, bool tells_backlog = true) {
  return reports(as_elastic(submit(submissions, tells_backlog).cut(windows)));
}

const auto kWell = testing::Each(testing::AnyOf("fine none", testing::MatchesRegex("fine .* standing")));

Tasks with_slow_worker(const std::string& op, int from) {
  const auto task = [from](int, WorkerId id, Nanos now) {
    return Task{.cost = id == 2 && now > from * kSecond ? 600 : 100};
  };
  return {.task = task, .op = op};
}

TEST(Demand, ARestIsNoFault) {
  const std::vector<Submission> submissions{{0, 12}, {16, 24}, {44, 54}};
  EXPECT_THAT(answers(on_demand(submissions, 56), 2), kWell);
  EXPECT_THAT(answers(on_demand(submissions, 56, false), 2), Contains(HasSubstr("starved")));
}

TEST(Demand, WorkThatIsNotGivenOutIsNoRest) {
  EXPECT_THAT(answers(on_demand({{0, 12}, {13, 13}}, 24), 18), testing::Each(testing::StartsWith("stopped")));
}

TEST(Demand, OneProgramIsNotTheMeasureOfTheNext) {
  const std::vector<Submission> submissions{{0, 14, {.usual = ms(40)}}, {15, 34, {.usual = ms(250), .op = "fit"}}};
  EXPECT_THAT(answers(on_demand(submissions, 36), 15, 34), kWell);
  EXPECT_THAT(answers(on_demand(submissions, 36, false), 15, 34), Not(kWell));
}

TEST(Demand, StagesThatComeBackFarDearerGetNoAllClear) {
  std::vector<Submission> turns;
  for (int from = 0; from < 100; from += 5) {
    const auto task = [](int, WorkerId, Nanos now) { return Task{.cost = now > 50 * kSecond ? 400 : 100}; };
    turns.push_back({from, from + 5, {.task = task, .usual = ms(40), .op = "tenant " + std::to_string(from / 5 % 5)}});
  }
  const std::vector<Json> all = on_demand(turns, 100);
  EXPECT_THAT(answers(all, 2, 50), kWell);
  EXPECT_THAT(answers(all, 56), Not(Contains("fine none")));
}

TEST(Demand, TheSameProgramIsStillHeldToItsPace) {
  const std::vector<Submission> submissions{{0, 14, {.usual = ms(40)}}, {15, 34, {.usual = ms(250)}}};
  EXPECT_THAT(answers(on_demand(submissions, 36), 22, 34), ElementsAre("slower slow_operator join"));
}

TEST(Demand, AMachineIsStillNamedAfterARestOrInAnotherProgram) {
  EXPECT_THAT(answers(on_demand({{0, 8}, {24, 44, with_slow_worker("join", 34)}}, 46), 37, 44),
              ElementsAre("slower slow_worker 2"));
  EXPECT_THAT(answers(on_demand({{0, 8}, {9, 30, with_slow_worker("fit", 20)}}, 32), 23, 30),
              ElementsAre("slower slow_worker 2"));
}

TEST(Demand, ASlowMachineStaysNamedFromStageToStage) {
  std::vector<Submission> stages;
  for (int from = 0; from < 60; from += 6) {
    Tasks tasks = with_slow_worker("step " + std::to_string(from), 18);
    tasks.counts = Tasks::Counts::never;
    stages.push_back({from, from + 5, tasks});
  }
  const std::vector<Json> all = on_demand(stages, 60);
  EXPECT_THAT(answers(all, 2, 18), kWell);
  EXPECT_THAT(answers(all, 22, 59), testing::Each(testing::EndsWith("slow_worker 2")));
  EXPECT_EQ(all[57]["health"]["state"], "slower");
}

void lose_packets_at_two(Script& script, int onset, int windows) {
  for (int window = 0; window < windows; ++window) {
    for (WorkerId id = 1; id <= 4; ++id) {
      segment::Vitals& signs = script[id].vitals[(window + 1) * kSecond - 1];
      signs.cpu_ns = window < onset ? ms(900) : ms(200);
      signs.run_queue_ns = 0;
      for (WorkerId to = 1; to <= 4; ++to) {
        const int resent = window >= onset && (id == 2 || to == 2) ? 1400 : 0;
        if (to == id) continue;
        signs.transfers.push_back({"10.0.0." + std::to_string(id), "10.0.0." + std::to_string(to),
                                   segment::TcpFigures{20'000'000, ms(900), 14'000, resent, ms(1) / 10}});
      }
    }
  }
}

TEST(Demand, ALossyNetworkStaysNamedWhenOtherStagesRun) {
  constexpr int kOnset = 14, kWindows = 40;
  Script script = submit({{0, 26, with_slow_worker("join", kOnset)}, {26, kWindows, with_slow_worker("fit", kOnset)}});
  lose_packets_at_two(script, kOnset, kWindows);
  EXPECT_THAT(answers(reports(as_elastic(script.cut(kWindows))), 20, kWindows - 1),
              testing::Each(HasSubstr("slow_network")));
}

// No program lasts long enough to have a pace, but what is usual for the network outlives them.
TEST(Demand, ALossyNetworkIsNamedInAJobOfBriefPrograms) {
  constexpr int kOnset = 21, kWindows = 40;
  std::vector<Submission> programs;
  for (int from = 0; from < kWindows; from += 3)
    programs.push_back({from, from + 3, {.usual = ms(40), .op = "fit " + std::to_string(from)}});
  Script script = submit(programs);
  lose_packets_at_two(script, kOnset, kWindows);
  EXPECT_THAT(answers(reports(as_elastic(script.cut(kWindows))), kOnset + 3, kWindows - 1), Not(Contains("fine none")));
}

// After a first program, the last task of the next one never ends.
std::vector<Json> with_hung_task(int tasks) {
  Script script = Tasks().write(0);
  Nanos now = 0;
  script[0].vitals[now].backlog = 8;
  for (int round = 0; now < ms(12'000); ++round) now = Tasks().write_round(script, round, now);
  if (tasks > 1) now = Tasks{.partitions = tasks - 1, .op = "store"}.write_round(script, 0, now);
  script.message(0, now, 2, now + kHop);
  script.run(2, now + kHop, "store");
  script.wait(0, now);
  script[0].vitals[now].backlog = 1;
  return reports(as_elastic(script.cut(40)));
}

TEST(Demand, ATaskThatHangsInANewStageGetsNoAllClear) {
  EXPECT_THAT(answers(with_hung_task(9), 21), testing::Each(testing::EndsWith("slow_worker 2")));
  EXPECT_THAT(answers(with_hung_task(1), 21), testing::Each(Not(testing::StartsWith("fine"))));
}

TEST(Demand, APauseDoesNotMakeAHarmedPaceTheUsual) {
  for (const Nanos afterwards : {ms(40), ms(250)}) {
    const std::vector<Json> all =
        on_demand({{0, 14, {.usual = ms(40)}}, {15, 26, {.usual = ms(250)}}, {40, 56, {.usual = afterwards}}}, 56);
    EXPECT_THAT(answers(all, 36, 40), kWell);
    EXPECT_THAT(answers(all, 45), ElementsAre(afterwards == ms(40) ? "fine none" : "slower slow_operator join"));
  }
}

// The driver has most of the work in the second program, once that has warmed up.
TEST(Demand, AProgramThatReturnsIsNotHeldToThePaceOfTheOneBetween) {
  const Tasks slow{.workers = 2, .partitions = 2, .usual = ms(500), .planning = ms(100), .rows = 2};
  const auto warming = [](int, WorkerId, Nanos now) { return Task{.cost = now < ms(18'000) ? 400 : 100}; };
  const Tasks quick{
      .task = warming, .workers = 2, .partitions = 4, .usual = ms(15), .op = "sum", .planning = ms(100), .rows = 1000};
  for (const int between : {4, 6, 12}) {
    const std::vector<Json> all = on_demand({{0, 15, slow}, {16, 16 + between, quick}, {17 + between, 60, slow}}, 60);
    EXPECT_THAT(answers(all, 34), kWell) << between;
  }
}

// Only the second query counts its results, so the job's rate of results is that query's alone.
TEST(Demand, AProgramThatReturnsIsNotHeldToAMeasureThatItNeverHad) {
  const Tasks slow{.workers = 2, .partitions = 2, .usual = ms(500), .planning = ms(20)};
  const Tasks quick{.workers = 2, .partitions = 4, .usual = ms(15), .op = "sum", .planning = ms(100), .rows = 1000};
  for (const int between : {4, 7}) {
    const std::vector<Json> all = on_demand({{0, 25, slow}, {25, 25 + between, quick}, {25 + between, 60, slow}}, 60);
    EXPECT_THAT(answers(all, 29 + between), kWell) << between;
  }
}

}  // namespace
}  // namespace holdup::analysis
