// What a report says beyond who is slow: the job's health, the cause, and the incident.
#include <gmock/gmock.h>

#include "analysis/scatterer.hpp"

namespace holdup::analysis {
namespace {

using namespace scattering;

TEST(Health, FollowsAFaultFromItsOnsetToItsEnd) {
  const auto all = with_straggler([](Nanos now) { return now >= ms(6000) && now < ms(12'000); }).play(16);
  for (const int window : {5, 14}) {
    EXPECT_EQ(all[window]["health"]["state"], "fine");
    EXPECT_NEAR(all[window]["health"]["throughput"], 1, 0.05);
  }
  for (int window = 7; window < 12; ++window) {
    EXPECT_EQ(all[window]["health"]["state"], "slower");
    EXPECT_NEAR(all[window]["health"]["throughput"], 0.35, 0.03);
    EXPECT_EQ(all[window]["verdict"]["standing"], false);
  }
  EXPECT_NEAR(all[11]["verdict"]["lost_ms"], 5 * 650, 800);
}

TEST(Health, AFaultThatWasAlwaysThereIsStandingAndHarmsNothing) {
  const Json last = with_straggler([](Nanos) { return true; }).play(8).back();
  EXPECT_EQ(last["verdict"]["worker"], 3);
  EXPECT_EQ(last["verdict"]["standing"], true);
  EXPECT_EQ(last["health"]["state"], "fine");
}

TEST(Incidents, AFaultThatComesAndGoesIsOneAndAnotherMachinesIsAnother) {
  const auto task = [](WorkerId id, Nanos now) {
    const bool slow = now < ms(30'000) ? id == 3 && now % ms(10'000) >= ms(6000) : id == 6 && now >= ms(35'000);
    return Piecework{slow ? ms(12) : ms(4)};
  };
  const std::vector<Json> all = Scatterer{.task = task}.play(40);
  const Json incident = all[9]["verdict"]["incident"];
  EXPECT_EQ(all[14]["verdict"]["kind"], "none");
  for (const int window : {19, 29}) EXPECT_EQ(all[window]["verdict"]["incident"], incident);
  EXPECT_EQ(all[39]["verdict"]["worker"], 6);
  EXPECT_NE(all[39]["verdict"]["incident"], incident);
}

TEST(Incidents, StragglersInOneProcessWithACalmBetweenThemAreTwo) {
  const auto task = [](WorkerId id, Nanos now) {
    return Piecework{(id == 2 && now / ms(3000) == 2) || (id == 3 && now >= ms(11'000)) ? ms(16) : ms(4)};
  };
  const std::vector<Json> all = Scatterer{.task = task}.play(14);
  EXPECT_EQ(all[8]["verdict"]["worker"], 2);
  EXPECT_EQ(all[13]["verdict"]["worker"], 3);
  EXPECT_FALSE(all[13]["verdict"].contains("second"));
  EXPECT_NE(all[8]["verdict"]["incident"], all[13]["verdict"]["incident"]);
}

TEST(Incidents, WorkersHaveNothingInCommonByRunningOnTheJobsOnlyHost) {
  const auto task = [](WorkerId id, Nanos now) {
    return Piecework{now >= ms(6000) && id == (now < ms(10'000) ? 1U : 6U) ? ms(12) : ms(4)};
  };
  Script script = Scatterer{.task = task}.write(14);
  for (WorkerId id = 0; id <= kShards; ++id) script[id].names.host = "vm";
  const std::vector<Json> all = reports(script, 14);
  EXPECT_EQ(all[9]["verdict"]["worker"], 1);
  EXPECT_EQ(all[13]["verdict"]["worker"], 6);
  EXPECT_NE(all[9]["verdict"]["incident"], all[13]["verdict"]["incident"]);
}

TEST(Incidents, TwoSlowMachinesAreBothNamed) {
  const auto task = [](WorkerId id, Nanos now) {
    return Piecework{(id == 1 || id == 6) && now >= ms(6000) ? ms(12) : ms(4)};
  };
  const Json verdict = Scatterer{.task = task}.play(12).back()["verdict"];
  ASSERT_EQ(verdict["others"].size(), 1U) << verdict;
  EXPECT_THAT((std::vector<int>{verdict["worker"], verdict["others"][0]["worker"]}),
              testing::UnorderedElementsAre(1, 6));
}

TEST(Notes, ACheckpointUploadThatLagsBehindTheRestIsOne) {
  Script script = Scatterer().write(10);
  for (Nanos time = ms(1000); time < ms(10'000); time += kSliceLength)
    script[5].vitals[time] = {.upload_ns = time - ms(900)};
  const std::vector<Json> all = reports(script, 10);
  EXPECT_FALSE(all[4]["verdict"].contains("notes"));
  EXPECT_EQ(all[9]["verdict"]["kind"], "none");
  EXPECT_EQ(all[9]["verdict"]["notes"][0]["dependency"], "checkpoint storage");
  EXPECT_EQ(all[9]["verdict"]["notes"][0]["worker"], 5);
}

TEST(Kinds, ACheckpointUploadThatTakesFarLongerThanBeforeIsOverdue) {
  for (const Nanos usual : {ms(300), ms(7000)}) {
    Script script = Scatterer().write(20);
    for (WorkerId id = 0; id < kShards; ++id) {
      for (Nanos age = ms(100); age <= usual; age += kSliceLength) script[id].vitals[age] = {.upload_ns = age};
    }
    for (Nanos time = ms(10'000); time < ms(20'000); time += kSliceLength)
      script[5].vitals[time] = {.upload_ns = time - ms(9900)};
    const std::vector<Json> all = reports(script, 20);
    EXPECT_EQ(all[13]["verdict"]["kind"], "none");
    const Json& verdict = all[19]["verdict"];
    EXPECT_EQ(verdict["kind"], usual == ms(300) ? "slow_dependency" : "none");
    if (usual != ms(300)) continue;
    EXPECT_EQ(verdict["dependency"], "checkpoint storage");
    EXPECT_EQ(verdict["worker"], 5);
    EXPECT_EQ(verdict["restart_helps"], false);
  }
}

// One fails at 8 s and another at 12 s, and one completes at 20 s.
std::vector<Json> with_failing_checkpoints(bool unstored) {
  Script script = Scatterer().write(24);
  for (Nanos time = ms(1000); time < ms(24'000); time += kSliceLength) {
    const std::int64_t failed = time < ms(8000) || time >= ms(20'000) ? 0 : time < ms(12'000) ? 1 : 2;
    for (WorkerId id = 0; id < kShards; ++id)
      script[id].vitals[time] = {.failed_checkpoints = failed, .unstored_checkpoints = unstored ? failed : 0};
  }
  return reports(script, 24);
}

TEST(Kinds, CheckpointsThatFailGetNoAllClearAndAreConfirmedFromTheSecond) {
  for (const bool unstored : {true, false}) {
    const std::vector<Json> all = with_failing_checkpoints(unstored);
    for (int window = 6; window < 24; ++window) {
      const Json& verdict = all[window]["verdict"];
      const bool fails = window >= 8 && window < 20;
      EXPECT_EQ(verdict["kind"], !fails ? "none" : unstored ? "slow_dependency" : "unexplained") << window;
      EXPECT_EQ(all[window]["health"].value("failed_checkpoints", 0), !fails ? 0 : window < 12 ? 1 : 2) << window;
      EXPECT_FALSE(verdict.value("restart_helps", false)) << window;
      EXPECT_EQ(verdict.value("dependency", ""), fails && unstored ? "checkpoint storage" : "") << window;
    }
    EXPECT_EQ(all[11]["verdict"]["confirmed"], false);
    EXPECT_EQ(all[15]["verdict"]["confirmed"], true);
  }
}

TEST(Kinds, ASlowWorkerComesBeforeAFailedCheckpointOnlyOnceItIsConfirmed) {
  const auto task = [](WorkerId id, Nanos now) { return Piecework{id == 5 && now >= ms(10'000) ? ms(12) : ms(4)}; };
  Script script = Scatterer{.task = task}.write(20);
  for (Nanos time = ms(8000); time < ms(20'000); time += kSliceLength)
    script[0].vitals[time] = {.failed_checkpoints = 1, .unstored_checkpoints = 1};
  const std::vector<Json> all = reports(script, 20);
  for (const Json& report : all | std::views::drop(8)) {
    const Json& verdict = report["verdict"];
    EXPECT_TRUE(verdict["kind"] == "slow_dependency" || verdict["confirmed"] == true) << verdict;
  }
  EXPECT_EQ(all.back()["verdict"]["kind"], "slow_worker");
}

TEST(Kinds, AWaitForAnOutsideSystemNamesThatSystem) {
  const auto task = [](WorkerId, Nanos now) { return Piecework{now >= ms(6000) ? ms(12) : ms(4)}; };
  Script script = Scatterer{.task = task}.write(12);
  for (WorkerId id = 0; id < kShards; ++id) {
    for (const Line& line : std::vector(script[id].lines)) {
      if (line.kind == Kind::run)
        script[id].lines.push_back({line.time + ms(2), Kind::wait, line.label, script.op("postgres")});
    }
    // Its work resumes just before it replies.
    for (const Line& line : std::vector(script[id].lines)) {
      if (line.kind == Kind::send) script.run(id, line.time - kFlight, "task");
    }
  }
  const Json verdict = reports(script, 12).back()["verdict"];
  EXPECT_EQ(verdict["kind"], "slow_dependency") << verdict;
  EXPECT_EQ(verdict["dependency"], "postgres");
  EXPECT_EQ(verdict["restart_helps"], false);
}

TEST(Kinds, AMemberThatStaysAwayFromACollectiveIsNamed) {
  Script script(4);
  for (std::uint64_t step = 0; step <= 250; ++step) {
    const Nanos start = ms(20) * static_cast<Nanos>(step);
    for (WorkerId id = 0; id < 4; ++id) {
      script.run(id, start, "train");
      script.add(id, start + ms(15), step == 250 && id == 2 ? Kind::wait : Kind::wait_group, 0, step);
    }
  }
  // Ending the job does not mend it.
  for (WorkerId id = 0; id < 4; ++id) script.add(id, ms(9500), Kind::end);
  const std::vector<Json> all = reports(script, 10);
  for (const int window : {7, 8, 9}) {
    EXPECT_EQ(all[window]["health"]["state"], "stopped");
    EXPECT_EQ(all[window]["verdict"]["kind"], "stalled");
    EXPECT_EQ(all[window]["verdict"]["worker"], 2);
    EXPECT_EQ(all[window]["verdict"]["group"], 0);
  }
}

// The reports of `job`, launched again after `previous`.
std::vector<std::string> relaunched(const Scatterer& job, int windows, const std::string& previous) {
  const Json last = Json::parse(previous);
  std::vector<SealedWindow> cut = job.write(windows).cut(windows, last["window"].get<WindowId>() + 2);
  for (SealedWindow& window : cut) window.spec.generation = last["generation"].get<std::int64_t>() + 1;
  return report_bytes(cut, {}, previous);
}

TEST(Kinds, AJobThatKeepsStartingAgainIsRestarting) {
  std::string last = report_bytes(Scatterer().write(4).cut(4)).back();
  std::vector<std::string> kinds;
  for (int launch = 0; launch < 3; ++launch) {
    last = relaunched({}, 4, last).back();
    kinds.push_back(Json::parse(last)["verdict"]["kind"]);
  }
  EXPECT_THAT(kinds, testing::ElementsAre("none", "none", "restarting"));
}

TEST(Kinds, AJobThatFinishesAndIsRunAgainIsRestartingOnlyIfItFailed) {
  for (const bool fails : {false, true}) {
    std::string last;
    for (int launch = 0; launch < 5; ++launch) {
      Script script = Scatterer().write(5);
      for (WorkerId id = 0; id <= kShards; ++id) script.add(id, ms(5100), Kind::end);
      if (fails) script[2].vitals[ms(5000)] = {.failures = 1};
      std::vector<SealedWindow> windows = script.cut(6, kFirstWindow + WindowId{30} * launch);
      for (SealedWindow& window : windows) window.spec.generation = launch + 1;
      for (const std::string& report : report_bytes(windows, {}, last)) {
        const Json parsed = Json::parse(last = report);
        const bool is_down = parsed["window"] == windows.back().spec.window;
        EXPECT_EQ(parsed["verdict"]["kind"], fails && (launch >= 3 || is_down) ? "restarting" : "none");
      }
    }
  }
}

TEST(Kinds, AJobThatEndsCleanlyAfterItsRestartsHasFinished) {
  for (const bool last_fails : {false, true}) {
    Script script(2);
    for (int life = 0; life < 4; ++life) {
      const Nanos start = life * ms(4000), end = start + (life < 3 ? ms(3300) : ms(8300));
      for (WorkerId id = 0; id < 2; ++id) {
        const std::size_t actor = life == 0 ? id : script.add_incarnation(id);
        for (Nanos now = start; now < end; now += ms(50)) script.run(actor, now, "work", 1);
        if (id == 0 && (life < 3 || last_fails)) script[actor].vitals[end - ms(10)] = {.failures = 1};
        script.add(actor, end, Kind::end);
      }
    }
    const std::vector<Json> all = reports(script, 21);
    EXPECT_EQ(all[19]["verdict"]["kind"], "restarting");
    EXPECT_EQ(all[20]["verdict"]["kind"], last_fails ? "restarting" : "none");
  }
}

TEST(Kinds, AJobThatRunsWellAfterAFewQuickRestartsIsSoonNotRestarting) {
  Script script(2);
  for (int life = 0; life < 5; ++life) {
    const Nanos start = life * ms(2000), end = start + (life < 4 ? ms(1300) : ms(30'000));
    for (WorkerId id = 0; id < 2; ++id) {
      const std::size_t actor = life == 0 ? id : script.add_incarnation(id);
      for (Nanos now = start; now < end; now += ms(50)) script.run(actor, now, "work", 1);
      if (id == 0 && life < 4) script[actor].vitals[end - ms(10)] = {.failures = 1};
      script.add(actor, end, Kind::end);
    }
  }
  const std::vector<Json> all = reports(script, 30);
  EXPECT_EQ(all[9]["verdict"]["kind"], "restarting");
  for (std::size_t i = 18; i < all.size(); ++i) EXPECT_NE(all[i]["verdict"]["kind"], "restarting") << i;
}

// Each task is a launch of its own, which opens one of the job's workers.
TEST(Kinds, LaunchesThatLeaveWorkersUnopenedAndEndCleanlyAreNotRestarting) {
  std::string last;
  for (WorkerId launch = 0; launch < 6; ++launch) {
    Script script(3);
    script.run(launch % 3, 0, "task");
    script.add(launch % 3, ms(1500), Kind::end);
    std::vector<SealedWindow> windows = script.cut(2, kFirstWindow + WindowId{3} * launch);
    for (SealedWindow& window : windows) {
      window.spec.generation = launch + 1;
      window.spec.ended = launch == 0 ? std::vector<WorkerId>() : std::vector{(launch + 2) % 3};
    }
    last = report_bytes(windows, {}, last).back();
    EXPECT_NE(Json::parse(last)["verdict"]["kind"], "restarting") << launch;
  }
}

// Two processes have a worker each, and the second dies. The launches after that get only as far as the first.
std::vector<Json> last_reports_of_partial_launches(WindowId gap, bool was_stopped) {
  Script whole(2);
  for (WorkerId id = 0; id < 2; ++id) {
    whole[id].names = {"", "tm-" + std::to_string(id), "vm"};
    for (Nanos now = 0; now < ms(5500); now += ms(50)) whole.run(id, now, "work", 1);
  }
  whole[1].silent_from = ms(5000);
  whole.add(0, ms(5500), Kind::end);
  std::vector<SealedWindow> windows = whole.cut(6);
  if (was_stopped) windows.back().spec.terminated = {1};
  std::string last = report_bytes(windows).back();
  std::vector<Json> all;
  for (const int seconds : {2, 70, 1}) {
    Script partial(2);
    partial[0].names = whole[0].names;
    partial.run(0, 0, "restore");
    partial.add(0, ms(1000) * seconds - ms(500), Kind::end);
    windows = partial.cut(seconds, Json::parse(last)["window"].get<WindowId>() + 1 + gap);
    for (SealedWindow& window : windows) {
      window.spec.generation = all.size() + 2;
      window.spec.handed_over = !all.empty();
    }
    all.push_back(Json::parse(last = report_bytes(windows, {}, last).back()));
  }
  return all;
}

TEST(Kinds, AJobIsDownIfItsLaunchesAfterALossEndBeforeAllTheirWorkersBegin) {
  for (const WindowId gap : {0, 5}) {
    for (const Json& report : last_reports_of_partial_launches(gap, false)) {
      EXPECT_EQ(report["verdict"]["kind"], "restarting") << gap << report["verdict"];
      EXPECT_EQ(report["health"]["state"], "stopped") << gap;
    }
    for (const Json& report : last_reports_of_partial_launches(gap, true))
      EXPECT_NE(report["verdict"]["kind"], "restarting") << gap;
  }
}

TEST(Kinds, TheManagersWordThatAJobIsDownOrCancelledDecidesItsVerdict) {
  Script script = Scatterer().write(2);
  for (WorkerId id = 0; id <= kShards; ++id) script.add(id, ms(2100), Kind::end);
  const auto last_report = [&](Fate fate, const std::string& reason) {
    std::vector<SealedWindow> windows = script.cut(4);
    std::tie(windows.back().spec.fate, windows.back().spec.down_reason) = std::pair(fate, reason);
    return Json::parse(report_bytes(windows).back());
  };
  const Json down = last_report(Fate::down, "It lacks slots.");
  EXPECT_EQ(down["verdict"]["kind"], "restarting");
  EXPECT_EQ(down["verdict"]["text"], "It lacks slots.");
  EXPECT_EQ(down["health"]["state"], "stopped");

  script[2].vitals[ms(2000)].failures = 1;
  EXPECT_EQ(last_report(Fate::none, "")["verdict"]["kind"], "restarting");
  EXPECT_NE(last_report(Fate::over, "")["verdict"]["kind"], "restarting");
}

// As under Flink's default back-off, which grows to a minute.
TEST(Kinds, AJobThatFailsAgainAfterEachLongWaitIsRestarting) {
  std::string last;
  for (int launch = 0; launch < 6; ++launch) {
    Script script = Scatterer().write(2);
    for (WorkerId id = 0; id <= kShards; ++id) script.add(id, ms(2100), Kind::end);
    script[2].vitals[ms(2000)] = {.frame = "Poison at score"};
    script[2].vitals[ms(2000)].failures = 1;
    std::vector<SealedWindow> windows = script.cut(3, kFirstWindow + WindowId{70} * launch);
    for (SealedWindow& window : windows) window.spec.generation = launch + 1;
    const std::vector<std::string> all = report_bytes(windows, {}, last);
    EXPECT_EQ(Json::parse(all.front())["verdict"]["kind"], launch >= 3 ? "restarting" : "none");
    const Json down = Json::parse(last = all.back());
    EXPECT_EQ(down["health"]["state"], "stopped");
    EXPECT_THAT(down["verdict"]["text"], testing::HasSubstr("failed with Poison at score"));
  }
}

TEST(Kinds, WorkersThatAreOpenedForEachTaskAreNotRestarting) {
  Script script(2);
  for (Nanos start = 0; start < ms(9000); start += ms(2300)) {
    for (WorkerId id = 0; id < 2; ++id) {
      const std::size_t life = start == 0 ? id : script.add_incarnation(id);
      script.run(life, start, "work", 1);
      script.add(life, start + ms(2000), Kind::end);
    }
  }
  for (const Json& report : reports(script, 9)) EXPECT_NE(report["verdict"]["kind"], "restarting");
}

TEST(Kinds, AWorkerThatFinishedEarlierDoesNotMakeALossOfEventsAFault) {
  Script script(3);
  for (WorkerId id = 0; id < 3; ++id) {
    for (Nanos now = 0; now < ms(id == 2 ? 2000 : 9000); now += ms(100)) {
      script.run(id, now, "score", 10);
      script.add(id, now + ms(20), Kind::output);
      script.wait(id, now + ms(20));
    }
  }
  script.add(2, ms(2000), Kind::end);
  script[0].silent_from = script[1].silent_from = ms(5000);
  EXPECT_EQ(reports(script, 9).back()["verdict"]["kind"], "unknown");
}

TEST(Kinds, AnEndThatIsToldAgainAfterACutIsNoRestart) {
  Script script(1);
  script[0].names = {"", "python3", "vm"};
  script.run(0, 0, "work");
  script[0].silent_from = ms(3000);
  script.add(script.add_incarnation(0), ms(8500), Kind::end);
  EXPECT_NE(reports(script, 10).back()["verdict"]["kind"], "restarting");
}

TEST(Kinds, AWorkerThatJoinsItsLaunchLateIsNoFurtherRestart) {
  std::string last;
  for (WindowId launch = 0; launch < 3; ++launch) {
    Script script(2);
    script.run(0, 0, "work");
    script.run(1, ms(1500), "work");
    std::vector<SealedWindow> windows = script.cut(4, kFirstWindow + 4 * launch);
    for (SealedWindow& window : windows) window.spec.generation = launch + 1;
    last = report_bytes(windows, {}, last).back();
    EXPECT_NE(Json::parse(last)["verdict"]["kind"], "restarting");
  }
}

TEST(Kinds, AJobThatIsRescaledAgainAndAgainIsNotRestarting) {
  std::string last;
  for (int launch = 0; launch < 5; ++launch) {
    Script script(2 + launch);
    for (int id = 0; id < 2 + launch; ++id) script.run(id, 0, "work");
    std::vector<SealedWindow> windows = script.cut(2, kFirstWindow + WindowId{3} * launch);
    for (SealedWindow& window : windows) window.spec.generation = launch + 1;
    last = report_bytes(windows, {}, last).back();
    EXPECT_NE(Json::parse(last)["verdict"]["kind"], "restarting");
  }
}

TEST(Kinds, AJobThatCameBackFromALossAndThenEndsIsNotDown) {
  Script lost = Scatterer().write(6);
  lost[5].silent_from = ms(4000);
  for (WorkerId id = 0; id <= kShards; ++id)
    std::erase_if(lost[id].lines, [](const Line& l) { return l.time > ms(4000); });
  const std::string last = report_bytes(lost.cut(6)).back();
  ASSERT_EQ(Json::parse(last)["verdict"]["kind"], "silent_worker");
  Script back = Scatterer().write(8);
  for (WorkerId id = 0; id <= kShards; ++id) back.add(id, ms(8500), Kind::end);
  std::vector<SealedWindow> windows = back.cut(9, kFirstWindow + 8);
  for (SealedWindow& window : windows) window.spec.generation = 2;
  EXPECT_EQ(Json::parse(report_bytes(windows, {}, last).back())["verdict"]["kind"], "none");
}

Scatterer half_as_slow_again() {
  return {.task = [](WorkerId id, Nanos) { return Piecework{id == 3 ? ms(6) : ms(4)}; }};
}

TEST(Continuity, AMildStragglerIsNamedAgainAfterARestart) {
  const std::string before = report_bytes(half_as_slow_again().write(6).cut(6)).back();
  ASSERT_EQ(Json::parse(before)["verdict"]["worker"], 3);
  const std::vector<std::string> after = relaunched(half_as_slow_again(), 6, before);
  for (std::size_t window = 2; window < after.size(); ++window)
    EXPECT_EQ(Json::parse(after[window])["verdict"]["worker"], 3) << window;
}

TEST(Continuity, AMildStragglerIsStillNamedAcrossAChangeOfEngine) {
  const std::vector<SealedWindow> windows = half_as_slow_again().write(12).cut(12);
  Json older = Json::parse(report_bytes({windows.begin(), windows.begin() + 6}).back());
  older["engine"] = kEngine - 1;
  older["state"] = {{"lives", older["state"]["lives"]}, {"suspects", "in another engine's form"}};
  std::vector<SealedWindow> rest(windows.begin() + 6, windows.end());
  for (SealedWindow& window : rest) window.spec.earliest = rest.front().spec.window;
  for (const std::string& report : report_bytes(rest, {}, older.dump()))
    EXPECT_EQ(Json::parse(report)["verdict"]["worker"], 3);
}

TEST(Kinds, ASlowStageIsNotForgottenWhenTheEngineChanges) {
  const auto task = [](WorkerId, Nanos now) { return Piecework{now >= ms(6000) ? ms(12) : ms(4)}; };
  const std::vector<SealedWindow> windows = Scatterer{.task = task}.write(16).cut(16);
  Json last = Json::parse(report_bytes({windows.begin(), windows.begin() + 10}).back());
  ASSERT_EQ(last["verdict"]["kind"], "slow_operator");
  last["engine"] = kEngine - 1;
  for (const std::string& bytes : report_bytes({windows.begin() + 10, windows.end()}, {}, last.dump())) {
    const Json later = Json::parse(bytes);
    EXPECT_EQ(later["health"]["state"], "slower");
    EXPECT_EQ(later["verdict"]["op"], last["verdict"]["op"]);
  }
}

}  // namespace
}  // namespace holdup::analysis
