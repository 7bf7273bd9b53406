// What a process loses to its machine, and workers that take turns at being slow.
#include <gmock/gmock.h>

#include "analysis/tasks.hpp"

namespace holdup::analysis::jobs {
namespace {

using segment::Vitals;
using testing::ElementsAre, testing::HasSubstr;

constexpr Nanos kMachineChanges = ms(12'000);

// Each two ranks are a process, and each two processes are on a host.
void place_in_pairs(Script& script, WorkerId ranks) {
  for (WorkerId id = 0; id < ranks; ++id)
    script[id].names = {.process = "p" + std::to_string(id / 2), .host = "h" + std::to_string(id / 4)};
}

void sign_slices(Script& script, int windows, const std::function<Vitals(WorkerId, Nanos)>& signs) {
  for (WorkerId id = 0; id < script.actors().size(); ++id) {
    for (Nanos now = 0; now < windows * kSecond; now += kSliceLength) script[id].vitals[now] = signs(id, now);
  }
}

// The different kinds, places and causes that these windows name.
std::set<std::string> places_named(const std::vector<Json>& all, std::size_t first) {
  std::set<std::string> found;
  for (const Json& report : std::span(all).subspan(first)) {
    const Json& verdict = report["verdict"];
    std::string place = verdict["kind"];
    for (const char* field : {"host", "process", "worker", "cause"})
      place += verdict.contains(field) ? " " + verdict[field].dump() : "";
    std::erase(place, '"');
    found.insert(place);
  }
  return found;
}

TEST(Machines, AThrottledExecutorIsNamedBeforeAnyOfItsTasksHasEnded) {
  Script script = Tasks{.usual = ms(20'000), .counts = Tasks::Counts::last}.write(8);
  sign_slices(script, 8, [](WorkerId id, Nanos) {
    return id == 0   ? Vitals{.cpu_ns = 0, .run_queue_ns = 0}
           : id == 2 ? Vitals{.cpu_ns = ms(40), .run_queue_ns = ms(60), .throttled_ns = ms(60)}
                     : Vitals{.cpu_ns = ms(98), .run_queue_ns = ms(2)};
  });
  const std::vector<Json> all = reports(script, 8);
  EXPECT_THAT(places_named(all, 3), ElementsAre("slow_worker host-2 executor-2 2 cpu_quota"));
  EXPECT_THAT(places_named(all, 0), testing::Not(testing::Contains("none")));
}

// Its threads wait for a core no longer than the others', as they crowd each other less.
TEST(Machines, AQuotaIsFoundAmongProcessesThatAreAllCrowded) {
  const auto is_throttled = [](WorkerId id, Nanos now) { return id / 2 == 1 && now >= kMachineChanges; };
  Script script = computing([&](WorkerId id, Nanos now) { return is_throttled(id, now) ? ms(22) : ms(20); }).write(20);
  place_in_pairs(script, 8);
  sign_slices(script, 20, [&](WorkerId id, Nanos now) {
    return Vitals{.cpu_ns = ms(60), .run_queue_ns = ms(35), .throttled_ns = is_throttled(id, now) ? ms(30) : 0};
  });
  EXPECT_THAT(places_named(reports(script, 20), 16), ElementsAre("slow_worker h0 p1 cpu_quota"));
}

// All wait for a core for a third of their time. Then the threads of p1 take turns at being the one that lacks it.
std::vector<Json> with_a_crowded_process(Nanos cpu_each) {
  const auto slowed = [](WorkerId id, Nanos now) { return now >= kMachineChanges && id == 2 + now / ms(3000) % 2; };
  Script script = computing([&](WorkerId id, Nanos now) { return slowed(id, now) ? ms(32) : ms(20); }).write(30);
  place_in_pairs(script, 8);
  sign_slices(script, 30, [&](WorkerId id, Nanos now) {
    if (now < kMachineChanges) return Vitals{.cpu_ns = ms(66), .run_queue_ns = ms(33)};
    return id / 2 == 1 ? Vitals{.cpu_ns = cpu_each, .run_queue_ns = ms(100)}
                       : Vitals{.cpu_ns = ms(42), .run_queue_ns = ms(20)};
  });
  return reports(script, 30);
}

TEST(Machines, AProcessThatLacksCoresIsNamedAndNotItsThreadsInTurn) {
  const std::vector<Json> all = with_a_crowded_process(ms(42));
  EXPECT_THAT(places_named(all, 14), ElementsAre("slow_worker h0 p1 cpu_contention"));
  EXPECT_EQ(all.back()["verdict"]["restart_helps"], true);
}

// Its rival leaves in the 22nd second, but it stays slow.
TEST(Machines, NoRestartIsAdvisedForACauseThatItsSignsNoLongerShow) {
  Script script =
      computing([](WorkerId id, Nanos now) { return id == 3 && now >= kMachineChanges ? ms(60) : ms(20); }).write(32);
  sign_slices(script, 32, [](WorkerId id, Nanos now) {
    if (now < kMachineChanges || (id == 3 && now >= ms(22'000))) return Vitals{.cpu_ns = ms(98), .run_queue_ns = ms(1)};
    return Vitals{.cpu_ns = ms(33), .run_queue_ns = id == 3 ? ms(66) : ms(1)};
  });
  const std::vector<Json> all = reports(script, 32);
  EXPECT_EQ(all[21]["verdict"]["restart_helps"], true);
  for (const std::size_t window : {23, 24, 25}) {
    EXPECT_EQ(all[window]["verdict"]["restart_helps"], false) << window;
    EXPECT_THAT(all[window]["verdict"]["text"], testing::StartsWith("This may be over"));
  }
  EXPECT_THAT(all[28]["verdict"]["text"], testing::StartsWith("Worker "));
  EXPECT_EQ(all[28]["verdict"]["cause"], "slow_core");
}

TEST(Machines, OneThatGetsAsMuchCpuTimeAsEverIsItsOwnRival) {
  const std::vector<Json> all = with_a_crowded_process(ms(70));
  EXPECT_THAT(places_named(all, 14), ElementsAre("slow_worker h0 p1 cpu_contention"));
  EXPECT_EQ(all.back()["verdict"]["restart_helps"], false);
  EXPECT_THAT(all.back()["verdict"]["advice"], HasSubstr("Spread the job's workers"));
}

// Its workers wait for a core no longer than the others, but only because they are blocked on threads that have none.
std::vector<Json> with_starved_helpers(const Vitals& at_first) {
  const auto starves = [](WorkerId id, Nanos now) { return now >= kMachineChanges && id / 2 == 1; };
  Script script = computing([&](WorkerId id, Nanos now) { return starves(id, now) ? ms(80) : ms(20); }).write(24);
  place_in_pairs(script, 8);
  sign_slices(script, 24, [&](WorkerId id, Nanos now) {
    if (now < kMachineChanges) return at_first;
    return starves(id, now) ? Vitals{.cpu_ns = ms(2), .run_queue_ns = ms(30)}
                            : Vitals{.cpu_ns = ms(6), .run_queue_ns = ms(8)};
  });
  return reports(script, 24);
}

TEST(Machines, AProcessWhoseOwnThreadsStarveItsWorkersLacksCoresToo) {
  const std::vector<Json> all = with_starved_helpers({.cpu_ns = ms(24), .run_queue_ns = ms(32)});
  EXPECT_THAT(places_named(all, 17), ElementsAre("slow_worker h0 p1 cpu_contention"));
}

TEST(Machines, AWarmUpInWhichAllWaitedForCoresExcusesNoProcessLater) {
  const std::vector<Json> all = with_starved_helpers({.cpu_ns = ms(8), .run_queue_ns = ms(90)});
  EXPECT_THAT(places_named(all, 17), ElementsAre("slow_worker h0 p1 cpu_contention"));
}

TEST(Machines, ProcessesThatAllWaitForCoresAccuseNobody) {
  Script script = computing([](WorkerId, Nanos) { return ms(20); }).write(30);
  place_in_pairs(script, 8);
  sign_slices(script, 30, [](WorkerId id, Nanos now) {
    const Nanos queued = ms(45 + mix(id / 2, now / kSecond) % 10);
    return Vitals{.cpu_ns = ms(99) - queued, .run_queue_ns = queued};
  });
  EXPECT_THAT(places_named(reports(script, 30), 0), ElementsAre("none"));
}

// Two stages share each host's core. From 12 s the first takes far more of it, and the second holds the path.
TEST(Machines, AStageThatTakesTheCoresIsNamedAndNotTheOneThatWaitsForThem) {
  constexpr WorkerId kHosts = 3;
  Script script(2 * kHosts);
  for (WorkerId host = 0; host < kHosts; ++host) {
    const WorkerId parser = host, scorer = kHosts + host;
    script[parser].names =
        script[scorer].names = {.process = "tm" + std::to_string(host), .host = "h" + std::to_string(host)};
    for (Nanos now = ms(1 + host); now < ms(24'000);) {
      const bool is_dear = now >= kMachineChanges;
      script.run(parser, now - ms(1), "parse", 100);
      const Nanos parsed = now + (is_dear ? ms(24) : ms(1)), scored = now + (is_dear ? ms(34) : ms(20));
      script.message(parser, parsed, scorer, scored);
      script.wait(parser, parsed);
      script.run(scorer, now + 1, "score", 100);
      script.add(scorer, scored - 1, Kind::output);
      now = scored;
    }
  }
  sign_slices(script, 24, [](WorkerId id, Nanos now) {
    if (now < kMachineChanges)
      return id < kHosts ? Vitals{.cpu_ns = ms(5), .run_queue_ns = ms(5)}
                         : Vitals{.cpu_ns = ms(95), .run_queue_ns = ms(5)};
    return id < kHosts ? Vitals{.cpu_ns = ms(42), .run_queue_ns = ms(32)}
                       : Vitals{.cpu_ns = ms(57), .run_queue_ns = ms(43)};
  });
  EXPECT_THAT(answers(reports(script, 24), 15), ElementsAre("slower slow_operator parse"));
}

TEST(Turns, RanksOfOneHostThatAreSlowInTurnPointToThatHost) {
  const auto work = [](WorkerId id, Nanos now) {
    const bool starves = now >= kMachineChanges && id == 4 + now / ms(2000) % 4;
    return std::vector<Piece>{{"load", starves ? ms(120) : ms(2), 0, "loader"}, {"train", ms(60), 100}};
  };
  Script script = Ranks{work, 12}.write(44);
  for (WorkerId id = 0; id < 12; ++id)
    script[id].names = {.process = "p" + std::to_string(id), .host = "h" + std::to_string(id / 4)};
  EXPECT_THAT(places_named(reports(script, 44), 21), ElementsAre("slow_dependency h1 blocked"));
}

}  // namespace
}  // namespace holdup::analysis::jobs
