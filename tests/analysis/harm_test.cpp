// The job's harm: how it is measured, and that only an operator makes it the usual.
#include "analysis/job_matchers.hpp"
#include "analysis/numbers.hpp"
#include "analysis/tasks.hpp"

namespace holdup::analysis {
namespace {

using testing::Each;

// The reports of `script` as the next launch after `previous`.
std::vector<std::string> launch(const Script& script, int windows, const std::string& previous,
                                bool handed_over = false) {
  const Json last = Json::parse(previous);
  std::vector<SealedWindow> cut = script.cut(windows, last["window"].get<WindowId>() + 1);
  for (SealedWindow& window : cut) window.spec.generation = last["generation"].get<std::uint32_t>() + 1;
  cut.front().spec.handed_over = handed_over;
  return report_bytes(cut, {}, previous);
}

std::vector<Json> parsed(const std::vector<std::string>& all) {
  std::vector<Json> reports;
  reports.reserve(all.size());
  for (const std::string& report : all) reports.push_back(Json::parse(report));
  return reports;
}

Ranks computing_on(WorkerId count, const Cost& cost) {
  Ranks ranks = computing(cost);
  ranks.count = count;
  return ranks;
}

// One worker takes an input every 20 ms, and puts out its `results`, whose input came `latency` before.
Script telling(int windows, const std::function<std::uint64_t(Nanos)>& results,
               const std::function<Nanos(Nanos)>& latency, Nanos busy) {
  Script script(1);
  for (Nanos now = 0; now < windows * kSecond; now += ms(20)) {
    script.run(0, now, "serve");
    script.output(0, now + busy - 1, results(now), latency(now));
    if (busy < ms(20)) script.wait(0, now + busy);
  }
  return script;
}

TEST(Told, FewerResultsFromAsManyOutputsAreAHarm) {
  const auto results = [](Nanos now) { return now < ms(10'000) ? 100 : 40; };
  const std::vector<Json> all = reports(telling(
                                            30, results, [](Nanos) { return ms(5); }, ms(20)),
                                        29);
  EXPECT_THAT(answers(all, 0, 10), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 12), Each(testing::StartsWith("slower ")));
  EXPECT_NEAR(all.back()["health"]["throughput"], 0.4, 0.01);
}

TEST(Told, AJobThatHasFallenSilentHasNoLatency) {
  Script script = telling(
      25, [](Nanos) { return 100; }, [](Nanos) { return ms(50); }, ms(2));
  for (std::size_t actor = 0; actor < script.actors().size(); ++actor) script[actor].silent_from = ms(15'000);
  const std::vector<Json> all = reports(script, 25);
  EXPECT_EQ(all[14]["health"]["latency"], 1);
  for (const Json& report : std::span(all).subspan(15)) EXPECT_FALSE(report["health"].contains("latency"));
}

TEST(Told, LatencyThatNoPathShowsIsAHarmThatKeepsUpUntilItGrows) {
  const auto latency = [](Nanos now) {
    return now < ms(10'000) ? ms(50) : ms(400) + std::max<Nanos>(0, now - ms(25'000)) / 2;
  };
  const std::vector<Json> all = reports(telling(
                                            35, [](Nanos) { return 100; }, latency, ms(2)),
                                        35);
  EXPECT_THAT(answers(all, 0, 10), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 12), ElementsAre("slower unexplained"));
  EXPECT_EQ(all[20]["health"]["latency"], 8);
  EXPECT_EQ(all[20]["health"]["keeps_up"], true);
  EXPECT_FALSE(all[30]["health"].contains("keeps_up"));
}

TEST(Told, AsManyResultsInFewerStepsAreNoHarm) {
  Script script(1);
  for (Nanos now = 0; now < ms(30'000);) {
    const int size = now < ms(10'000) ? 1 : 4;
    script.run(0, now, "serve", 100 * size);
    now += ms(10) * size;
    script.output(0, now - 1, 100 * size, ms(50));
  }
  EXPECT_THAT(answers(reports(script, 29), 0), ElementsAre("fine none"));
}

// Between their steps the ranks wait for something that no event names. From 20 s all are short of cores, so it need
// not be the network.
Script held_up_between_steps(int windows, const std::function<Nanos(Nanos)>& gap) {
  Script script(4);
  std::uint64_t seq = 0;
  for (Nanos now = 0; now < windows * kSecond; now += ms(40) + gap(now), ++seq) {
    for (WorkerId id = 0; id < 4; ++id) {
      script.run(id, now, "compute", 100);
      script.add(id, now + ms(40) + id, Kind::wait_group, 1, seq);
    }
    script.add(0, now + 1, Kind::output);
  }
  for (WorkerId id = 0; id < 4; ++id) {
    for (Nanos now = ms(20'000); now < windows * kSecond; now += kSecond)
      script[id].vitals[now] = {.run_queue_ns = ms(400)};
  }
  return script;
}

TEST(Usual, AHarmWithNoCulpritNeverBecomesIt) {
  const Script script = held_up_between_steps(400, [](Nanos now) { return now < ms(20'000) ? ms(1) : ms(30); });
  EXPECT_THAT(answers(reports(script, 399), 26), ElementsAre("slower unexplained"));
}

TEST(Usual, NorDoesALossOfAFifth) {
  const Script script = held_up_between_steps(120, [](Nanos now) { return now < ms(20'000) ? ms(1) : ms(11); });
  const std::vector<Json> all = reports(script, 119);
  EXPECT_THAT(answers(all, 32), ElementsAre("slower unexplained"));
  EXPECT_NEAR(all.back()["health"]["throughput"], 0.8, 0.02);
  EXPECT_EQ(all.back()["verdict"]["confirmed"], true);
}

TEST(Usual, AnAcceptedPaceDoesAndTheNextFaultIsSetBesideIt) {
  const auto cost = [](WorkerId, Nanos now) { return now < ms(10'000) ? ms(10) : now < ms(40'000) ? ms(30) : ms(60); };
  std::vector<SealedWindow> windows = computing(cost).write(50).cut(50);
  windows[20].spec.accepted = true;
  const std::vector<Json> all = reports(windows);
  EXPECT_THAT(answers(all, 12, 20), ElementsAre("slower slow_operator compute"));
  EXPECT_EQ(all[20]["accepted"], true);
  EXPECT_THAT(answers(all, 20, 40), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 42), ElementsAre("slower slow_operator compute"));
  EXPECT_NEAR(all.back()["health"]["throughput"], 0.5, 0.03);
  EXPECT_NE(all.back()["verdict"]["incident"], all[19]["verdict"]["incident"]);
}

TEST(Usual, AStallCannotBeAccepted) {
  std::vector<SealedWindow> windows =
      computing([](WorkerId id, Nanos now) { return id == 3 && now >= ms(10'000) ? kForGood : ms(10); })
          .write(25)
          .cut(25);
  windows[15].spec.accepted = true;
  EXPECT_THAT(answers(reports(windows), 12), ElementsAre("stopped slow_worker 3"));
}

TEST(Usual, NorCanAStallThatHasNoRoot) {
  Script script = computing([](WorkerId, Nanos) { return ms(10); }).write(10);
  for (WorkerId id = 0; id < 8; ++id) script.wait(id, ms(10'100), "compute");
  for (const int accepted : {9, 10, 11, 15}) {
    std::vector<SealedWindow> windows = script.cut(60);
    windows[accepted].spec.accepted = true;
    EXPECT_THAT(answers(reports(windows), 14), testing::Each(Not(HasSubstr("fine")))) << accepted;
    if (accepted == 15) {
      EXPECT_THAT(answers(reports(windows), 14), ElementsAre("stopped unexplained"));
    }
  }
}

// A client gives it the next batch when the last is done, so it has no input to keep up with.
TEST(Usual, AJobThatDoesLessBecauseItIsSlowerDoesNotKeepUp) {
  const Tasks tasks{.task = [](int, WorkerId, Nanos now) { return Task{.cost = now < ms(15'000) ? 100 : 400}; },
                    .usual = ms(25)};
  Script script = tasks.write(0);
  int round = 0;
  for (Nanos now = 0; now < ms(40'000); now += ms(25)) script.wait(0, now = tasks.write_round(script, round++, now));
  const std::vector<Json> all = reports(script, 40);
  EXPECT_THAT(answers(all, 20), ElementsAre("slower slow_operator join"));
  for (const Json& report : std::span(all).subspan(20)) EXPECT_FALSE(report["health"].contains("keeps_up"));
}

TEST(Usual, ADearerStageStillKeepsUpWhenItsInputFallsLater) {
  Script script(1);
  for (Nanos now = 0; now < ms(50'000); now += now < ms(30'000) ? ms(100) : ms(160)) {
    const Nanos done = now + (now < ms(15'000) ? ms(20) : ms(85));
    script.run(0, now, "score", 100);
    script.add(0, done, Kind::output);
    script.wait(0, done);
  }
  const std::vector<Json> all = reports(script, 50);
  for (const Json& report : std::span(all).subspan(20)) EXPECT_EQ(report["health"].value("keeps_up", false), true);
}

TEST(Usual, APaceThatIsAcceptedDuringAStopIsTakenOnceTheJobMoves) {
  const Ranks ranks{[](WorkerId id, Nanos now) {
    std::vector<Piece> pieces{{"compute", now < ms(10'000) ? ms(10) : ms(30), 100}};
    if (id == 0 && now >= ms(15'000) && now < ms(15'040)) pieces.push_back({"save", ms(5000)});
    return pieces;
  }};
  std::vector<SealedWindow> windows = ranks.write(40).cut(40);
  windows[18].spec.accepted = true;
  const std::vector<Json> all = reports(windows);
  EXPECT_EQ(all[18]["health"]["state"], "stopped");
  EXPECT_THAT(answers(all, 22), ElementsAre("fine none"));
}

TEST(Usual, AHarmThatLengthensTheStepsOutlastsARestart) {
  using Step = std::vector<Piece>;
  // One stage whose records and time grow alike has only larger batches.
  const std::vector<std::pair<Step, Step>> before_and_after{
      {{{"read", ms(1), 100}, {"compute", ms(300), 100}}, {{"read", ms(1), 100}, {"compute", ms(1500), 500}}},
      {{{"compute", ms(300), 100}}, {{"compute", ms(1500), 100}}},
      {{{"compute", ms(300), 100}}, {{"compute", ms(1500), 200}}}};
  for (const auto& steps : before_and_after) {
    const auto loaded = [&](Nanos from) {
      return Ranks{[=](WorkerId, Nanos now) { return now < from ? steps.first : steps.second; }};
    };
    const std::string before = report_bytes(loaded(ms(20'000)).write(40).cut(40)).back();
    ASSERT_EQ(Json::parse(before)["health"]["state"], "slower");
    EXPECT_THAT(answers(parsed(launch(loaded(0).write(60), 60, before)), 10), Each(testing::StartsWith("slower ")));
  }
}

TEST(Rescale, AStragglerThatOutlastsOneStaysAFault) {
  for (const WorkerId count : {4, 12}) {
    const std::string before =
        report_bytes(computing([](WorkerId id, Nanos now) { return id == 3 && now >= ms(10'000) ? ms(30) : ms(10); })
                         .write(20)
                         .cut(20))
            .back();
    const Ranks after =
        computing_on(count, [](WorkerId id, Nanos now) { return id == 3 && now < ms(60'000) ? ms(30) : ms(10); });
    const std::vector<Json> all = parsed(launch(after.write(80), 80, before));
    EXPECT_THAT(answers(all, 2, 60), ElementsAre("slower slow_worker 3"));
    EXPECT_EQ(all[10]["verdict"]["confirmed"], true);
    EXPECT_EQ(all[10]["verdict"]["incident"], Json::parse(before)["verdict"]["incident"]);
    EXPECT_THAT(answers(all, 63), ElementsAre("fine none"));
  }
}

TEST(Rescale, ASlowStageThatOutlastsOneStaysAFault) {
  const std::string before =
      report_bytes(computing([](WorkerId, Nanos now) { return now >= ms(10'000) ? ms(30) : ms(10); }).write(20).cut(20))
          .back();
  const Ranks after = computing_on(6, [](WorkerId, Nanos now) { return now < ms(60'000) ? ms(30) : ms(10); });
  const std::vector<Json> all = parsed(launch(after.write(80), 80, before));
  EXPECT_THAT(answers(all, 2, 60), ElementsAre("slower slow_operator compute"));
  EXPECT_THAT(answers(all, 63), ElementsAre("fine none"));
}

TEST(Rescale, OneThatLeavesLatencyAloneIsNoHarmAndOneThatDoesNotIs) {
  const auto cost = [](WorkerId, Nanos) { return ms(30); };
  const std::string before = report_bytes(Stream{.cost = cost}.write(20).cut(20)).back();
  EXPECT_THAT(answers(parsed(launch(Stream{.scorers = 2, .cost = cost}.write(20), 20, before)), 1),
              ElementsAre("fine none"));
  EXPECT_THAT(answers(parsed(launch(Stream{.scorers = 1, .cost = cost}.write(60), 60, before)), 5),
              ElementsAre("slower slow_operator 1"));
}

TEST(Rescale, AFlatOutStageThatLosesWorkersIsNamedButIsNotKnownToBeHarmed) {
  Script script(8);
  for (WorkerId id = 0; id < 8; ++id) {
    const Nanos until = id < 4 ? ms(60'000) : ms(15'000);
    Nanos now = id;
    for (; now < until; now += ms(10)) {
      script.run(id, now, "infer", 100);
      script.output(id, now + ms(9), 100, ms(9));
    }
    if (id >= 4) script.add(id, now, Kind::end);
  }
  const std::vector<Json> all = reports(script, 59);
  EXPECT_THAT(answers(all, 18), ElementsAre("unknown slow_operator infer"));
  EXPECT_EQ(all.back()["verdict"]["confirmed"], false);
  EXPECT_THAT(all.back()["verdict"]["text"], HasSubstr("4 of the 8 workers"));
}

TEST(Rescale, RunsThatHandOverToOneAnotherAreNoCrashLoop) {
  const auto cost = [](WorkerId, Nanos) { return ms(10); };
  for (const bool handed_over : {false, true}) {
    std::string last = report_bytes(computing(cost).write(5).cut(5)).back();
    for (int run = 0; run < 4; ++run) last = launch(computing(cost).write(5), 5, last, handed_over).back();
    EXPECT_EQ(Json::parse(last)["verdict"]["kind"], handed_over ? "none" : "restarting");
  }
}

TEST(Rescale, AJobThatKeepsGrowingIsNoCrashLoopButOneThatKeepsLosingAWorkerIs) {
  const auto kind_after = [](const std::vector<WorkerId>& sizes) {
    Ranks ranks = computing([](WorkerId, Nanos) { return ms(10); });
    std::vector<std::string> last = report_bytes(ranks.write(5).cut(5));
    for (const WorkerId size : sizes) {
      ranks.count = size;
      Script script = ranks.write(8);
      for (WorkerId id = 0; id < size; ++id) script[id].silent_from = ms(5000);
      last = launch(script, 8, last.back());
    }
    return Json::parse(last.at(3))["verdict"]["kind"];
  };
  EXPECT_EQ(kind_after({9, 10, 11, 12}), "none");
  EXPECT_EQ(kind_after({7, 8, 7, 8, 7, 8, 7}), "restarting");
}

TEST(Incidents, ThreeFaultsInARowAreThree) {
  for (const Nanos gap : {ms(0), ms(10'000)}) {
    const Ranks ranks{[=](WorkerId id, Nanos now) {
      const Nanos turn = now / ms(20'000) * (now % ms(20'000) < ms(20'000) - gap ? 1 : 0);
      const int load = turn == 1 && id == 2 ? 4 : 1;
      return std::vector<Piece>{{"compute", ms(10) * (turn == 2 ? 3 : load), 100U * load},
                                {"compute", turn == 3 ? ms(30) : ms(2), 0, "postgres"}};
    }};
    const std::vector<Json> all = ranks.play(80);
    std::set<std::string> kinds, incidents, named;
    for (const int window : {28, 48, 68}) {
      kinds.insert(all[window]["verdict"]["kind"]);
      named.insert(all[window]["verdict"]["incident"]);
    }
    for (const Json& report : all) incidents.insert(report["verdict"].value("incident", ""));
    incidents.erase("");
    EXPECT_THAT(kinds, ElementsAre("skew", "slow_dependency", "slow_operator"));
    EXPECT_EQ(named.size(), 3) << gap;
    EXPECT_EQ(incidents, named) << gap;
  }
}

TEST(Figures, TheGainOfAConstantFaultIsSteady) {
  // Results come in lumps, so throughput swings from one window to the next.
  const auto cost = [](WorkerId id, Nanos now) {
    return id == 3 && now >= ms(10'000) && now % ms(3000) < ms(2000) ? ms(60) : ms(20);
  };
  const std::vector<Json> all =
      computing([&](WorkerId id, Nanos now) { return id == 3 && now >= ms(10'000) ? cost(id, now) : ms(10); }).play(60);
  for (const Json& report : std::span(all).subspan(20)) EXPECT_NEAR(report["verdict"].value("gain", 0.0), 3.6, 0.5);
}

TEST(Figures, AJobThatIsFineAgainLosesNothing) {
  const auto cost = [](WorkerId id, Nanos now) {
    return id == 3 && now >= ms(8000) && now < ms(13'900) ? ms(30) : ms(10);
  };
  const Json fading = computing(cost).play(15).back();
  EXPECT_EQ(fading["health"]["state"], "fine");
  EXPECT_EQ(fading["verdict"]["worker"], 3);
  EXPECT_LT(fading["verdict"].value("excess", 0.0), 0.1);
  EXPECT_FALSE(fading["verdict"].contains("gain"));
}

TEST(Figures, ALossIsOfTimeOnlyAsFarAsThroughputShowsIt) {
  const auto cost = [](WorkerId id, Nanos now) { return id == 3 && now >= ms(8000) ? ms(60) : ms(10); };
  const Json late = Stream{.cost = cost}.play(14).back(), slow = computing(cost).play(14).back();
  EXPECT_NEAR(late["health"]["throughput"], 1, 0.05);
  EXPECT_GT(late["verdict"]["excess"], 0.4);
  EXPECT_EQ(late["health"].value("loss_of", ""), "latency");
  EXPECT_NEAR(slow["verdict"]["excess"], 1 - slow["health"]["throughput"].get<double>(), 0.05);
  EXPECT_FALSE(slow["health"].contains("loss_of"));
}

TEST(Figures, AStageThatWasAllButIdleIsNotThousandsOfTimesSlower) {
  const Ranks ranks{[](WorkerId, Nanos now) {
    const int records = now < ms(8000) ? 1 : 10'000;
    return std::vector<Piece>{{"compute", ms(10), 100}, {"compact", 3 * kMicrosecond * records, 1U * records}};
  }};
  const Json verdict = ranks.play(14).back()["verdict"];
  EXPECT_EQ(verdict["op"], "compact");
  EXPECT_GT(verdict["evidence"][0]["value"], 100'000);
  EXPECT_THAT(verdict["text"], HasSubstr("used to take next to no time"));
  EXPECT_THAT(verdict["text"].get<std::string>(), Not(testing::ContainsRegex("[0-9]{3}x")));
}

// Each of 24 machines is 1.1 to 3 times slower in one of six stretches of 8 s.
TEST(Crowd, NoisyMachinesAreNotConfirmed) {
  const auto cost = [](WorkerId id, Nanos now) {
    const std::uint32_t draw = mix(id, (now + id * ms(1700)) / ms(8000));
    return draw % 6 == 0 ? ms(22) + ms(38) * (draw / 6 % 100) / 100 : ms(20);
  };
  const std::vector<Json> all = computing_on(24, cost).play(600);
  const auto is_confirmed = [](const Json& report) { return report["verdict"].value("confirmed", false); };
  EXPECT_EQ(std::ranges::count_if(all, is_confirmed), 0);
  // A spell of harm ends, and so does not page, once under a fifth of its seconds are harmed.
  EXPECT_LT(std::ranges::count_if(all, [](const Json& report) { return report["health"]["state"] != "fine"; }), 120);
}

}  // namespace
}  // namespace holdup::analysis
