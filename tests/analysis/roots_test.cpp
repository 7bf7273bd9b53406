// A root needs a job that is harmed, and something that waits for it. Missing events are no root.
#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace {

using testing::IsSubsetOf;

Nanos thrice_in_worker_2(WorkerId id, Nanos now) { return id == 2 && now >= ms(20'000) ? ms(30) : ms(10); }

TEST(Roots, ARareAlertAndASourceOfRulesStarveNothing) {
  const Stream stream{.further = 2, .cost = thrice_in_worker_2};
  const WorkerId rules = stream.sink() + 1, alerts = rules + 1;
  Script script = stream.write(30);
  script.run(rules, ms(55), "read_rules", 1);
  script.message(rules, ms(56), stream.sink(), ms(57));
  script.wait(rules, ms(56));
  script.wait(stream.sink(), ms(58));
  script.message(1, ms(3045), alerts, ms(3046));
  script.add(alerts, ms(3047), Kind::output);
  script.wait(alerts, ms(3047));
  const std::vector<Json> all = reports(script, 30);
  EXPECT_THAT(answers(all, 0, 20), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 23), ElementsAre("slower slow_worker 2"));
}

TEST(Roots, OneMessageAmongCollectivesMakesNoWorkBackgroundWork) {
  Ranks ranks{[](WorkerId id, Nanos now) {
                return std::vector<Piece>{{"solve", thrice_in_worker_2(id, now)}};
              },
              4, false};
  Script script = ranks.write(30);
  const Nanos step = ms(10) + kHop + 3;
  script.message(1, 305 * step + ms(1), 0, 305 * step + ms(9));
  const std::vector<Json> all = reports(script, 30);
  EXPECT_THAT(answers(all, 0, 20), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 23), ElementsAre("slower slow_worker 2"));
}

TEST(Roots, CollectivesAreSignsOfLifeOnceMessagesHaveCeased) {
  Ranks ranks = computing([](WorkerId id, Nanos) { return id == 0 ? ms(10) : ms(9); });
  ranks.outputs = false;
  Script script = ranks.write(20);
  for (Nanos step = 0; step < 400; step += 20) {
    const Nanos time = step * (ms(10) + kHop) + ms(1);
    script.message(0, time, 1, time + ms(1));
  }
  EXPECT_THAT(answers(reports(script, 20), 0), ElementsAre("fine none"));
}

TEST(Roots, AJobThatWasBusyOnlyWhileItStartedHasNotLostItsInput) {
  const Stream stream{.cost = [](WorkerId, Nanos now) { return now < ms(3000) ? ms(40) : kHop; }};
  EXPECT_THAT(answers(stream.play(20), 0), ElementsAre("fine none"));
}

// Four consumers each poll a partition of their own. From the tenth second on, worker 1 gets nothing.
std::vector<Json> with_an_idle_consumer(std::int64_t growth) {
  Script script(4);
  for (WorkerId id = 0; id < 4; ++id) {
    for (Nanos now = 0; now < ms(25'000); now += ms(50)) {
      const bool idle = id == 1 && now >= ms(10'000);
      script[id].vitals[now] = {.backlog = idle ? growth * (now - ms(10'000)) / kSecond : 0};
      script.run(id, now, idle ? "poll" : "consume", idle ? 0 : 100);
      if (!idle) script.add(id, now + ms(10), Kind::output);
      script.wait(id, now + (idle ? kHop : ms(10)));
    }
  }
  return reports(script, 25);
}

TEST(Roots, AConsumerThatHasReadAllItsInputIsOnlyIdle) {
  EXPECT_THAT(answers(with_an_idle_consumer(0), 0), ElementsAre("fine none"));
}

TEST(Roots, AConsumerThatReadsNothingWhileItsBacklogGrowsIsNamed) {
  const std::vector<Json> all = with_an_idle_consumer(2000);
  EXPECT_THAT(answers(all, 16), ElementsAre("slower starved 1"));
  EXPECT_THAT(all.back()["verdict"]["text"], HasSubstr("its backlog grows by"));
}

TEST(Roots, WorkersThatAreReplacedOneByOneAreNoRestarts) {
  Script script = Stream{.cost = thrice_in_worker_2}.write(30);
  // A worker has nothing to do 40 ms after its batch.
  for (WorkerId id = 1; id <= 4; ++id) {
    std::size_t life = id;
    for (Nanos end = ms(2400) * id + ms(20) * (id - 1) + ms(40); end < ms(30'000); end += ms(12'000)) {
      const std::size_t next = script.add_incarnation(id);
      for (const Line& line : script[life].lines) {
        if (line.time > end) script[next].lines.push_back(line);
      }
      std::erase_if(script[life].lines, [&](const Line& line) { return line.time > end; });
      script.add(life, end, Kind::end);
      script.wait(next, end + ms(10));
      life = next;
    }
  }
  const std::vector<Json> all = reports(script, 30);
  EXPECT_THAT(answers(all, 0, 20), ElementsAre("fine none"));
  EXPECT_THAT(answers(all, 23), ElementsAre("slower slow_worker 2"));
}

// The ranks' last step never ends. `change` gets rank 6's last entry.
Json verdict_on_a_last_step(const std::function<void(Line&)>& change) {
  Script script = computing([](WorkerId, Nanos) { return ms(40); }).write(8);
  for (WorkerId id = 0; id < 8; ++id) {
    std::vector<Line>& lines = script[id].lines;
    const auto last = std::ranges::find_if(
        lines, [](const Line& line) { return line.kind == Kind::wait_group && line.value == 150; });
    lines.erase(last + 1, lines.end());
  }
  change(script[6].lines.back());
  return reports(script, 12).back()["verdict"];
}

TEST(Roots, AMemberThatIsInAnotherCollectiveIsNamed) {
  const Json verdict = verdict_on_a_last_step([](Line& entry) { entry.peer = 2; });
  EXPECT_EQ(verdict["kind"], "stalled");
  EXPECT_EQ(verdict["worker"], 6);
  EXPECT_EQ(verdict["group"], 1);
}

TEST(Roots, ACollectiveThatAllEnteredAndThatNeverEndsNamesNoMember) {
  const Json verdict = verdict_on_a_last_step([](Line&) {});
  EXPECT_EQ(verdict["kind"], "stalled");
  EXPECT_FALSE(verdict.contains("worker")) << verdict;
  EXPECT_EQ(verdict["group"], 1);
}

TEST(Roots, AWorkerThatEndedWhileAnotherWaitsOnItIsNamed) {
  Script script(2);
  for (Nanos now = 0; now < ms(5000); now += ms(10)) {
    for (WorkerId id = 0; id < 2; ++id) {
      script.run(id, now, "step");
      script.message(id, now + ms(9), 1 - id, now + ms(10) - 1);
      script.add(id, now + ms(9), Kind::wait_on, 1 - id);
    }
  }
  script.add(0, ms(5000), Kind::wait_on, 1);
  script.add(1, ms(5000), Kind::end);
  EXPECT_THAT(answers(reports(script, 10), 7), ElementsAre("stopped stalled 1"));
}

TEST(Roots, AWorkerThatRetriesABackendHasLostNoMessage) {
  const Stream stream;
  Script script = stream.write(20);
  std::erase_if(script[stream.sink()].lines, [](const Line& line) { return line.time >= ms(8000); });
  for (Nanos now = ms(8005); now < ms(20'000); now += ms(1700)) {
    script.run(stream.sink(), now, "store");
    script[stream.sink()].lines.push_back({now + kHop, Kind::wait, script.op("store"), script.op("backend")});
    script.run(stream.sink(), now + ms(2), "store");
    script.wait(stream.sink(), now + ms(3));
  }
  const std::vector<Json> all = reports(script, 20);
  EXPECT_THAT(answers(all, 12), ElementsAre("stopped slow_dependency 5"));
  EXPECT_EQ(all.back()["verdict"]["dependency"], "backend");
}

TEST(Roots, AWorkerThatHangsInItsFirstRunIsNamed) {
  const Stream stream{.cost = [](WorkerId id, Nanos) { return id == 3 ? kForGood : ms(10); }};
  EXPECT_THAT(answers(stream.play(15), 9), ElementsAre("slower slow_worker 3"));
}

TEST(Roots, AJobWhoseRecordsGoOnHasNotStoppedThoughAStragglerHoldsItsWatermarks) {
  const Stream stream{.cost = [](WorkerId id, Nanos now) { return id == 2 && now >= ms(10'000) ? ms(160) : ms(10); }};
  Script script = stream.write(25);
  std::erase_if(script[stream.sink()].lines,
                [](const Line& line) { return line.kind == Kind::output && line.time > ms(13'000); });
  const std::vector<Json> all = reports(script, 25);
  EXPECT_THAT(answers(all, 13), ElementsAre("slower slow_worker 2"));
  EXPECT_GT(all.back()["health"]["throughput"], 0.7);
}

TEST(Roots, AgesGoOnPastTenMinutes) {
  const Json last = computing([](WorkerId id, Nanos now) { return id == 3 && now > ms(10'000) ? kForGood : ms(40); })
                        .play(1210)
                        .back();
  EXPECT_NEAR(last["health"]["since_output_ms"].get<double>(), 1'200'000, 200);
}

TEST(LostEvents, AHealthyJobHasNoFindingWhicheverWorkerLacksThem) {
  for (const bool silent : {false, true}) {
    for (WorkerId id = 0; id < 3; ++id) {
      Script script = Stream{.scorers = 1}.write(25);
      if (silent) {
        script[id].silent_from = ms(10'000);
      } else {
        drop_events(script, id, ms(10'000), kForGood);
      }
      EXPECT_THAT(answers(reports(script, 25), 0), IsSubsetOf({"fine none", "unknown unknown"})) << id << " " << silent;
    }
  }
}

TEST(LostEvents, WithoutItsOnlySinkAJobIsNotKnownToBeFine) {
  const Stream stream;
  Script script = stream.write(15);
  script[stream.sink()].silent_from = ms(10'000);
  EXPECT_THAT(answers(reports(script, 15), 11), ElementsAre("unknown unknown"));
}

TEST(LostEvents, AnOutageIsNoUsualGap) {
  Script script = Stream{.outputs = false, .lost_from = ms(45'000)}.write(55);
  for (WorkerId id = 0; id < 6; ++id) drop_events(script, id, ms(10'000), ms(40'000));
  EXPECT_THAT(answers(reports(script, 55), 48), ElementsAre("stopped stalled"));
}

TEST(LostEvents, AStragglerThatDropsSomeIsStillNamed) {
  Script script =
      computing([](WorkerId id, Nanos now) { return id == 3 && now >= ms(10'000) ? ms(120) : ms(40); }).write(25);
  for (Nanos second = ms(10'000); second < ms(25'000); second += kSecond)
    drop_events(script, 3, second + ms(850), second + kSecond);
  EXPECT_THAT(answers(reports(script, 25), 14), ElementsAre("slower slow_worker 3"));
}

TEST(LostEvents, NoAllClearIsGivenWithoutSomeWorkers) {
  Script script = computing([](WorkerId, Nanos) { return ms(40); }).write(12);
  for (WorkerId id = 4; id < 8; ++id) script[id].silent_from = id == 7 ? ms(5000) : ms(8000);
  const std::vector<Json> all = reports(script, 12);
  EXPECT_THAT(all[6]["verdict"]["text"], testing::StartsWith("No fault shows in the events that arrived"));
  EXPECT_THAT(answers(all, 8), ElementsAre("unknown unknown"));
}

TEST(Roots, AlertsThatComeAtRandomAreNeverDue) {
  const Stream stream{.further = 2};
  const WorkerId rules = stream.sink() + 1, alerts = rules + 1;
  Script script = stream.write(60);
  for (const Nanos time : {ms(2045), ms(4545), ms(9045), ms(12'045)}) {
    script.run(rules, time, "read_rules", 1);
    script.message(rules, time + kHop, alerts, time + ms(1));
    script.wait(rules, time + kHop);
    script.message(1, time, alerts, time + ms(1));
    script.add(alerts, time + ms(2), Kind::output);
    script.wait(alerts, time + ms(2));
  }
  EXPECT_THAT(answers(reports(script, 60), 0), ElementsAre("fine none"));
}

TEST(Roots, AJobWithoutOutputsHasNotStoppedBecauseMostWorkersSleep) {
  const Stream stream{.further = 8, .outputs = false};
  Script script = stream.write(20);
  for (WorkerId id = stream.sink() + 1; id <= stream.sink() + stream.further; ++id) {
    script.message(1, ms(5), id, ms(6));
    script.wait(id, ms(7));
  }
  EXPECT_THAT(answers(reports(script, 20), 0), ElementsAre("fine none"));
}

// The source runs out of credit at once, and its timers cut the wait into short ones.
TEST(Roots, AJobThatHangsFromItsStartIsNotFine) {
  Script script(5);
  for (WorkerId id = 1; id <= 3; ++id) {
    script.message(0, ms(1), id, ms(2));
    script.run(id, ms(2), "score", 100);
  }
  script.wait(4, 0);
  for (Nanos now = 0; now < ms(20'000); now += ms(200)) {
    script.run(0, now, "read");
    script.add(0, now + ms(2), Kind::wait_on, 1);
  }
  EXPECT_THAT(answers(reports(script, 20), 10), testing::Each(testing::Not(testing::StartsWith("fine"))));
}

TEST(Roots, AStageThatHoldsTheWatermarksBackHasNotStoppedTheRecords) {
  const Stream stream{.cost = [](WorkerId, Nanos now) { return now >= ms(10'000) ? ms(160) : ms(10); }};
  Script script = stream.write(25);
  std::erase_if(script[stream.sink()].lines,
                [](const Line& line) { return line.kind == Kind::output && line.time > ms(13'000); });
  EXPECT_THAT(answers(reports(script, 25), 13), ElementsAre("slower slow_operator score"));
}

// Each worker computes, sends to the next, and polls in the background until it has heard from the one before.
TEST(Roots, ADeadLinkStopsWorkersThatNeverWait) {
  Script script(4);
  for (WorkerId id = 0; id < 4; ++id) {
    const Nanos last = ms(6000) + (id + 2) % 4 * ms(20);
    for (Nanos now = 0; now <= last; now += ms(20)) {
      script.run(id, now, "work", 100);
      script.message(id, now + ms(15), (id + 1) % 4, id == 1 && now >= ms(6000) ? -1 : now + ms(20) - 1);
      for (Nanos poll = now + ms(15); poll < (now == last ? ms(14'000) : now + ms(20)); poll += ms(1))
        script.run(id, poll, "compact");
    }
  }
  const Json report = reports(script, 14).back();
  EXPECT_EQ(report["health"]["state"], "stopped") << report["verdict"];
  EXPECT_EQ(report["verdict"].value("from", -1), 1);
}

TEST(Roots, WorkersOnTwoHostsThatFallSilentAsTheJobStopsAreBothNamed) {
  Script script =
      computing([](WorkerId id, Nanos now) { return id % 4 == 1 && now >= ms(6000) ? kForGood : ms(40); }).write(12);
  for (WorkerId id = 0; id < 8; ++id) script[id].names.host = id < 4 ? "a" : "b";
  script[1].silent_from = script[5].silent_from = ms(6100);
  const Json verdict = reports(script, 12).back()["verdict"];
  EXPECT_EQ(verdict["kind"], "silent_worker");
  EXPECT_EQ(verdict["worker"].get<int>() + verdict["others"][0]["worker"].get<int>(), 6);
}

TEST(Roots, ADriverThatNeverWaitedForInputIsNotStarvedBehindItsHeartbeats) {
  Script script(3);
  for (Nanos now = 0; now < ms(14'000); now += now < ms(8000) ? ms(50) : ms(300)) {
    const bool works = now < ms(8000);
    script.run(0, now, works ? "plan" : "heartbeat");
    for (WorkerId id = 1; id < 3; ++id) {
      const Nanos done = now + (works ? ms(50) - kHop : 3 * kHop) - id;
      script.message(0, now + kHop, id, now + 2 * kHop);
      script.run(id, now + 2 * kHop, works ? "task" : "heartbeat");
      script.message(id, done, 0, done + kHop - 3);
      script.wait(id, done);
    }
    script.wait(0, now + kHop);
    script.add(0, works ? now + ms(50) - 2 : now + 4 * kHop, works ? Kind::output : Kind::wait);
  }
  EXPECT_THAT(answers(reports(script, 14), 10), ElementsAre("stopped unexplained"));
}

}  // namespace
}  // namespace holdup::analysis
