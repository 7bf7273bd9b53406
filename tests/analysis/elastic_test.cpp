// Verdicts on jobs whose workers come and go.
#include "analysis/elastic.hpp"
#include "analysis/job_matchers.hpp"

#include <gmock/gmock.h>

#include "analysis/tasks.hpp"

namespace holdup::analysis::jobs {
namespace {

using testing::ElementsAre;

// An executor takes tasks between two times. It then ends, or its events just stop if it is lost.
struct Stay {
  Nanos from = 0, until = kForGood;
  bool lost = false;
};

struct Pool {
  std::vector<Stay> stays;  // of workers 1 and up
  std::function<int(WorkerId, Nanos now)> cost = [](WorkerId, Nanos) { return 100; };
  Nanos trigger = 0;  // if set, rounds begin on it, and tell their latency

  Script write(int windows) const {
    const Tasks tasks{
        .task = [this](int, WorkerId id, Nanos now) { return Task{.cost = cost(id, now)}; },
        .is_there = [this](WorkerId id, Nanos now) { return now >= stays[id - 1].from && now < stays[id - 1].until; },
        .workers = static_cast<WorkerId>(stays.size()),
        .usual = ms(50)};
    Script script = tasks.write(0);
    int round = 0;
    for (Nanos now = 0; now < windows * kSecond;) {
      if (std::ranges::none_of(stays, [&](const Stay& stay) { return now >= stay.from && now < stay.until; })) {
        script.wait(0, now);
        now += ms(100);
        continue;
      }
      now = tasks.write_round(script, round++, now);
      if (trigger == 0) continue;
      script[0].lines.pop_back();
      script.output(0, now - 1, 1, now - (round - 1) * trigger);
      script.wait(0, now);
      now = std::max(now + 1, round * trigger);
    }
    for (WorkerId id = 1; id <= stays.size(); ++id) {
      if (stays[id - 1].until < windows * kSecond) leave(script, id);
    }
    return script;
  }

  void leave(Script& script, WorkerId id) const {
    const Nanos last = std::max(stays[id - 1].until, script[id].lines.back().time) + 1;
    if (!stays[id - 1].lost) return script.add(id, last, Kind::end);
    script[id].silent_from = last + kSliceLength;
  }

  std::vector<SealedWindow> cut(int windows) const {
    return as_elastic(write(windows).cut(windows), [](WorkerId id) { return 1000 * id; });
  }
  std::vector<Json> play(int windows) const { return reports(cut(windows)); }
};

std::vector<Stay> with(std::size_t lasting, std::size_t others, Stay stay) {
  std::vector<Stay> stays(lasting);
  stays.insert(stays.end(), others, stay);
  return stays;
}

// As a cluster seals them, with the worker listed from `first` up to `end`.
std::vector<SealedWindow> listing(std::vector<SealedWindow> windows, WorkerId worker, int first, int end,
                                  bool terminated) {
  for (SealedWindow& window : windows) window.spec.stated = true;
  for (int window = first; window < end; ++window) {
    windows[window].spec.silent = {worker};
    if (terminated) windows[window].spec.terminated = {worker};
  }
  return windows;
}

bool are_complete(const std::vector<Json>& all) {
  return std::ranges::all_of(all, [](const Json& report) { return report["complete"] == true; });
}

TEST(Elastic, ScalingUpIsNoFault) {
  const std::vector<Json> all = Pool{with(2, 6, {.from = ms(10'350)})}.play(22);
  EXPECT_THAT(answers(all, 0), ElementsAre("fine none"));
  EXPECT_TRUE(are_complete(all));
  EXPECT_EQ(all[9]["workers"].size(), 3);
  EXPECT_GT(all[12]["health"]["throughput"], 3) << "it keeps its past";
}

TEST(Elastic, ScalingDownIsNoFault) {
  for (const std::size_t left : {7, 4, 1}) {
    const std::vector<Json> all = Pool{with(left, 8 - left, {.until = ms(10'350)})}.play(22);
    EXPECT_THAT(answers(all, 0), ElementsAre("fine none")) << left;
    EXPECT_TRUE(are_complete(all));
    EXPECT_EQ(all.back()["workers"].size(), 1 + left);
  }
}

TEST(Elastic, ScalingDownIsAHarmIfLatencyGrows) {
  const std::vector<Json> all = Pool{.stays = with(2, 6, {.until = ms(10'350)}), .trigger = ms(150)}.play(22);
  EXPECT_THAT(answers(all, 13), ElementsAre("slower slow_operator join"));
  EXPECT_EQ(all.back()["verdict"]["advice"], "Give the join stage more workers.");
}

TEST(Elastic, AFaultSoonAfterScalingUpIsMeasuredAgainstTheLargerJob) {
  const auto cost = [](WorkerId id, Nanos now) { return id == 5 && now > ms(22'000) ? 300 : 100; };
  const Json last = Pool{with(2, 6, {.from = ms(10'350)}), cost}.play(32).back();
  EXPECT_EQ(last["health"]["state"], "slower");
  EXPECT_NEAR(last["verdict"].value("excess", 0.0), 1 - last["health"]["throughput"].get<double>(), 0.1);
  EXPECT_GT(last["verdict"].value("lost_ms", 0), 3000);
}

TEST(Elastic, AFaultAfterScalingDownIsMeasuredAgainstTheSmallerJob) {
  const auto cost = [](WorkerId, Nanos now) { return now > ms(20'000) ? 200 : 100; };
  const std::vector<Json> all = Pool{with(4, 4, {.until = ms(8350)}), cost}.play(28);
  EXPECT_THAT(answers(all, 23), ElementsAre("slower slow_operator join"));
  EXPECT_NEAR(all.back()["health"]["throughput"], 0.5, 0.1);
}

TEST(Elastic, AStragglerStaysNamedThroughARescale) {
  const auto cost = [](WorkerId id, Nanos now) { return id == 8 && now > ms(8000) ? 800 : 100; };
  for (const Stay others : {Stay{.from = ms(14'350)}, Stay{.until = ms(14'350)}}) {
    std::vector<Stay> stays = with(4, 4, others);
    std::ranges::reverse(stays);  // so its index changes
    const std::vector<Json> all = Pool{stays, cost}.play(24);
    EXPECT_THAT(answers(all, 11), ElementsAre("slower slow_worker 8000"));
    EXPECT_EQ(all.back()["verdict"]["incident"], all[11]["verdict"]["incident"]);
  }
}

TEST(Elastic, TheVerdictRecoversOnceAStragglerIsScaledAway) {
  const auto cost = [](WorkerId id, Nanos now) { return id == 4 && now > ms(8000) ? 800 : 100; };
  const std::vector<Json> all = Pool{with(3, 1, {.until = ms(14'350)}), cost}.play(24);
  EXPECT_THAT(answers(all, 11, 14), ElementsAre("slower slow_worker 4000"));
  EXPECT_THAT(answers(all, 16), ElementsAre("fine none"));
  EXPECT_EQ(all.back()["workers"].size(), 4);
}

TEST(Elastic, ANewcomerThatWarmsUpIsNotToldToRestart) {
  const auto cost = [](WorkerId id, Nanos now) {
    return id == 8 ? static_cast<int>(std::max<Nanos>(100, 500 - (now - ms(8000)) / ms(20))) : 100;
  };
  const std::vector<Json> all = Pool{with(7, 1, {.from = ms(8350)}), cost}.play(24);
  for (const Json& report : all) EXPECT_FALSE(report["verdict"].value("restart_helps", false));
  EXPECT_THAT(answers(all, 19), ElementsAre("fine none"));
}

TEST(Elastic, ANewcomerThatStaysSlowIsNamed) {
  // In the second case the job is no slower than before, but has gained nothing from its new workers.
  for (const auto& [before, first] : {std::pair(7, 12), {2, 20}}) {
    const auto cost = [](WorkerId id, Nanos) { return id == 8 ? 400 : 100; };
    const std::vector<Json> all = Pool{with(before, 8 - before, {.from = ms(8350)}), cost}.play(26);
    EXPECT_THAT(answers(all, first), testing::Each(testing::HasSubstr("slow_worker 8000"))) << before;
  }
}

TEST(Elastic, ALostWorkerIsNamedUntilTheJobHasCarriedOn) {
  const auto windows = Pool{with(3, 1, {.until = ms(8350), .lost = true})}.cut(22);
  for (const auto& sealed : {windows, listing(windows, 4000, 8, 22, false), listing(windows, 4000, 8, 11, false)}) {
    const std::vector<Json> all = reports(sealed);
    EXPECT_THAT(answers(all, 9, 11), testing::Each(testing::EndsWith("silent_worker 4000")));
    EXPECT_EQ(all[9]["verdict"]["process"], "executor-4");
    EXPECT_THAT(answers(all, 13), ElementsAre("fine none"));
    EXPECT_EQ(all.back()["missing"].size(), sealed.back().spec.stated ? sealed.back().spec.silent.size() : 1);
  }
}

TEST(Elastic, AFrozenWorkerStaysNamedWhileTheJobSendsToIt) {
  Script script = Stream().write(14);
  script[2].silent_from = ms(6000);
  for (Line& line : script[Stream().sink()].lines) {
    if (line.kind == Kind::recv && line.peer == 2 && line.time >= ms(6000)) line = {line.time, Kind::wait};
  }
  EXPECT_THAT(answers(reports(as_elastic(script.cut(14))), 7), testing::Each(testing::EndsWith("silent_worker 2")));
}

TEST(Elastic, AMemberThatLeavesItsCollectiveWaitingIsNamed) {
  Script script = computing([](WorkerId, Nanos) { return ms(50); }).write(6);
  for (WorkerId id = 0; id < 8; ++id)
    script.add(id, ms(6100), id == 5 ? Kind::end : Kind::wait_group, id == 5 ? 0 : 1, id == 5 ? 0 : 1000);
  EXPECT_THAT(answers(reports(as_elastic(script.cut(18))), 8), ElementsAre("stopped stalled 5"));
}

TEST(Elastic, ATraceListsALostWorkerForAMinute) {
  Script script(2);
  script.wait(1, 0);
  script[1].silent_from = ms(2000);
  for (Nanos now = 0; now < ms(65'000); now += ms(500)) script.run(0, now, "work");
  const std::vector<std::string> all = report_bytes(as_elastic(script.cut(65)));
  for (int window = 0; window < 65; ++window)
    EXPECT_EQ(Json::parse(all[window])["complete"], window < 2 || window >= 2 + kMissedWindows) << window;
}

TEST(Elastic, AProcessThatWasStoppedOnPurposeIsListedButNotAccused) {
  const auto all = reports(listing(Pool{with(3, 1, {.until = ms(8350), .lost = true})}.cut(16), 4000, 8, 11, true));
  EXPECT_THAT(answers(all, 0), ElementsAre("fine none"));
  EXPECT_EQ(all[10]["missing"], Json::parse(R"([{"worker":4000,"reason":"silent","terminated":true}])"));
}

// The last worker only passes messages on, as an executor's endpoint does, and has no work of its own.
TEST(Elastic, AJobHasFailedOnlyIfItPutOutNoResultAfterItsLastFailure) {
  constexpr WorkerId kEndpoint = 5;
  constexpr int kRounds = 60;
  for (const int fails_in : {10, kRounds - 6, kRounds - 1, kRounds}) {
    const Tasks tasks{.is_there = [](WorkerId id, Nanos) { return id != kEndpoint; }, .workers = kEndpoint};
    Script script = tasks.write(0);
    Nanos now = 0;
    script.wait(kEndpoint, 0);
    for (int round = 0; round < std::max(kRounds, fails_in + 1); ++round) {
      if (round == fails_in) script[2].vitals[now + ms(100)].failures = 1;
      script.message(kEndpoint, now + 1, 0, now + 2);
      now = tasks.write_round(script, round, now + 3);
    }
    if (fails_in == kRounds) script[0].lines.pop_back();  // its output
    for (WorkerId id = 0; id <= kEndpoint; ++id) script.add(id, now + ms(300), Kind::end);
    const Json last = reports(as_elastic(script.cut(static_cast<int>(window_at(now + ms(300))) + 1))).back();
    EXPECT_EQ(last["verdict"]["kind"] == "restarting", fails_in == kRounds) << fails_in;
  }
}

TEST(Elastic, AJobHasNotCarriedOnWithoutItsDriverWhileOthersOnlyFinishTheirQueues) {
  Script script(4);
  for (const Nanos batch : {ms(0), ms(10'100), ms(20'200)}) {
    for (WorkerId id = 1; id < 4 && batch > 0; ++id) script.message(id, batch - ms(1), 0, batch - id);
    script.run(0, batch, "plan", 600);
    for (WorkerId id = 1; id < 4; ++id) {
      script.wait(id, batch);
      script.message(0, batch + ms(20), id, batch + ms(21));
      for (int task = 0; task < 200; ++task) {
        script.run(id, batch + ms(21 + 50 * task), "task", 100);
        script.output(id, batch + ms(70 + 50 * task), 100);
      }
    }
    script.wait(0, batch + ms(21), "plan");
  }
  script[0].silent_from = ms(22'000);
  for (WorkerId id = 1; id < 4; ++id) script.add(id, ms(30'300), Kind::end);
  EXPECT_FALSE(reports(as_elastic(script.cut(35))).back()["state"].contains("written_off"));
}

TEST(Elastic, AJobWhoseOnlySinkIsLostStaysHarmed) {
  Script script = Stream().write(85);
  script[Stream().sink()].silent_from = ms(12'000);
  const std::vector<Json> all = reports(as_elastic(script.cut(85)));
  for (const Json& report : std::span(all).subspan(74)) {
    EXPECT_THAT(report["health"]["state"], testing::AnyOf("slower", "stopped"));
    EXPECT_FALSE(report["health"].contains("keeps_up"));
    EXPECT_FALSE(report["verdict"].value("restart_helps", false));
  }
}

// A source deals its batches to two scorers, and they their results to three sinks. What goes to a lost one is lost.
TEST(Elastic, AJobThatHasLostTwoOfItsThreeSinksGetsNoAllClear) {
  constexpr int kWindows = 130;
  constexpr Nanos kLost = ms(20'000);
  Script script(6);
  for (WorkerId id = 1; id < 6; ++id) script.wait(id, 0);
  for (Nanos now = 0, turn = 0; now < kWindows * kSecond; now += ms(20), ++turn) {
    const auto scorer = static_cast<WorkerId>(1 + turn % 2), sink = static_cast<WorkerId>(3 + turn % 3);
    const Nanos read = now + ms(2), scored = read + kHop + ms(10), stored = scored + 2 * kHop;
    script.run(0, now, "read", 100);
    script.message(0, read, scorer, read + kHop);
    script.wait(0, read);
    script.run(scorer, read + kHop, "score", 100);
    script.message(scorer, scored, sink, scored + kHop);
    script.wait(scorer, scored);
    script.run(sink, scored + kHop, "store", 100);
    script.output(sink, stored, 100, stored - now);
    script.wait(sink, stored);
  }
  script[3].silent_from = script[4].silent_from = kLost;
  const std::vector<Json> all = reports(as_elastic(script.cut(kWindows)));
  EXPECT_THAT(answers(all, 5, 20), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 25), testing::Not(testing::Contains("fine none")));
}

TEST(Elastic, AJobThatIsScaledToZeroIsIdle) {
  std::vector<Stay> stays = with(0, 4, {.until = ms(8350)});
  stays.insert(stays.end(), 4, {.from = ms(20'350)});
  const auto cost = [](WorkerId, Nanos now) { return now > ms(28'000) ? 300 : 100; };
  const std::vector<Json> all = Pool{stays, cost}.play(34);
  EXPECT_THAT(answers(all, 0, 28), ElementsAre("fine none"));
  EXPECT_THAT(all[15]["verdict"]["text"].get<std::string>(), testing::StartsWith("The job is idle"));
  EXPECT_THAT(answers(all, 31), ElementsAre("slower slow_operator join"));
}

TEST(Elastic, AJobThatHasLostItsLastExecutorIsNotIdle) {
  const auto all = reports(listing(Pool{with(0, 1, {.until = ms(8350), .lost = true})}.cut(20), 1000, 8, 13, false));
  EXPECT_THAT(answers(all, 10), ElementsAre("stopped silent_worker 1000"));
}

TEST(Elastic, AWaitThatNeverEndsNamesAWorkerThatNobodyHasHeardOf) {
  Script script = Pool{with(0, 2, {.until = ms(8350)})}.write(9);
  script.add(0, ms(9100), Kind::wait_on, 77);
  const std::vector<Json> all = reports(as_elastic(script.cut(14)));
  EXPECT_THAT(answers(all, 11), ElementsAre("stopped stalled 77"));
  EXPECT_THAT(all.back()["verdict"]["text"].get<std::string>(), testing::HasSubstr("not known to be in the job"));
}

TEST(Elastic, EndlessChurnIsNoFaultAndLeavesNothingBehind) {
  std::vector<Stay> stays;
  for (Nanos from = -ms(3500); from < ms(49'000); from += ms(700)) stays.push_back({from, from + ms(4200)});
  const std::vector<Json> all = Pool{stays}.play(50);
  EXPECT_THAT(answers(all, 0), ElementsAre("fine none"));
  EXPECT_LE(all.back()["workers"].size(), 9);
  EXPECT_LT(all.back()["state"].dump().size(), all[38]["state"].dump().size() * 11 / 10);
}

// Every 6 s a worker dies, and another takes its place.
TEST(Elastic, WorkersThatKeepDyingAreRestarting) {
  Pool pool{with(7, 1, {.until = ms(8350), .lost = true})};
  for (Nanos from = ms(9000); from < ms(40'000); from += ms(6000))
    pool.stays.push_back({.from = from, .until = from + ms(5350), .lost = true});
  pool.stays.push_back({.from = ms(45'000)});
  const std::vector<Json> all = pool.play(66);
  EXPECT_THAT(answers(all, 24, 48), testing::Each(HasSubstr("restarting")));
  EXPECT_THAT(answers(all, 62), ElementsAre("fine none"));
}

TEST(Elastic, AJobIsNotRestartingForAMinuteAfterItsLastDeath) {
  Pool pool{with(3, 1, {.until = ms(8350), .lost = true})};
  pool.stays.insert(pool.stays.end(), {{ms(9000), ms(41'350), true}, {ms(42'000), ms(74'350), true}, {ms(75'000)}});
  EXPECT_THAT(answers(pool.play(118), 114), ElementsAre("fine none"));
}

TEST(Elastic, WorkersThatAreKilledAndNotReplacedAreNotRestarting) {
  Pool pool{std::vector<Stay>(8)};
  for (const int second : {8, 14, 20, 26}) pool.stays.push_back({.until = second * kSecond, .lost = true});
  EXPECT_THAT(answers(pool.play(34), 0), Not(Contains(HasSubstr("restarting"))));
}

}  // namespace
}  // namespace holdup::analysis::jobs
