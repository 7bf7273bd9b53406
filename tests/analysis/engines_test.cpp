// The shapes that real jobs of PyTorch, Spark and Dask turned out to have.
#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace {

// Three ranks compute for 50 ms. Once all have entered, their collective takes 5 ms, and from 8 s to 20 s takes 150.
Script with_slow_collectives() {
  Script script(3);
  std::uint64_t seq = 0;
  for (Nanos now = 0; now < ms(24'000); ++seq) {
    for (WorkerId id = 0; id < 3; ++id) {
      script.run(id, now, "backward", 16);
      script.add(id, now + ms(50) + id, Kind::wait_group, 1, seq);
    }
    script.add(0, now + 1, Kind::output);
    now += now >= ms(8000) && now < ms(20'000) ? ms(200) : ms(55);
  }
  return script;
}

TEST(Engines, CollectivesThatEndLateAreASlowNetwork) {
  const std::vector<Json> all = reports(with_slow_collectives(), 24);
  EXPECT_THAT(answers(all, 10, 20), ElementsAre("slower slow_network"));
  EXPECT_EQ(all[19]["verdict"]["confirmed"], false);
  EXPECT_THAT(all[19]["verdict"]["text"], HasSubstr("after all have entered"));
  EXPECT_THAT(answers(all, 22), ElementsAre("fine none"));
}

TEST(Engines, ARankThatLacksACoreInCollectivesIsNoSlowNetwork) {
  Script script = with_slow_collectives();
  for (Nanos now = ms(8000); now < ms(20'000); now += kSliceLength)
    script[1].vitals[now] = {.cpu_ns = ms(30), .run_queue_ns = ms(65)};
  EXPECT_THAT(answers(reports(script, 20), 0), Not(Contains(HasSubstr("slow_network"))));
}

TEST(Engines, ARankThatMadeAnotherCallInTheSameGroupIsNamed) {
  Script script = Ranks{[](WorkerId, Nanos) { return std::vector<Piece>{{"backward", ms(50)}}; }, 4}.write(6);
  for (WorkerId id = 0; id < 4; ++id)
    script[id].lines.push_back({ms(6100), Kind::wait_group, script.op(id == 2 ? "barrier" : "all_reduce"), 1, 1000});
  const Json verdict = reports(script, 10).back()["verdict"];
  EXPECT_EQ(verdict["kind"], "stalled");
  EXPECT_THAT(verdict["text"], HasSubstr("worker 2 has not entered: it is in barrier"));
}

TEST(Engines, ARankThatIsLastFromItsFirstSecondsIsAStandingLead) {
  const auto cost = [](WorkerId id, Nanos now) { return id == 4 ? ms(88) : now < ms(2000) ? ms(85) : ms(68); };
  EXPECT_THAT(answers(computing(cost).play(12), 6), ElementsAre("fine slow_worker 4 standing"));
}

// Rank 3 is stopped for two thirds of the time from 10 s to 18 s, and is a third slower after that.
TEST(Engines, StopsThatHaveCeasedAreNotTheCauseOfALittleSlowness) {
  const auto cost = [](WorkerId id, Nanos now) {
    return id != 3 || now < ms(10'000) ? ms(30) : now < ms(18'000) ? ms(100) : ms(40);
  };
  Script script = computing(cost).write(22);
  for (Nanos now = ms(10'000); now < ms(18'000); now += kSliceLength) script[3].vitals[now] = {.stopped_ns = ms(70)};
  const std::vector<Json> all = reports(script, 22);
  EXPECT_EQ(all[17]["verdict"]["cause"], "paused");
  EXPECT_NE(all[20]["verdict"].value("cause", ""), "paused");
}

// A driver plans alone for 6 s. In each round it then gives a partition to each of three executors, which have one slot
// and one worker that does nothing. A task takes 10 ms for each record, after it has fetched them.
struct SparkRounds {
  std::function<int(WorkerId slot, Nanos now)> records = [](WorkerId, Nanos) { return 30; };
  Cost start_up = [](WorkerId, Nanos) { return 0; };
  Cost fetch = [](WorkerId, Nanos) { return ms(1); };
  static constexpr const char* kStage = "stage sum at a.py:4";

  std::vector<Json> play(int windows) const { return reports(write(windows), windows); }

  Script write(int windows) const {
    Script script(7);
    for (Nanos now = 0, length = ms(400); now < ms(6000); now += std::exchange(length, 2 * length))
      script.run(0, now, "driver: program");
    for (WorkerId id = 1; id < 7; ++id) {
      script[id].names = {.process = "executor-" + std::to_string((id - 1) % 3),
                          .host = "h" + std::to_string((id - 1) % 3)};
      script.wait(id, 0);
    }
    for (Nanos now = ms(6000), round = 0; now < windows * kSecond; ++round) {
      script.run(0, now, "driver: scheduling");
      std::map<Nanos, WorkerId> ends;
      for (WorkerId slot = 1; slot <= 3; ++slot) ends[run_task(script, slot, now + kHop, round)] = slot;
      now += kHop;
      for (const auto& [end, slot] : ends) {
        script.wait(0, now + 1);
        script.message(slot, end, 0, now = end + kHop);
        script.wait(slot, end);
      }
      script.add(0, ++now, Kind::output);
    }
    return script;
  }

  Nanos run_task(Script& script, WorkerId slot, Nanos sent, std::int64_t round) const {
    script.message(0, sent, slot, sent + kHop);
    script[slot].lines.push_back(
        {sent + kHop, Kind::wait, script.op(kStage), script.op("shuffle fetch from executor-2")});
    const Nanos begun = sent + fetch(slot, sent);
    script.run(slot, begun, kStage, records(slot, sent));
    script.task(slot, begun, slot, round);
    return begun + start_up(slot, sent) + records(slot, sent) * ms(10) + slot * kMicrosecond;
  }
};

TEST(Engines, ADriverThatPlansAndThenKeepsAllSlotsBusyIsNoFinding) {
  EXPECT_THAT(answers(SparkRounds().play(20), 0), ElementsAre("fine none"));
}

TEST(Engines, ALargeTaskIsNamedWhileItRunsInTheEnginesWords) {
  const std::vector<Json> all =
      SparkRounds{.records = [](WorkerId slot, Nanos) { return slot == 2 ? 500 : 40; }}.play(20);
  EXPECT_THAT(answers(all, 8), testing::Each(HasSubstr("skew 2")));
  EXPECT_THAT(all[8]["verdict"]["text"], HasSubstr("of stage sum at a.py:4 takes"));
  EXPECT_THAT(SparkRounds{.start_up = [](WorkerId, Nanos now) { return now < ms(15'000) ? 0 : ms(300); }}
                  .play(22)
                  .back()["verdict"]["text"],
              testing::StartsWith("Stage sum at a.py:4 is the limit"));
}

TEST(Engines, SlowFetchesFromOneOfTheJobsProcessesAreItsNetwork) {
  const Json verdict = SparkRounds{.fetch = [](WorkerId, Nanos now) { return now < ms(15'000) ? ms(1) : ms(300); }}
                           .play(22)
                           .back()["verdict"];
  EXPECT_EQ(verdict["kind"], "slow_network");
  EXPECT_EQ(verdict.value("process", ""), "executor-2");
  EXPECT_THAT(verdict["advice"], HasSubstr("network of executor-2 on h2"));
}

// The executor freezes with no task of its own, so the other two wait only for its shuffle files.
TEST(Engines, FetchesFromAFrozenProcessAreItsSilence) {
  constexpr Nanos kFrozen = ms(30'500);
  Script script = SparkRounds{
      .records = [](WorkerId slot, Nanos) { return slot == 3 ? 1 : 300; },
      .fetch =
          [&](WorkerId slot, Nanos now) {
            return slot != 3 && now >= kFrozen - ms(600) ? ms(60'000) : ms(1);
          }}.write(40);
  for (const WorkerId id : {3, 6}) script[id].silent_from = kFrozen;
  EXPECT_THAT(answers(reports(script, 40), 33), testing::Each(HasSubstr("silent_worker")));
}

}  // namespace
}  // namespace holdup::analysis
