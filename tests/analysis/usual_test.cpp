// What a job's usual survives: its checkpoints and epochs, its start-up, and a relaunch with more workers.
#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace {

using testing::Each;
using testing::StartsWith;

// Four ranks compute, and all do `chore` once in `every`.
Ranks with_chore(Nanos every, const std::function<std::vector<Piece>(WorkerId, Nanos now)>& chore, const Cost& cost) {
  const auto work = [=, due = std::vector<Nanos>(4, every)](WorkerId id, Nanos now) mutable {
    if (now < due[id]) return std::vector<Piece>{{"compute", cost(id, now), 100}};
    due[id] += every;
    return chore(id, now);
  };
  return {work, 4};
}

std::vector<Piece> checkpoint(WorkerId /*id*/, Nanos /*now*/) { return {{"save", ms(6000), 0, "s3"}}; }
Nanos steady_cost(WorkerId /*id*/, Nanos /*now*/) { return ms(40); }

// The first launch ends cleanly in its last window.
std::vector<Json> relaunched(Script first, int first_windows, const Script& second, int windows) {
  for (std::size_t id = 0; id < first.actors().size(); ++id) {
    std::erase_if(first[id].lines, [&](const Line& line) { return line.time >= (first_windows - 2) * kSecond; });
    first.add(id, (first_windows - 2) * kSecond, Kind::end);
  }
  std::vector<SealedWindow> all = first.cut(first_windows);
  for (SealedWindow& window : second.cut(windows, kFirstWindow + first_windows)) {
    window.spec.generation = all.front().spec.generation + 1;
    all.push_back(std::move(window));
  }
  const std::vector<Json> both = reports(all);
  return {both.begin() + first_windows, both.end()};
}

TEST(Interlude, AStragglerStaysTheVerdictThroughCheckpoints) {
  const auto cost = [](WorkerId id, Nanos now) { return id == 3 && now > ms(70'000) ? ms(160) : ms(40); };
  const std::vector<Json> all = with_chore(ms(20'000), checkpoint, cost).play(140);
  EXPECT_THAT(answers(all, 30, 70), Each(StartsWith("fine")));
  EXPECT_THAT(answers(all, 73), ElementsAre("slower slow_worker 3", "unknown slow_worker 3"));
  EXPECT_THAT(answers(all, 127), ElementsAre("slower slow_worker 3"));
  EXPECT_EQ(all.back()["verdict"]["incident"], all[73]["verdict"]["incident"]);
  EXPECT_NEAR(all.back()["health"]["throughput"].get<double>(), 0.25, 0.03);
}

TEST(Interlude, ASlowStageIsNotLearntBesideCheckpointsAndEndsWithItsFault) {
  const auto cost = [](WorkerId, Nanos now) { return now > ms(70'000) && now < ms(143'000) ? ms(120) : ms(40); };
  const std::vector<Json> all = with_chore(ms(20'000), checkpoint, cost).play(175);
  EXPECT_THAT(answers(all, 74, 143), ElementsAre("slower slow_operator compute", "unknown slow_operator compute"));
  EXPECT_THAT(answers(all, 149), Each(StartsWith("fine")));
}

TEST(Interlude, ACheckpointThatHangsIsAStop) {
  const auto chore = [](WorkerId id, Nanos now) {
    return std::vector<Piece>{{"save", id == 1 && now > ms(50'000) ? kForGood : ms(6000)}};
  };
  EXPECT_THAT(answers(with_chore(ms(20'000), chore, steady_cost).play(90), 77), ElementsAre(StartsWith("stopped")));
}

TEST(Interlude, ALongOneIsAHabitOnlyIfItIsPunctual) {
  const auto play = [](Nanos second) {
    const auto work = [=](WorkerId, Nanos now) {
      const bool saves = now / kSecond == 50 || now / kSecond == second / kSecond;
      return std::vector<Piece>{saves ? Piece{"save", ms(40'000)} : Piece{"compute", ms(40), 100}};
    };
    return answers(Ranks{work, 4}.play(200), 95);
  };
  EXPECT_THAT(play(ms(140'000)), Each(StartsWith("fine")));
  EXPECT_THAT(play(ms(170'000)), Contains("stopped slow_operator save"));
}

TEST(Interlude, AnEpochsEndMayGoThroughSeveralOperators) {
  const auto chore = [](WorkerId, Nanos) { return std::vector<Piece>{{"validate", ms(3000)}, {"shuffle", ms(3000)}}; };
  EXPECT_THAT(answers(with_chore(ms(15'000), chore, steady_cost).play(70), 25), Each(StartsWith("fine")));
}

Script loading_for(Nanos length, Nanos step, int windows) {
  const auto work = [=](WorkerId, Nanos now) {
    return std::vector<Piece>{now == 0 ? Piece{"load", length} : Piece{"compute", step, 100}};
  };
  return Ranks{work, 4}.write(windows);
}

TEST(StartUp, IsNoHarmInALaterLaunch) {
  const Script script = loading_for(ms(30'000), ms(40), 75);
  const std::vector<Json> all = relaunched(script, 75, script, 45);
  EXPECT_THAT(answers(all, 0), Not(Contains(testing::ContainsRegex("stopped|slower"))));
  EXPECT_THAT(answers(all, 32), ElementsAre("fine none"));
}

TEST(StartUp, DoesNotMakeASlowerVersionTheUsual) {
  const std::vector<Json> all =
      relaunched(loading_for(ms(30'000), ms(40), 75), 75, loading_for(ms(30'000), ms(120), 60), 60);
  EXPECT_THAT(answers(all, 40), ElementsAre("slower slow_operator compute"));
}

TEST(StartUp, TheFirstBarrierWaitsForARankThatPrepares) {
  for (const Nanos set_up : {ms(0), ms(3000)}) {
    const auto work = [=](WorkerId id, Nanos now) {
      if (now > set_up + ms(300)) return std::vector<Piece>{{"compute", ms(40), 100}};
      return std::vector<Piece>{id == 0 && now >= set_up ? Piece{"prepare", ms(30'000)} : Piece{"init", ms(290)}};
    };
    Script script = Ranks{work, 4}.write(45);
    std::erase_if(script[0].lines, [](const Line& line) { return line.kind == Kind::output && line.time < ms(9000); });
    const std::vector<Json> all = reports(script, 45);
    EXPECT_THAT(answers(all, 0), Not(Contains(testing::ContainsRegex("stopped|slower|stalled")))) << set_up;
    EXPECT_THAT(answers(all, 36), ElementsAre("fine none")) << set_up;
  }
}

// A watermark's place in its buffer follows the phase of two timers, which makes nobody busier.
TEST(StartUp, AFirstWindowThatIsMostlyIdleIsNoMeasureOfHowBusyTheJobIs) {
  Script script(2);
  for (const WorkerId id : {0, 1}) script.wait(id, 0);
  for (Nanos now = ms(800); now < ms(30'000); now += ms(100)) {
    script.run(0, now, "read", 100);
    script.message(0, now + ms(1), 1, now + ms(1) + kHop);
    script.wait(0, now + ms(1));
    script.run(1, now + ms(1) + kHop, "score", 100);
    script.add(1, now + (now < ms(5000) ? ms(12) : ms(58)), Kind::output);
    script.wait(1, now + ms(60));
  }
  EXPECT_THAT(answers(reports(script, 30), 0), ElementsAre("fine none"));
}

TEST(Relaunch, MoreWorkersDoNotMakeAStragglerTheUsual) {
  const auto slow_from = [](Nanos onset, WorkerId count) {
    Ranks ranks = computing([=](WorkerId id, Nanos now) { return id == 3 && now >= onset ? ms(200) : ms(40); });
    ranks.count = count;
    return ranks.write(40);
  };
  for (const WorkerId count : {6, 8, 10}) {
    const std::vector<Json> all = relaunched(slow_from(ms(20'000), 8), 32, slow_from(0, count), 40);
    EXPECT_THAT(answers(all, 5), ElementsAre("slower slow_worker 3")) << count;
    EXPECT_EQ(all.back()["verdict"]["confirmed"], true) << count;
    EXPECT_THAT(answers(relaunched(slow_from(ms(20'000), 8), 32, slow_from(kForGood, count), 40), 3),
                ElementsAre("fine none"));
  }
}

TEST(Drift, ASmallLossWithNoSuspectStaysInTheReport) {
  const auto cost = [](WorkerId, Nanos now) { return now > ms(20'000) ? ms(45) : ms(40); };
  const Json last = computing(cost).play(70).back();
  EXPECT_LT(last["health"]["throughput"].get<double>(), 0.95);
  EXPECT_THAT(last["verdict"]["text"], testing::ContainsRegex("slipped to (89|90)%"));
}

// No stage's cost grows by enough to be named for it.
TEST(Drift, AQuarterThatIsLostByDegreesGetsNoAllClear) {
  const auto cost = [](WorkerId, Nanos now) {
    return ms(40) + std::clamp<Nanos>((now - ms(40'000)) / 10'000, 0, ms(16));
  };
  const std::vector<Json> all = computing(cost).play(260);
  EXPECT_THAT(answers(all, 0, 100), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 220), ElementsAre("unknown unknown"));
  EXPECT_NEAR(all.back()["health"]["throughput"].get<double>(), 0.72, 0.02);
  EXPECT_THAT(all.back()["verdict"]["advice"], HasSubstr("holdup accept"));
}

TEST(Drift, BatchesThatGrowByDegreesAreNoLoss) {
  const auto work = [](WorkerId, Nanos now) {
    const std::uint64_t records = 100 + now / ms(1000);
    return std::vector<Piece>{{"compute", static_cast<Nanos>(records) * ms(40) / 100, records}};
  };
  EXPECT_THAT(answers(Ranks{work}.play(150), 0), ElementsAre("fine none"));
}

bool may_page(const Json& report) {
  const Json& health = report["health"];
  return health["state"] != "fine" && !health.contains("may_be_routine");
}

TEST(Interlude, AJobsFirstCheckpointDoesNotPage) {
  EXPECT_EQ(std::ranges::count_if(with_chore(ms(20'000), checkpoint, steady_cost).play(30), may_page), 0);
}

TEST(Interlude, AFirstCheckpointPagesOnceItOutlastsTheJobsPast) {
  const auto chore = [](WorkerId, Nanos) { return std::vector<Piece>{{"save", kForGood}}; };
  const std::vector<Json> all = with_chore(ms(70'000), chore, steady_cost).play(146);
  EXPECT_THAT(answers(all, 71), ElementsAre("stopped slow_operator save"));
  EXPECT_TRUE(std::ranges::none_of(std::span(all).first(138), may_page));
  EXPECT_TRUE(std::ranges::all_of(std::span(all).subspan(142), may_page));
}

TEST(Interlude, ACheckpointThatHangsAfterBriefOnesIsNoFirst) {
  const auto chore = [](WorkerId id, Nanos now) {
    return std::vector<Piece>{{"save", id == 2 && now > ms(50'000) ? kForGood : ms(300)}};
  };
  const std::vector<Json> all = with_chore(ms(20'000), chore, steady_cost).play(70);
  EXPECT_TRUE(std::ranges::all_of(std::span(all).subspan(62), may_page));
}

TEST(Interlude, AFirstCheckpointMayFollowHardOnAnEvaluation) {
  const auto work = [](WorkerId, Nanos now) {
    if (now / kSecond == 40) return std::vector<Piece>{{"evaluate", ms(3000)}};
    return std::vector<Piece>{now / kSecond == 43 ? Piece{"save", ms(20'000)} : Piece{"compute", ms(40), 100}};
  };
  EXPECT_LE(std::ranges::count_if(Ranks{work, 4}.play(70), may_page), 2);
}

TEST(OpenBug, AJobsFirstCheckpointIsAStop) {
  EXPECT_OPEN_BUG(510, answers(with_chore(ms(20'000), checkpoint, steady_cost).play(30), 0),
                  Not(Contains(StartsWith("stopped"))));
}

// At each of those times, rank 0 is in `op` for so long. All ranks run "script code" briefly in every step.
std::vector<Json> with_stops_of_a_rank(const std::string& op, std::map<Nanos, Nanos> stops) {
  const auto work = [&](WorkerId id, Nanos now) {
    std::vector<Piece> step{{"compute", ms(40), 100}, {"script code", ms(2)}};
    if (id == 0 && !stops.empty() && now >= stops.begin()->first)
      step.push_back({op, stops.extract(stops.begin()).mapped()});
    return step;
  };
  return Ranks{work, 4}.play(100);
}

const std::map<Nanos, Nanos> kPunctualSaves{
    {ms(20'000), ms(6000)}, {ms(40'000), ms(6000)}, {ms(60'000), ms(6000)}, {ms(80'000), ms(6000)}};

TEST(Interlude, ARanksOwnCheckpointIsAHabitWhateverItsOperator) {
  for (const char* op : {"checkpoint", "script code"})
    EXPECT_THAT(answers(with_stops_of_a_rank(op, kPunctualSaves), 30), Each(StartsWith("fine"))) << op;
}

TEST(Interlude, ButNotIfItHangs) {
  std::map<Nanos, Nanos> saves = kPunctualSaves;
  saves[ms(60'000)] = kForGood;
  EXPECT_THAT(answers(with_stops_of_a_rank("script code", saves), 72), ElementsAre("stopped slow_worker 0"));
}

TEST(Interlude, NorAreARanksStallsThatComeAtAnyTimeOrInItsMainWork) {
  const std::map<Nanos, Nanos> stalls{{ms(20'000), ms(6000)}, {ms(55'000), ms(6000)}, {ms(80'000), ms(6000)}};
  EXPECT_THAT(answers(with_stops_of_a_rank("script code", stalls), 82, 85), ElementsAre("stopped slow_worker 0"));
  EXPECT_THAT(answers(with_stops_of_a_rank("compute", kPunctualSaves), 82, 85), ElementsAre("stopped slow_worker 0"));
}

TEST(Interlude, AJobMayHaveSeveralThatComeAtTheirOwnTimes) {
  const auto work = [](WorkerId, Nanos now) {
    if (now > kSecond && now % ms(20'000) < ms(60)) return std::vector<Piece>{{"evaluate", ms(4000)}};
    if (now > kSecond && now % ms(33'000) < ms(60)) return std::vector<Piece>{{"save", ms(5000)}};
    return std::vector<Piece>{{"compute", ms(40), 100}};
  };
  const std::vector<Json> all = Ranks{work, 4}.play(90);
  EXPECT_EQ(std::ranges::count_if(all, may_page), 0);
  EXPECT_THAT(answers(all, 39), Each(StartsWith("fine")));
}

// Rank 3 ends cleanly, and its next life begins 1.5 s later, while the others wait for it.
TEST(Lapses, ARankThatKeepsLeavingAndReturningIsRestartingFromItsThirdReturn) {
  Script script(4);
  std::size_t life = 3;
  Nanos leaves = ms(15'000);
  std::uint64_t seq = 0;
  for (Nanos now = 0; now < ms(60'000); now += ms(50), ++seq) {
    for (WorkerId id = 0; id < 3; ++id) {
      script.run(id, now, "compute", 100);
      script.add(id, now + ms(48), Kind::wait_group, 1, seq);
    }
    script.add(0, now, Kind::output);
    if (now >= leaves) {
      script.add(std::exchange(life, script.add_incarnation(3)), now, Kind::end);
      now += ms(1500);
      leaves += ms(3000);
    }
    script.run(life, now, "compute", 100);
    script.add(life, now + ms(49), Kind::wait_group, 1, seq);
  }
  EXPECT_THAT(answers(reports(script, 60), 23), testing::Each(testing::EndsWith(" restarting")));
}

// All ranks stand in their usual operator for 5 s, every 30 s.
TEST(Lapses, AnOutageThatRepeatsIsNoHabit) {
  const auto cost = [](WorkerId, Nanos now) { return now > ms(1000) && now % ms(30'000) < ms(60) ? ms(5000) : ms(40); };
  EXPECT_THAT(answers(computing(cost).play(95), 92, 94), ElementsAre("unknown slow_operator compute"));
}

TEST(Lapses, NorIsThatOfASystemWhichIsUsuallyQuick) {
  const auto work = [](WorkerId, Nanos now) {
    const bool is_out = now > ms(1000) && now % ms(20'000) < ms(60);
    return std::vector<Piece>{{"look_up", is_out ? ms(5000) : ms(4), 0, "postgres"}, {"compute", ms(40), 100}};
  };
  EXPECT_THAT(answers(Ranks{work, 4}.play(65), 62, 64), ElementsAre("unknown slow_dependency postgres"));
}

// Steps take 2 s, so a test needs many windows to pass.
TEST(Lapses, AJobThatStaysSlowerWhileItsSuspectIsTestedGetsNoAllClear) {
  const auto work = [](WorkerId, Nanos now) {
    const int percent = now > ms(40'000) ? 145 : 100;
    return std::vector<Piece>{{"forward", ms(7) * percent, 100}, {"backward", ms(13) * percent, 100}};
  };
  const auto is_cleared_though_slower = [](const Json& report) {
    return report["verdict"]["kind"] == "none" && report["health"].value("throughput", 1.0) < 0.8;
  };
  const std::vector<Json> all = Ranks{work}.play(70);
  EXPECT_LE(std::ranges::count_if(std::span(all).subspan(40), is_cleared_though_slower), 2);
  EXPECT_THAT(answers(all, 10, 40), ElementsAre("fine none"));
  EXPECT_EQ(all.back()["health"]["state"], "slower");
}

// Its batches become four times as large, and it gets through as many records as ever, until a fault.
TEST(Batches, LargerOnesAreNoHarmAndHideNone) {
  const auto work = [](WorkerId, Nanos now) {
    const int size = now > ms(20'000) ? 4 : 1;
    return std::vector<Piece>{{"train", size * ms(now > ms(60'000) ? 200 : 100), std::uint64_t{100} * size}};
  };
  const std::vector<Json> all = Ranks{work}.play(75);
  EXPECT_GT(all[23]["health"]["throughput"], 0.8);
  EXPECT_THAT(answers(all, 0, 60), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 66), ElementsAre("slower slow_operator train"));
}

TEST(Batches, AJobIsNotHeldToLargerOnesThatWereCheaper) {
  const auto work = [](WorkerId, Nanos now) {
    const bool is_large = now > ms(15'000) && now < ms(55'000);
    return std::vector<Piece>{{"train", is_large ? ms(105) : ms(100), is_large ? 200U : 100U}};
  };
  EXPECT_THAT(answers(Ranks{work, 4}.play(70), 0), ElementsAre("fine none"));
}

// Gradients come to be accumulated over several runs. From 40 s on, those are slower.
TEST(Batches, ThoseThatGrowByMoreRunsAreNoHarmAndHideNone) {
  for (const std::size_t runs : {2, 4, 6}) {
    const auto work = [=](WorkerId, Nanos now) {
      std::vector<Piece> step(now > ms(15'000) ? runs : 1, {"train", ms(now > ms(40'000) ? 200 : 100), 100});
      step.push_back({"update", ms(5)});
      return step;
    };
    const std::vector<Json> all = Ranks{work, 4}.play(60);
    EXPECT_THAT(answers(all, 25, 40), ElementsAre("fine none")) << runs;
    EXPECT_THAT(answers(all, 52), ElementsAre("slower slow_operator train")) << runs;
  }
}

// The outputs count no records, so a stage that repeats its work records the same. From 70 s on, the runs are slower.
TEST(Batches, ThoseThatGrowByVeryManyRunsOrBesideACountedUpdateDoNotPage) {
  for (const auto& [runs, updated] : {std::pair(16U, 0U), {4U, 100U}}) {
    const auto work = [count = runs, records = updated](WorkerId, Nanos now) {
      std::vector<Piece> step(now > ms(30'000) ? count : 1, {"train", ms(now > ms(70'000) ? 120 : 40), 100});
      step.push_back({"update", ms(2), records});
      return step;
    };
    const std::vector<Json> all = Ranks{work, 4}.play(110);
    EXPECT_TRUE(std::ranges::none_of(std::span(all).subspan(31, 39), may_page)) << runs;
    EXPECT_THAT(answers(all, 53, 70), ElementsAre("fine slow_operator train standing")) << runs;
    EXPECT_THAT(all[69]["verdict"]["text"], HasSubstr("repeats work or has come to larger steps"));
    EXPECT_TRUE(std::ranges::all_of(std::span(all).subspan(78), may_page)) << runs;
  }
}

TEST(Batches, NorAreTheyInAJobOfOneStage) {
  const auto work = [](WorkerId, Nanos now) {
    return std::vector<Piece>(now > ms(15'000) ? 2 : 1, {"train", ms(100), 100});
  };
  EXPECT_THAT(answers(Ranks{work, 4}.play(30), 25), ElementsAre("fine none"));
}

TEST(Batches, AStragglerStaysNamedAsTheyGrowByMoreRuns) {
  const auto work = [](WorkerId id, Nanos now) {
    return std::vector<Piece>(now > ms(30'000) ? 4 : 1, {"train", ms(id == 3 && now > ms(15'000) ? 60 : 40), 100});
  };
  EXPECT_THAT(answers(Ranks{work}.play(50), 20), ElementsAre("slower slow_worker 3"));
}

// Worker 4 reads ahead at its own pace, and only it counts records.
TEST(Batches, RecordsThatAreReadAheadExcuseNoSlowerSteps) {
  const auto work = [](WorkerId id, Nanos now) {
    return std::vector<Piece>{{"train", id == 4 ? ms(1) : ms(now > ms(15'000) ? 200 : 100)}};
  };
  Script script = Ranks{work, 5}.write(30);
  script[4].lines.clear();
  for (Nanos now = 0; now < ms(30'000); now += ms(100)) {
    script.run(4, now, "read", 400);
    script.wait(4, now + ms(10));
  }
  EXPECT_THAT(answers(reports(script, 30), 20), ElementsAre("slower slow_operator train"));
}

TEST(Batches, OneStageThatRepeatsItsRunsIsSlow) {
  for (const auto& [length, records] : {std::pair(ms(20), 100U), {ms(2), 2U}}) {
    const auto work = [decode = Piece{"decode", length, records}](WorkerId, Nanos now) {
      std::vector<Piece> step(now > ms(15'000) ? 3 : 1, {"train", ms(100), 100});
      step.push_back(decode);
      return step;
    };
    EXPECT_THAT(answers(Ranks{work, 4}.play(30), 20), ElementsAre("slower slow_operator train")) << records;
  }
}

// Input comes for 6 s, and then only trickles for 3 s, or for good from `dry_from` on.
std::vector<Json> with_lulls(const Cost& cost, Nanos dry_from = kForGood) {
  constexpr int kWindows = 70;
  Script script(4);
  for (WorkerId id = 0; id < 4; ++id) script.wait(id, 0);
  for (Nanos now = ms(1); now < kWindows * kSecond;
       now += now % ms(9000) < ms(6000) && now < dry_from ? ms(20) : ms(300)) {
    script.run(0, now, "read", 300);
    for (WorkerId id = 1; id < 4; ++id) {
      const Nanos begun = now + ms(1) + kHop, done = begun + cost(id, now) + id;
      script.message(0, now + ms(1), id, begun);
      script.run(id, begun, "score", 100);
      script.output(id, done, 100, done - now);
      script.wait(id, done);
    }
    script.wait(0, now + ms(1));
  }
  return reports(script, kWindows);
}

Nanos light_cost(WorkerId /*id*/, Nanos /*now*/) { return ms(5); }

TEST(Lulls, ThatAreTheJobsHabitAreFineUntilOneLasts) {
  const std::vector<Json> all = with_lulls(light_cost, ms(51'000));
  EXPECT_THAT(answers(all, 12, 55), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 60), Each(Not(StartsWith("fine"))));
}

TEST(Lulls, WithNoInputAtAllConfirmNoSourceBesideAStraggler) {
  const auto cost = [](WorkerId id, Nanos now) { return id == 2 && now > ms(59'000) ? ms(60) : ms(20); };
  Script script = Stream{.scorers = 3, .cost = cost, .every = ms(100)}.write(90);
  for (WorkerId id = 0; id < 5; ++id) {
    for (Line& line : script[id].lines) line.time += line.time / ms(18'000) * ms(12'000);
  }
  const std::vector<Json> all = reports(script, 150);
  EXPECT_THAT(answers(all, 60, 95), Each(StartsWith("fine")));
  EXPECT_THAT(answers(all, 95), Not(Contains(testing::MatchesRegex("(stopped|slower) starved.*"))));
}

// Input comes for 10 s, and then about once a second for 45 s. So the trickle has longer steps than a window.
TEST(Lulls, TheFirstLastsUntilTheInputReturns) {
  constexpr int kWindows = 170;
  Script script(5);
  for (WorkerId id = 0; id < 5; ++id) script.wait(id, 0);
  WorkerId batch = 0;
  for (Nanos now = ms(1); now < kWindows * kSecond;
       now += (now + ms(2000)) % ms(55'000) < ms(10'000) ? ms(25) : ms(900)) {
    const WorkerId id = 1 + batch++ % 3;
    script.run(0, now, "read", 100);
    script.message(0, now + kHop, id, now + 2 * kHop);
    script.wait(0, now + kHop);
    script.run(id, now + 2 * kHop, "score", 100);
    script.message(id, now + ms(20), 4, now + ms(21));
    script.wait(id, now + ms(20));
    script.run(4, now + ms(21), "store", 100);
    script.output(4, now + ms(22), 100, ms(22));
    script.wait(4, now + ms(22));
  }
  EXPECT_THAT(answers(reports(script, kWindows), 60), Each(StartsWith("fine")));
}

TEST(Lulls, GiveAFaultNoAllClear) {
  const auto one = [](WorkerId id, Nanos now) { return id == 2 && now > ms(28'000) ? ms(15) : ms(5); };
  EXPECT_THAT(answers(with_lulls(one), 31), ElementsAre("slower slow_worker 2", "unknown slow_worker 2"));
  const auto all = [](WorkerId, Nanos now) { return now > ms(28'000) && now < ms(52'000) ? ms(15) : ms(5); };
  const std::vector<Json> passing = with_lulls(all);
  EXPECT_THAT(answers(passing, 31, 52), ElementsAre("slower slow_operator score", "unknown slow_operator score"));
  EXPECT_THAT(answers(passing, 57), ElementsAre("fine none"));
}

}  // namespace
}  // namespace holdup::analysis
