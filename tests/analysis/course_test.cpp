// How a verdict begins, goes on and ends: sudden and slow onsets, phases and backlogs.
#include <gmock/gmock.h>

#include "analysis/scatterer.hpp"

namespace holdup::analysis {
namespace {

using namespace scattering;
using testing::ElementsAre;
using testing::IsEmpty;

Scatterer straggler_between(Nanos from, Nanos until) {
  return {.task = [=](WorkerId id, Nanos now) {
    return Piecework{id == 3 && now >= from && now < until ? ms(12) : ms(4)};
  }};
}

TEST(Onset, AShortSpellAccusesNobody) {
  EXPECT_THAT(all_culprits(straggler_between(ms(6300), ms(6700)).play(10)), IsEmpty());
}

TEST(Onset, AStageThatGetsDearerTooSlowlyForASymptomIsNamed) {
  // It doubles in five minutes.
  const auto task = [](WorkerId, Nanos now) { return Piecework{ms(40) + now / 7500}; };
  const std::vector<Json> all = Scatterer{.task = task}.play(270);
  EXPECT_EQ(all[80]["verdict"]["kind"], "none");
  for (const int window : {230, 269}) {
    EXPECT_EQ(all[window]["verdict"]["kind"], "slow_operator");
    EXPECT_EQ(all[window]["verdict"]["op"], "task");
    EXPECT_EQ(all[window]["verdict"]["standing"], false);
  }
}

TEST(Onset, RunsThatGrowWithTheirRecordsAreNoCreepingFault) {
  const auto task = [](WorkerId, Nanos now) {
    const std::uint64_t records = 1000 + now / ms(300);
    return Piecework{static_cast<Nanos>(records) * 40 * kMicrosecond, records};
  };
  EXPECT_THAT(all_culprits(Scatterer{.task = task}.play(270)), IsEmpty());
}

TEST(Onset, PausesThatWereAlwaysThereAreStanding) {
  const auto task = [](WorkerId id, Nanos now) {
    return Piecework{id == 3 && now % ms(500) < ms(5) ? ms(300) : ms(4)};
  };
  const Json last = Scatterer{.task = task}.play(12).back();
  EXPECT_EQ(last["verdict"]["worker"], 3);
  EXPECT_EQ(last["verdict"]["standing"], true);
}

TEST(Onset, AHostThatHoldsMostOfAStageIsNamedAndNotTheStage) {
  const auto task = [](WorkerId id, Nanos now) { return Piecework{id < 7 && now >= ms(6000) ? ms(12) : ms(4)}; };
  Script script = Scatterer{.task = task}.write(10);
  for (WorkerId id = 0; id <= kShards; ++id) script[id].names = {.host = id < 7 ? "big" : "small"};
  const Json verdict = reports(script, 10).back()["verdict"];
  EXPECT_EQ(verdict["kind"], "slow_worker");
  EXPECT_EQ(verdict["host"], "big");
}

TEST(Recovery, HealthIsFineAsSoonAsTheJobIs) {
  const Json fading = straggler_between(ms(6000), ms(10'000) - ms(20)).play(11).back();
  EXPECT_THAT(fading["verdict"]["text"], testing::StartsWith("This may be over"));
  EXPECT_EQ(fading["health"]["state"], "fine");
}

// Four workers each read an input of their own, at 10 batches in 100 ms, and mark an output for each batch.
Script queues(int windows, const std::function<Nanos(WorkerId, Nanos now)>& cost) {
  constexpr WorkerId kWorkers = 4, kSink = kWorkers;
  Script script(kWorkers + 1);
  std::map<Nanos, WorkerId> done;
  for (WorkerId id = 0; id < kWorkers; ++id) {
    Nanos free = 0;
    for (Nanos due = id * ms(2); free < windows * kSecond; due += ms(10)) {
      if (free < due) script.wait(id, std::exchange(free, due));
      script.run(id, free, "enrich", 100);
      free += cost(id, free) + id;
      done[free] = id;
    }
  }
  for (const auto& [time, id] : done) {
    script.message(id, time, kSink, time + kFlight);
    script.add(kSink, time + kFlight, Kind::output);
    script.wait(kSink, time + kFlight);
  }
  return script;
}

TEST(Recovery, ABacklogThatDrainsIsNeitherSkewNorASlowStage) {
  const auto cost = [](WorkerId id, Nanos now) {
    return id == 2 && now >= ms(8000) && now < ms(18'000) ? ms(25) : ms(6);
  };
  const std::vector<Json> all = reports(queues(32, cost), 32);
  EXPECT_THAT(all_culprits(all), ElementsAre("slow_worker 2", "unexplained "));
  EXPECT_THAT(all[23]["verdict"]["text"], testing::HasSubstr("Worker 2 is working off a backlog"));
  EXPECT_EQ(all[23]["verdict"]["incident"], all[12]["verdict"]["incident"]);
  EXPECT_EQ(all[31]["verdict"]["kind"], "none");
}

Json verdict_on_a_hot_key_after_a_fault_from(Nanos onset) {
  const auto task = [onset](WorkerId id, Nanos now) {
    if (id == 3 && now >= ms(30'000)) return scattering::Piecework{ms(12), 300};
    return scattering::Piecework{id == 3 && now >= onset && now < ms(20'000) ? ms(40) : ms(4)};
  };
  return scattering::Scatterer{.task = task}.play(35).back()["verdict"];
}

TEST(Recovery, WorkThatWasMissedLongAgoDoesNotHideAHotKey) {
  const Json verdict = verdict_on_a_hot_key_after_a_fault_from(ms(6000));
  EXPECT_EQ(verdict["kind"], "skew") << verdict;
}

TEST(Recovery, ASecondLessOfMissedWorkDoesNotHideAHotKey) {
  const Json verdict = verdict_on_a_hot_key_after_a_fault_from(ms(7000));
  EXPECT_EQ(verdict["kind"], "skew") << verdict;
}

struct Stint {
  const char* op;
  Nanos until, step;
  std::optional<WorkerId> alone;
};

// Four ranks meet at a collective after each step, and mark no outputs.
Script phased(const std::vector<Stint>& stints, const std::function<int(WorkerId, Nanos now)>& slowdown) {
  Script script(4);
  Nanos now = 0;
  std::uint64_t seq = 0;
  for (const Stint& stint : stints) {
    for (; now < stint.until; ++seq) {
      Nanos last = now;
      for (WorkerId id = 0; id < 4; ++id) {
        const Nanos end = now + (stint.alone.value_or(id) == id ? stint.step * slowdown(id, now) : 0) + id + 1;
        script.run(id, now, stint.op);
        script.add(id, end, Kind::wait_group, 0, seq);
        last = std::max(last, end);
      }
      now = last + kFlight;
    }
  }
  return script;
}

TEST(Phases, OtherWorkIsNoFault) {
  const std::vector<Stint> stints{{"scatter", ms(7000), ms(2)},
                                  {"transpose", ms(12'000), ms(300)},
                                  {"multiply", ms(14'000), ms(3000), 2},
                                  {"solve", ms(24'000), ms(80)}};
  EXPECT_THAT(all_culprits(reports(phased(stints, [](WorkerId, Nanos) { return 1; }), 24)), IsEmpty());
}

TEST(Phases, AStragglerIsNamedThroughThem) {
  const std::vector<Stint> stints{
      {"scatter", ms(7000), ms(5)}, {"transpose", ms(17'000), ms(30)}, {"solve", ms(24'000), ms(10)}};
  const auto slowdown = [](WorkerId id, Nanos now) { return id == 1 && now >= ms(10'000) ? 3 : 1; };
  const std::vector<Json> all = reports(phased(stints, slowdown), 24);
  for (int window = 14; window < 24; ++window) {
    EXPECT_EQ(all[window]["verdict"]["worker"], 1) << window;
    EXPECT_EQ(all[window]["verdict"]["standing"], false);
  }
}

TEST(Phases, ARunThatOutlastsEveryPhaseIsOverdue) {
  const std::vector<Stint> stints{
      {"scatter", ms(5000), ms(5)}, {"transpose", ms(9000), ms(30)}, {"save", ms(20'000), ms(20'000), 0}};
  const std::vector<Json> all = reports(phased(stints, [](WorkerId, Nanos) { return 1; }), 20);
  EXPECT_EQ(all[11]["verdict"]["kind"], "none");
  EXPECT_EQ(all[16]["verdict"]["op"], "save");
}

// After two short phases all ranks compute for 40 s with no call, and then one does alone. Rank 1 has rivals for its
// core from `crowded_from`.
std::vector<Json> with_long_runs(Nanos crowded_from) {
  const std::vector<Stint> stints{{"scatter", ms(8000), ms(5)},
                                  {"transpose", ms(12'000), ms(30)},
                                  {"multiply", ms(52'000), ms(40'000)},
                                  {"check", ms(70'000), ms(20'000), 3}};
  Script script = phased(stints, [](WorkerId, Nanos) { return 1; });
  for (WorkerId id = 0; id < 4; ++id) {
    for (Nanos now = 0; now < ms(70'000); now += kSliceLength) {
      const Nanos queued = id == 1 && now >= crowded_from ? ms(75) : 0;
      script[id].vitals[now] = {.cpu_ns = kSliceLength - queued, .run_queue_ns = queued};
    }
  }
  return reports(script, 70);
}

TEST(Phases, ALongRunOnACoreMayBeOne) {
  const std::vector<Json> all = with_long_runs(ms(70'000));
  for (const Json& report : all) EXPECT_THAT(report["verdict"]["kind"], testing::AnyOf("none", "unknown"));
  EXPECT_EQ(all[40]["verdict"]["kind"], "unknown");
}

TEST(Phases, ARankThatLosesItsCoreIsNamedBeforeItsLongRunEnds) {
  const std::vector<Json> all = with_long_runs(ms(30'000));
  for (const Json& report : std::span(all).subspan(34, 18)) {
    EXPECT_EQ(report["verdict"].value("worker", -1), 1) << report["verdict"];
    EXPECT_EQ(report["verdict"].value("cause", ""), "cpu_contention");
  }
}

TEST(Phases, ARankThatSharesItsCoreAndIsNeverLastIsNotAccused) {
  const std::vector<Stint> stints{{"scatter", ms(8000), ms(20)}, {"solve", ms(30'000), ms(20)}};
  Script script = phased(stints, [](WorkerId id, Nanos) { return id == 3 ? 4 : 5; });
  for (WorkerId id = 0; id < 4; ++id) {
    const Nanos queued = id == 3 ? ms(50) : 0;
    for (Nanos now = 0; now < ms(30'000); now += kSliceLength)
      script[id].vitals[now] = {.cpu_ns = kSliceLength - queued, .run_queue_ns = queued};
  }
  EXPECT_THAT(all_culprits(reports(script, 29)), IsEmpty());
}

TEST(Phases, AHangInAnOperatorThatThePhaseKnowsIsNamed) {
  const std::vector<Stint> stints{{"load", ms(30'000), ms(100)}, {"solve", ms(50'000), ms(100)}};
  const auto slowdown = [](WorkerId, Nanos now) { return now >= ms(38'000) ? 10'000 : 1; };
  EXPECT_EQ(reports(phased(stints, slowdown), 42).back()["verdict"]["op"], "solve");
}

TEST(Phases, AStageThatIsFarSlowerThanInItsLastTurnIsNamed) {
  std::vector<Stint> stints;
  for (int turn = 1; turn <= 8; ++turn)
    stints.push_back({turn % 2 == 0 ? "solve" : "load", turn * ms(10'000), ms(100)});
  const auto slowdown = [](WorkerId, Nanos now) { return now >= ms(40'000) ? 4 : 1; };
  const std::vector<Json> all = reports(phased(stints, slowdown), 78);
  EXPECT_EQ(all[47]["verdict"]["op"], "load");
  EXPECT_EQ(all[57]["verdict"]["op"], "solve");
  EXPECT_EQ(all[57]["verdict"]["kind"], "slow_operator");
  EXPECT_EQ(all[77]["verdict"]["kind"], "slow_operator");
}

TEST(Phases, TurnsThatWereNeverAlikeAreNoMeasure) {
  std::vector<Stint> stints;
  for (int turn = 1; turn <= 6; ++turn)
    stints.push_back({turn % 2 == 0 ? "solve" : "load", turn * ms(6000), ms(5) << turn});
  EXPECT_THAT(all_culprits(reports(phased(stints, [](WorkerId, Nanos) { return 1; }), 36)), IsEmpty());
}

}  // namespace
}  // namespace holdup::analysis
