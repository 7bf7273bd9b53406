// Why a culprit is slow, by its vital signs, and whether a restart helps.
#include <gmock/gmock.h>

#include "analysis/open_bugs.hpp"
#include "analysis/scatterer.hpp"

namespace holdup::analysis {
namespace {

using namespace scattering;
using segment::Vitals;

// In each slice the straggler works for 95 ms, of which 63 are too many.
TEST(Causes, TheVitalSignThatAccountsForTheLostTimeDecides) {
  struct Row {
    Vitals signs;
    const char* cause;
    bool restart_helps;
  };
  const std::vector<Row> rows{
      {{.cpu_ns = ms(32), .run_queue_ns = ms(63)}, "cpu_contention", true},
      {{.cpu_ns = ms(32), .run_queue_ns = ms(63), .throttled_ns = ms(63)}, "cpu_quota", false},
      {{.cpu_ns = ms(32), .run_queue_ns = ms(63), .throttled_ns = ms(63), .runtime_pause_ns = ms(25)},
       "cpu_quota",
       false},
      {{.cpu_ns = ms(32), .run_queue_ns = 0, .runtime_pause_ns = ms(63)}, "garbage_collection", true},
      {{.cpu_ns = ms(32), .run_queue_ns = 0, .stopped_ns = ms(63)}, "paused", true},
      {{.cpu_ns = ms(32), .run_queue_ns = 0, .major_faults = 300}, "memory", false},
      {{.cpu_ns = ms(32), .run_queue_ns = 0}, "blocked", false},
      {{.cpu_ns = ms(95), .run_queue_ns = 0}, "slow_core", false},
      {{}, "unknown", true}};
  for (const Row& row : rows) {
    Script script = slow_from_the_sixth_window().write(10);
    for (Nanos time = ms(6000); time < ms(10'000); time += kSliceLength) script[3].vitals[time] = row.signs;
    const Json verdict = reports(script, 10).back()["verdict"];
    EXPECT_EQ(verdict["worker"], 3) << row.cause;
    EXPECT_EQ(verdict["cause"], row.cause);
    EXPECT_EQ(verdict["restart_helps"], row.restart_helps) << row.cause;
  }
}

// The last verdict, when `workers` show these signs in every slice and the rest show none that matter.
Json verdict_with(const Scatterer& job, const std::set<WorkerId>& workers, const Vitals& signs) {
  Script script = job.write(11);
  for (WorkerId id = 0; id < kShards; ++id) {
    for (Nanos time = 0; time < ms(10'000); time += kSliceLength)
      script[id].vitals[time] = workers.contains(id) ? signs : Vitals{.cpu_ns = ms(32), .run_queue_ns = 0};
  }
  return reports(script, 10).back()["verdict"];
}

TEST(Causes, ALittleWaitForACoreDoesNotExplainAWorkerThatWasAlwaysSlow) {
  const Json verdict =
      verdict_with(with_straggler([](Nanos) { return true; }), {3}, {.cpu_ns = ms(94), .run_queue_ns = ms(1)});
  EXPECT_EQ(verdict["cause"], "slow_core");
  EXPECT_EQ(verdict["restart_helps"], false);
}

TEST(Causes, AQuotaIsTheCauseThoughMostOfTheStageSharesIt) {
  Script script = slow_from_the_sixth_window().write(10);
  for (WorkerId id = 0; id < 6; ++id) {
    script[id].names.process = "large";
    for (Nanos time = ms(6000); time < ms(10'000); time += kSliceLength)
      script[id].vitals[time] = {.cpu_ns = ms(32), .run_queue_ns = id == 3 ? ms(63) : 0, .throttled_ns = ms(63)};
  }
  EXPECT_EQ(reports(script, 10).back()["verdict"]["cause"], "cpu_quota");
}

TEST(Causes, ThreeTimesTheCpuTimeWithNoRecordsIsMoreWork) {
  const auto task = [](WorkerId id, Nanos now) { return Piecework{id == 3 && now >= ms(6000) ? ms(12) : ms(4), 0}; };
  const Json verdict = verdict_with({.task = task}, {3}, {.cpu_ns = ms(95), .run_queue_ns = 0});
  EXPECT_EQ(verdict["worker"], 3);
  EXPECT_EQ(verdict["cause"], "more_work");
}

TEST(Causes, ARunThatNeverEndsIsStuckThoughItSharesItsCore) {
  const auto task = [](WorkerId id, Nanos now) { return Piecework{id == 3 && now >= ms(6000) ? ms(4500) : ms(4)}; };
  const Json verdict = verdict_with({.task = task}, {3}, {.cpu_ns = ms(60), .run_queue_ns = ms(40)});
  EXPECT_EQ(verdict["cause"], "stuck");
  EXPECT_EQ(verdict["restart_helps"], false);
}

TEST(Causes, TimeThatTheHypervisorTakesIsASlowCore) {
  const Vitals stolen{.cpu_ns = ms(32), .run_queue_ns = ms(40), .stopped_ns = ms(30), .steal_ns = ms(60)};
  EXPECT_EQ(verdict_with(slow_from_the_sixth_window(), {3}, stolen)["cause"], "slow_core");
}

TEST(Causes, TheHypervisorTakesNothingFromAThreadThatIsAsleep) {
  const Vitals asleep{.cpu_ns = ms(1) / 4, .run_queue_ns = 0, .steal_ns = ms(60)};
  const Json verdict = verdict_with(slow_from_the_sixth_window(), {3}, asleep);
  EXPECT_EQ(verdict["cause"], "blocked");
  EXPECT_EQ(verdict["restart_helps"], false);
}

TEST(Causes, AMachineThatLosesItsCoreIsNoSlowNetwork) {
  const auto oversleep = [](WorkerId id, Nanos now) {
    return id == 3 && now >= ms(6000) && now % ms(40) < ms(8) ? ms(25) : 0;
  };
  const Json verdict =
      verdict_with({.oversleep = oversleep}, {3}, {.cpu_ns = ms(32), .run_queue_ns = 0, .steal_ns = ms(60)});
  EXPECT_THAT(verdict["kind"].get<std::string>(), testing::AnyOf("slow_worker", "unexplained")) << verdict;
}

// The last verdict, when every shard waits for its core for most of the time, and shard 3 a little longer.
Json verdict_in_a_crowd(const Scatterer& job) {
  Script script = job.write(11);
  for (WorkerId id = 0; id < kShards; ++id) {
    for (Nanos time = 0; time < ms(10'000); time += kSliceLength)
      script[id].vitals[time] = {.cpu_ns = ms(10), .run_queue_ns = id == 3 ? ms(88) : ms(62)};
  }
  return reports(script, 10).back()["verdict"];
}

TEST(Causes, WhereAllWaitForCoresNoOneIsWorthMoving) {
  const Json verdict = verdict_in_a_crowd(slow_from_the_sixth_window());
  EXPECT_EQ(verdict["worker"], 3);
  EXPECT_EQ(verdict["restart_helps"], false) << verdict;
}

TEST(Causes, AWaitForACoreThatWasAlwaysThereDoesNotExplainANewSlowness) {
  Script script =
      Scatterer{.task = [](WorkerId, Nanos now) { return Piecework{now >= ms(6000) ? ms(12) : ms(4)}; }}.write(10);
  for (WorkerId id = 0; id < kShards; ++id) {
    script[id].names.host = "only";
    for (Nanos time = 0; time < ms(10'000); time += kSliceLength)
      script[id].vitals[time] = {.cpu_ns = ms(25), .run_queue_ns = ms(70)};
  }
  const Json verdict = reports(script, 10).back()["verdict"];
  EXPECT_EQ(verdict["kind"], "slow_operator") << verdict;
  EXPECT_EQ(verdict["restart_helps"], false);
}

TEST(Causes, WhereAllWaitForCoresALateMessageIsNoSlowLink) {
  const Json verdict =
      verdict_in_a_crowd({.oversleep = [](WorkerId id, Nanos now) { return id == 3 && now >= ms(6000) ? ms(40) : 0; }});
  EXPECT_THAT(verdict["kind"].get<std::string>(), testing::AnyOf("slow_worker", "unexplained")) << verdict;
}

TEST(Causes, ARunThatBlocksWhileItsNetworkLosesPacketsIsNoSecondFault) {
  const auto lost = [](WorkerId id, Nanos now) { return id == 3 && now % ms(300) < ms(20); };
  Script script = Scatterer{
      .task = [&](WorkerId id, Nanos now) { return Piecework{now >= ms(11'000) && lost(id, now) ? ms(210) : ms(4)}; },
      .oversleep =
          [&](WorkerId id, Nanos now) {
            return now / ms(5500) == 1 && lost(id, now) ? ms(210) : 0;
          }}.write(16);
  for (WorkerId id = 0; id <= kHub; ++id) {
    for (Nanos time = ms(5500); time < ms(16'000); time += kSliceLength)
      script[id].vitals[time] = {.cpu_ns = ms(10), .run_queue_ns = 0, .tcp_segments = 100, .retransmissions = 2};
  }
  const std::vector<Json> all = reports(script, 15);
  for (const int window : {10, 14}) EXPECT_EQ(all[window]["verdict"]["cause"], "packet_loss") << all[window]["verdict"];
}

TEST(Causes, ALongBackOffOnALossyNetworkIsNoStallUntilItOutlastsTcp) {
  const auto oversleep = [](WorkerId id, Nanos now) {
    return id != 3 || now < ms(5000) ? 0 : now >= ms(10'000) ? ms(9000) : now % ms(300) < ms(20) ? ms(210) : 0;
  };
  const std::vector<Json> all = reports(Scatterer{.oversleep = oversleep}.write(20), 18);
  for (const int window : {9, 12, 14})
    EXPECT_EQ(all[window]["verdict"]["cause"], "packet_loss") << all[window]["verdict"];
  EXPECT_EQ(all[17]["verdict"]["kind"], "stalled");
}

TEST(Causes, ADelayThatBeginsWithinAWindowIsLatency) {
  for (const Nanos onset : {ms(6100), ms(6500), ms(6800)}) {
    const auto oversleep = [&](WorkerId id, Nanos now) {
      return id == 3 ? (now >= onset ? ms(40) : now >= ms(6000) ? ms(12) : 0) : 0;
    };
    EXPECT_EQ(verdict_with({.oversleep = oversleep}, {}, {})["cause"], "latency");
  }
}

TEST(Causes, AWaitForACoreAfterADatabaseHasAnsweredIsNoSlowDatabase) {
  Script script = slow_from_the_sixth_window().write(10);
  for (WorkerId id = 0; id < kShards; ++id) {
    for (const Line& line : std::vector(script[id].lines)) {
      if (line.kind == Kind::run)
        script[id].lines.push_back({line.time + ms(2), Kind::wait, line.label, script.op("postgres")});
      if (line.kind == Kind::send) script.run(id, line.time - kFlight, "task");
    }
  }
  for (Nanos time = ms(6000); time < ms(10'000); time += kSliceLength)
    script[3].vitals[time] = {.cpu_ns = ms(16), .run_queue_ns = ms(63)};
  const Json verdict = reports(script, 10).back()["verdict"];
  EXPECT_EQ(verdict["kind"], "slow_worker") << verdict;
  EXPECT_EQ(verdict["cause"], "cpu_contention");
}

TEST(Causes, AWorkerThatIsHardlyOnACoreHasNoSlowOne) {
  const auto task = [](WorkerId id, Nanos now) {
    return id == 3 && now >= ms(6000) ? Piecework{ms(5), 30} : Piecework();
  };
  // Nor does it lack one because its like do.
  for (const Nanos queued : {Nanos{0}, ms(3)}) {
    Script script = Scatterer{.task = task}.write(12);
    for (WorkerId id = 0; id < kShards; ++id) {
      for (Nanos time = 0; time < ms(12'000); time += kSliceLength)
        script[id].vitals[time] = {.cpu_ns = ms(2), .run_queue_ns = id == 3 ? 0 : queued};
    }
    const Json verdict = reports(script, 12).back()["verdict"];
    EXPECT_EQ(verdict["worker"], 3);
    EXPECT_EQ(verdict["cause"], "blocked") << queued;
  }
}

TEST(Causes, ASlowCoreIsWorthLeavingOnceItHasLasted) {
  Script script = slow_from_the_sixth_window().write(30);
  for (Nanos time = 0; time < ms(30'000); time += kSliceLength)
    script[3].vitals[time] = {.cpu_ns = ms(95), .run_queue_ns = 0};
  const Json verdict = reports(script, 30).back()["verdict"];
  EXPECT_EQ(verdict["cause"], "slow_core");
  EXPECT_EQ(verdict["restart_helps"], true);
}

TEST(Causes, TheFrameIsFromTheOperatorThatWasSampledMost) {
  Script script = slow_from_the_sixth_window().write(10);
  const std::array frames{"A.a in parse", "B.b in parse", "A.a in parse", "C.c in sink", "C.c in sink"};
  for (int slice = 60; slice < 100; ++slice) script[3].vitals[slice * kSliceLength] = {.frame = frames.at(slice % 5)};
  EXPECT_EQ(reports(script, 10).back()["verdict"]["frame"], "A.a in parse");
}

// The straggler's verdicts from its fifth second on, as each one's cause and whether it advises a restart.
std::set<std::pair<std::string, bool>> causes_with(const std::function<Vitals(Nanos)>& signs) {
  Script script = slow_from_the_sixth_window().write(18);
  for (Nanos time = ms(6000); time < ms(18'000); time += kSliceLength) script[3].vitals[time] = signs(time);
  const std::vector<Json> all = reports(script, 18);
  std::set<std::pair<std::string, bool>> causes;
  for (const Json& report : std::span(all).subspan(10))
    causes.emplace(report["verdict"].value("cause", ""), report["verdict"].value("restart_helps", false));
  return causes;
}

TEST(Causes, AWorkerThatIsMostlyBlockedIsNotMovedForItsWaitsForACore) {
  EXPECT_THAT(causes_with([](Nanos) { return Vitals{.cpu_ns = ms(20), .run_queue_ns = ms(25)}; }),
              testing::ElementsAre(testing::Pair("blocked", false)));
}

// It sleeps in many short calls, and on a crowded host it waits for a core after each.
TEST(Causes, NorIsOneThatWaitsLongerForACoreThanItSleeps) {
  EXPECT_THAT(causes_with([](Nanos) { return Vitals{.cpu_ns = ms(32), .run_queue_ns = ms(40)}; }),
              testing::ElementsAre(testing::Pair("blocked", false)));
}

TEST(Causes, OneWindowsSignsDoNotChangeTheCause) {
  for (const Vitals& chance : {Vitals{.cpu_ns = ms(32), .run_queue_ns = ms(50)},
                               Vitals{.cpu_ns = ms(32), .run_queue_ns = 0, .runtime_pause_ns = ms(25)}}) {
    const auto signs = [&](Nanos now) {
      return now / kSecond % 4 == 3 && now > ms(10'000) ? chance : Vitals{.cpu_ns = ms(32), .run_queue_ns = 0};
    };
    EXPECT_THAT(causes_with(signs), testing::ElementsAre(testing::Pair("blocked", false)));
  }
}

}  // namespace
}  // namespace holdup::analysis
