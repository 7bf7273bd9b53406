// Work that a job marks as planned.
#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace {

// Every 20 s the ranks do what `chore` says, and mark it. Without marks, all that they run looks alike.
struct Planner {
  std::function<Nanos(WorkerId, Nanos now)> chore;
  std::string op = "script code";
  Nanos limit = 0, every = ms(20'000);
  Cost cost = [](WorkerId, Nanos) { return ms(40); };

  Script write(int windows) const {
    std::vector<std::map<Nanos, segment::Vitals>> marks(4);
    const auto work = [&, due = std::vector<Nanos>(4, every)](WorkerId id, Nanos now) mutable {
      std::vector<Piece> step{{"compute", cost(id, now), 100}, {"script code", ms(2)}};
      if (now < due[id]) return step;
      due[id] += every;
      const Nanos length = chore(id, now);
      if (length == 0) return step;
      marks[id][now].planned = {{"save", limit}};
      marks[id][now + length].planned = {{}};
      step.insert(step.begin(), {op, length});
      return step;
    };
    Script script = Ranks{work, 4}.write(windows);
    for (WorkerId id = 0; id < 4; ++id) script[id].vitals = marks[id];
    return script;
  }
  std::vector<Json> play(int windows) const { return reports(write(windows), windows); }
};

Nanos rank_zero_saves(WorkerId id, Nanos /*now*/) { return id == 0 ? ms(6000) : 0; }
Nanos all_ranks_save(WorkerId id, Nanos /*now*/) { return ms(4000) + id * ms(700); }

TEST(PlannedWork, OfOneRankInAnOperatorThatAllRunIsNoStraggler) {
  const std::vector<Json> all = Planner{rank_zero_saves}.play(90);
  EXPECT_THAT(answers(all, 0), ElementsAre("fine none"));
  EXPECT_EQ(all[23]["health"]["planned"]["name"], "save");
  EXPECT_NEAR(all[23]["health"]["planned"]["elapsed_ms"].get<double>(), 4000, 50);
  EXPECT_THAT(all[23]["verdict"]["text"], HasSubstr("marked as planned: save"));
  EXPECT_FALSE(all[30]["health"].contains("planned"));
  EXPECT_NEAR(all[30]["health"]["throughput"].get<double>(), 1, 0.05);
}

TEST(PlannedWork, IsNoStopTheFirstTimeNorWhenItComesUnevenlyOrAtTheStart) {
  EXPECT_THAT(answers(Planner{all_ranks_save, "save"}.play(50), 0), ElementsAre("fine none"));
  for (const Nanos every : {ms(1), ms(7700), ms(13'300)}) {
    const auto now_and_then = [](WorkerId id, Nanos now) {
      return now < ms(30) || now / kSecond % 3 == 1 ? all_ranks_save(id, now) : 0;
    };
    EXPECT_THAT(answers(Planner{.chore = now_and_then, .every = every}.play(60), 0), ElementsAre("fine none")) << every;
  }
}

TEST(PlannedWork, BeyondItsLimitIsAHarmUntilItEnds) {
  const std::vector<Json> all = Planner{.chore = rank_zero_saves, .limit = ms(2500)}.play(35);
  EXPECT_THAT(answers(all, 0, 22), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 22, 26), ElementsAre("stopped slow_operator 0"));
  EXPECT_EQ(all[25]["verdict"]["op"], "save");
  EXPECT_TRUE(all[25]["verdict"]["confirmed"] && !all[25]["verdict"]["restart_helps"]);
  EXPECT_FALSE(all[25]["health"].contains("may_be_routine"));
  EXPECT_THAT(all[25]["verdict"]["text"], HasSubstr("against the 2.5 s that it may take"));
  EXPECT_THAT(answers(all, 32), ElementsAre("fine none"));
}

TEST(PlannedWork, FarBeyondItsEarlierRunsIsAHarmUnlessItsLimitAllowsThat) {
  const auto hangs = [](WorkerId id, Nanos now) { return id == 2 && now > ms(50'000) ? kForGood : ms(2000); };
  const std::vector<Json> all = Planner{hangs}.play(100);
  EXPECT_THAT(answers(all, 0, 65), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 67), ElementsAre("stopped slow_operator 2"));
  EXPECT_THAT(all[70]["verdict"]["text"], HasSubstr("against at most 2.0 s before"));
  EXPECT_THAT(answers(Planner{.chore = hangs, .limit = ms(60'000)}.play(100), 0), ElementsAre("fine none"));
}

TEST(PlannedWork, ThatNeverEndsIsAHarmEvenTheFirstTime) {
  const std::vector<Json> all = Planner{[](WorkerId id, Nanos) { return id == 0 ? kForGood : 0; }}.play(330);
  EXPECT_THAT(answers(all, 0, 319), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 321), ElementsAre("stopped slow_operator 0"));
}

TEST(PlannedWork, HidesNoWorkerThatIsLostMeanwhile) {
  for (const WorkerId lost : {0, 3}) {
    Script script = Planner{rank_zero_saves}.write(40);
    script[lost].silent_from = ms(22'000);
    EXPECT_EQ(reports(script, 26).back()["verdict"]["kind"], "silent_worker") << lost;
  }
}

Nanos rank_three_slows(WorkerId id, Nanos now) { return id == 3 && now > ms(12'000) ? ms(160) : ms(40); }

TEST(PlannedWork, LeavesAFaultThatGoesOnAsTheVerdict) {
  const std::vector<Json> all = Planner{.chore = rank_zero_saves, .cost = rank_three_slows}.play(35);
  EXPECT_THAT(answers(all, 16), ElementsAre("slower slow_worker 3", "unknown slow_worker 3"));
  EXPECT_EQ(all[16]["verdict"]["incident"], all[34]["verdict"]["incident"]);
}

TEST(PlannedWork, ThatIsBriefDoesNotInterruptAHarm) {
  const Planner brief{.chore = [](WorkerId, Nanos) { return ms(450); }, .cost = rank_three_slows};
  EXPECT_THAT(answers(brief.play(25), 16), ElementsAre("slower slow_worker 3"));
}

TEST(PlannedWork, InEveryStepOrBesideTheCriticalPathExcusesNothing) {
  const Planner always{.chore = [](WorkerId, Nanos) { return ms(40); }, .every = 1, .cost = rank_three_slows};
  EXPECT_THAT(answers(always.play(25), 18), ElementsAre("slower slow_worker 3"));

  Stream stream{.further = 1,
                .cost = [](WorkerId id, Nanos now) { return id == 2 && now > ms(12'000) ? ms(120) : ms(10); }};
  Script script = stream.write(25);
  script.run(stream.sink() + 1, 1, "evaluate");
  EXPECT_THAT(answers(reports(script, 25), 18), ElementsAre("slower slow_worker 2"));
  script[stream.sink() + 1].vitals[1].planned = {{"evaluation"}};
  EXPECT_THAT(answers(reports(script, 25), 18), ElementsAre("slower slow_worker 2"));
}

}  // namespace
}  // namespace holdup::analysis
