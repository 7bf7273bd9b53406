// A stage that is named because nothing smaller accounts for the job's time.
#include <gmock/gmock.h>

#include "analysis/tasks.hpp"

namespace holdup::analysis::jobs {
namespace {

using testing::Each, testing::ElementsAre, testing::HasSubstr, testing::Not;

// From the round `narrow_from` on, the same records come in `tasks` partitions in place of 16.
std::vector<Json> with_few_tasks(int tasks, int narrow_from, int windows) {
  const Tasks wide{.workers = 8, .partitions = 16, .usual = ms(800), .counts = Tasks::Counts::last, .labels = true};
  Tasks narrow = wide;
  narrow.partitions = tasks;
  narrow.task = [tasks](int, WorkerId, Nanos) { return Task{.size = 1600 / tasks}; };
  Script script = wide.write(0);
  for (WorkerId id = 1; id <= wide.workers; ++id) script.wait(id, 0);
  Nanos now = 0;
  for (int round = 0; now < windows * kSecond; ++round)
    now = (round < narrow_from ? wide : narrow).write_round(script, round, now);
  return reports(script, windows);
}

TEST(Limit, AStageWhoseInputComesInTooFewTasksIsNamedAndNoWorker) {
  const std::vector<Json> all = with_few_tasks(2, 12, 60);
  EXPECT_THAT(answers(all, 26), Each(testing::EndsWith(" slow_operator join")));
  const Json& verdict = all.back()["verdict"];
  EXPECT_THAT(verdict["text"], HasSubstr("only 2 tasks for 8 workers"));
  EXPECT_THAT(verdict["advice"], HasSubstr("More workers will not help"));
  EXPECT_FALSE(verdict.contains("more_workers"));
}

TEST(Limit, SoIsOneThatHasAlwaysHadTooFewThoughThatIsNoHarm) {
  const std::vector<Json> all = with_few_tasks(1, 0, 40);
  for (const Json& report : std::span(all).subspan(3))
    EXPECT_THAT(report["verdict"]["text"], HasSubstr("only 1 task for 8"));
  EXPECT_THAT(answers(all, 13), ElementsAre("fine slow_operator join standing"));
  for (const Json& report : all) EXPECT_FALSE(report["verdict"].value("confirmed", false));
}

TEST(Limit, TheTailOfAWideRoundIsNotTooFewTasks) {
  const auto task = [](int partition, WorkerId, Nanos now) {
    return Task{.size = partition == 0 && now >= ms(10'000) ? 3000 : 100};
  };
  for (const Json& report :
       Tasks{.task = task, .workers = 8, .partitions = 16, .usual = ms(200), .labels = true}.play(30))
    EXPECT_THAT(report["verdict"]["text"], Not(HasSubstr("the rest are idle")));
}

// A job restores its state for two seconds, and then works off what has come meanwhile.
TEST(Limit, TheWorkThatFollowsAJobsStartUpIsNotNewToIt) {
  const auto work = [](WorkerId, Nanos now) {
    return std::vector<Piece>{now < ms(3000) ? Piece{"restore", ms(20)} : Piece{"score", ms(60), 100}};
  };
  for (const Json& report : Ranks{work}.play(30))
    EXPECT_THAT(report["verdict"]["text"], Not(HasSubstr("new to the job")));
}

// Its shard may be larger than its records show.
TEST(Limit, AWorkerThatIsDearerFromAStagesFirstRunsDrawsNoRestart) {
  const auto work = [](WorkerId id, Nanos now) {
    std::vector<Piece> pieces{{"scan", ms(20), 100}};
    if (now >= ms(10'000)) pieces.push_back({"join", id == 3 ? ms(40) : ms(2), 100});
    return pieces;
  };
  const std::vector<Json> all = Ranks{work}.play(30);
  EXPECT_EQ(all.back()["verdict"].value("worker", -1), 3);
  for (const Json& report : all) EXPECT_FALSE(report["verdict"].value("restart_helps", false));
}

// Each token is a run. From 20 s, one rank in each step generates five times as many, at the usual speed.
TEST(Limit, AStageWhoseRunsHaveBecomeUnevenIsNamed) {
  int step = -1;
  const auto work = [&](WorkerId id, Nanos now) {
    step += id == 0 ? 1 : 0;
    const bool is_long = now >= ms(20'000) && static_cast<int>(id) == step * 3 % 8;
    std::vector<Piece> pieces(is_long ? 200 : 40, {"generate", ms(20), 8});
    pieces.push_back({"train", ms(100), 100});
    return pieces;
  };
  const std::vector<Json> all = Ranks{work}.play(60);
  EXPECT_THAT(answers(all, 30), Not(testing::Contains(HasSubstr("unexplained"))));
  EXPECT_EQ(all.back()["verdict"].value("op", ""), "generate");
  EXPECT_EQ(all.back()["verdict"]["restart_helps"], false);
}

}  // namespace
}  // namespace holdup::analysis::jobs
