// Healthy jobs that look like faulty ones, and faults in jobs too small to have many peers to compare with.
#include <gmock/gmock.h>

#include <set>
#include <utility>

#include "analysis/numbers.hpp"
#include "analysis/script.hpp"

namespace holdup::analysis {
namespace {

using testing::HasSubstr;

constexpr Nanos kHop = 100 * kMicrosecond;
using Work = std::function<Nanos(WorkerId, Nanos now)>;
using Delay = std::function<Nanos(WorkerId from, WorkerId to)>;

bool in_fault(Nanos now) { return now >= ms(4000) && now < ms(9000); }

// Worker 0 gives each of the others a task, and collects the results before the next round. `delay` is the fault's.
Script rounds(WorkerId servers, int windows, const Work& work, const Delay& delay = {}) {
  Script script(servers + 1);
  for (Nanos now = 0; now < windows * kSecond;) {
    const auto hop = [&](WorkerId from, WorkerId to) { return kHop + (delay && in_fault(now) ? delay(from, to) : 0); };
    script.run(0, now, "plan");
    std::set<Nanos> results;
    for (WorkerId id = 1; id <= servers; ++id) {
      const Nanos begun = now + hop(0, id), done = begun + work(id, now) + id * kMicrosecond;
      script.message(0, now, id, begun);
      script.run(id, begun, "task", 100);
      script.message(id, done, 0, done + hop(id, 0));
      script.wait(id, done);
      results.insert(done + hop(id, 0));
    }
    for (const Nanos arrival : results) script.wait(0, std::exchange(now, arrival) + 1);
    script.add(0, now, Kind::output);
  }
  return script;
}

Nanos even(WorkerId /*worker*/, Nanos /*now*/) { return ms(5); }

// The findings, as "kind worker", without repeats.
std::set<std::string> findings_in(const std::vector<Json>& all) {
  std::set<std::string> findings;
  for (const Json& report : all) {
    const Json& verdict = report["verdict"];
    if (verdict["kind"] != "none")
      findings.insert(verdict["kind"].get<std::string>() + " " + verdict.value("worker", Json()).dump());
  }
  return findings;
}

Nanos collecting_garbage(WorkerId id, Nanos now) { return mix(id, now) % 400 == 0 ? ms(70) : ms(5); }

// Separate pairs of a source and a sink, paced by their input.
Script pairs(WorkerId count, int windows, const Work& work) {
  Script script(2 * count);
  for (WorkerId source = 0; source < 2 * count; source += 2) {
    for (Nanos now = 0; now < windows * kSecond; now += ms(20)) {
      const Nanos sent = now + work(source, now), done = sent + kHop + ms(1);
      script.run(source, now, "read", 100);
      script.message(source, sent, source + 1, sent + kHop);
      script.wait(source, sent);
      script.run(source + 1, sent + kHop, "write", 100);
      script.add(source + 1, done, Kind::output);
      script.wait(source + 1, done);
    }
  }
  return script;
}

TEST(Lookalikes, AStragglerIsNamedAmongManySeparatePipelines) {
  const auto work = [](WorkerId id, Nanos now) { return id == 6 && in_fault(now) ? ms(8) : ms(4); };
  EXPECT_THAT(findings_in(reports(pairs(200, 9, work), 9)), testing::ElementsAre("slow_worker 6"));
}

TEST(Lookalikes, PausesThatEveryWorkerHasAccuseNobody) {
  EXPECT_THAT(findings_in(reports(rounds(8, 60, collecting_garbage), 60)), testing::IsEmpty());
}

TEST(Lookalikes, LongerPausesStandOutFromCommonOnes) {
  const auto findings_with = [](Nanos pause) {
    const auto work = [=](WorkerId id, Nanos now) {
      return id == 3 && in_fault(now) && now % kSecond < ms(80) ? pause : collecting_garbage(id, now);
    };
    return findings_in(reports(rounds(8, 14, work), 14));
  };
  EXPECT_THAT(findings_with(ms(400)), testing::ElementsAre("slow_worker 3"));
  EXPECT_THAT(findings_with(ms(200)), testing::ElementsAre("slow_worker 3"));
}

// Five of forty machines are slow by 1.2 to 1.4 times, in turns of ten seconds, and every task varies by a fifth.
// The first five are a standing finding.
Nanos among_ill_machines(WorkerId id, Nanos now) {
  const Nanos rank = (id + now / ms(10'000) * 5) % 40;
  const Nanos usual = rank < 5 ? ms(11) - rank * ms(3) / 10 : ms(8);
  return usual + usual * static_cast<Nanos>(mix(id, now) % 200) / 1000;
}

TEST(Lookalikes, TheSlowestOfManyMildlyIllMachinesIsNotAccused) {
  const std::vector<Json> all = reports(rounds(40, 40, among_ill_machines), 40);
  EXPECT_THAT(findings_in({all.begin() + 13, all.end()}), testing::IsEmpty());
}

TEST(Lookalikes, AStragglerStandsOutFromMildlyIllMachines) {
  const auto work = [](WorkerId id, Nanos now) {
    return id == 20 && now >= ms(24'000) ? ms(24) : among_ill_machines(id, now);
  };
  const std::vector<Json> all = reports(rounds(40, 29, work), 29);
  for (int window = 25; window < 29; ++window) EXPECT_EQ(all[window]["verdict"].value("worker", -1), 20) << window;
}

TEST(Lookalikes, AStragglerThatIsANewWorkerEveryFewSecondsIsChance) {
  constexpr std::array<WorkerId, 12> kUnlucky{0, 0, 0, 1, 2, 3, 4, 4, 5, 6, 7, 7};
  const auto work = [&](WorkerId id, Nanos now) { return id == kUnlucky.at(now / kSecond) ? ms(10) : ms(5); };
  const std::vector<Json> all = reports(rounds(8, 12, work), 12);
  // No machine is to blame, but the job runs at half of its usual speed.
  EXPECT_THAT(findings_in(all), testing::ElementsAre("slow_operator null"));
  EXPECT_NEAR(all.back()["health"]["throughput"], 0.5, 0.02);
}

// Each step takes between 0.5 and 1 s, evenly.
Nanos uneven_step(WorkerId id, Nanos now) { return ms(500) + ms(mix(id, now) % 500); }

TEST(Lookalikes, UnevenLongStepsAccuseNobody) {
  const std::vector<Json> all = reports(rounds(6, 300, uneven_step), 300);
  EXPECT_THAT(findings_in({all.begin() + 10, all.end()}), testing::IsEmpty());
}

TEST(Lookalikes, AStragglerStandsOutFromUnevenLongSteps) {
  const auto work = [](WorkerId id, Nanos now) { return uneven_step(id, now) * (id == 3 && now > ms(20'000) ? 3 : 1); };
  const std::vector<Json> all = reports(rounds(6, 50, work), 50);
  for (int window = 30; window < 50; ++window) EXPECT_EQ(all[window]["verdict"].value("worker", -1), 3) << window;
}

TEST(Lookalikes, AnUnevenPartitionThatKeepsUpIsNoSkew) {
  Script script(6);
  for (WorkerId id = 0; id < 6; ++id) {
    for (Nanos now = 0; now < ms(8000); now += ms(20)) {
      const Nanos done = now + (id == 2 ? ms(15) : ms(10));
      script.run(id, now, "process", id == 2 ? 150 : 100);
      script.add(id, done, Kind::output);
      script.wait(id, done);
    }
  }
  EXPECT_THAT(findings_in(reports(script, 8)), testing::IsEmpty());
}

TEST(SmallJobs, OneSlowWorkerOfTwoIsNotTheWholeStage) {
  const auto work = [](WorkerId id, Nanos now) { return id == 2 && in_fault(now) ? ms(15) : ms(5); };
  EXPECT_THAT(findings_in(reports(rounds(2, 12, work), 12)), testing::ElementsAre("slow_worker 2"));
}

TEST(SmallJobs, AStageWithOneInstanceNamesItsWorker) {
  const auto work = [](WorkerId, Nanos now) { return in_fault(now) ? ms(15) : ms(5); };
  const Json verdict = reports(rounds(1, 8, work), 8)[7]["verdict"];
  EXPECT_EQ(verdict["kind"], "slow_operator");
  EXPECT_EQ(verdict["restart_helps"], true);
  EXPECT_THAT(verdict["advice"], HasSubstr("restart the process that runs worker 1"));
}

TEST(SmallJobs, AWorkerWhoseOnlyPartnerIsSlowToReachBothWaysHasASlowNetwork) {
  const auto delay = [](WorkerId from, WorkerId to) { return from == 3 || to == 3 ? ms(15) : 0; };
  EXPECT_THAT(findings_in(reports(rounds(6, 12, even, delay), 12)), testing::ElementsAre("slow_network 3"));
}

TEST(SmallJobs, APairThatIsSlowBothWaysSaysSo) {
  const Json verdict = reports(rounds(1, 8, even, [](WorkerId, WorkerId) { return ms(15); }), 8)[7]["verdict"];
  EXPECT_EQ(verdict["kind"], "slow_link");
  EXPECT_THAT(verdict["text"], HasSubstr("The way back is slow too."));
}

TEST(SmallJobs, AWorkerOnEveryLinkIsJudgedByThePast) {
  const Script script = rounds(2, 12, even, [](WorkerId, WorkerId) { return ms(15); });
  EXPECT_THAT(findings_in(reports(script, 12)), testing::ElementsAre("slow_network 0"));
}

// A server holds its clients' requests for a millisecond before it answers them all, and seldom marks an output.
TEST(Lookalikes, ABatchingTimerIsNotInputThatTheJobKeepsUpWith) {
  constexpr WorkerId kServer = 6;
  constexpr Nanos kHop = 100 * kMicrosecond;
  Script script(kServer + 1);
  script.wait(kServer, 0);
  Nanos now = 0;
  for (int step = 0; now < ms(9000); ++step) {
    const int hot = now >= ms(4000) ? 2 : 1;
    const Nanos batch = now + hot * ms(10) + ms(1);
    for (WorkerId id = 0; id < kServer; ++id) {
      const int load = id == 0 ? hot : 1;
      const Nanos done = now + load * ms(10) - id * kHop;
      script.run(id, now, "act", 100 * load);
      script.message(id, done, kServer, done + kHop);
      script.wait(id, done);
      script.wait(kServer, done + kHop);
    }
    script.run(kServer, batch, "infer", kServer);
    now = batch + ms(10);
    for (WorkerId id = 0; id < kServer; ++id) script.message(kServer, now - kHop, id, now);
    if (step % 3 == 0) script.add(kServer, now - kHop, Kind::output);
    script.wait(kServer, now - kHop);
  }
  const Json verdict = reports(script, 9).back()["verdict"];
  EXPECT_EQ(verdict["kind"], "skew") << verdict;
  EXPECT_EQ(verdict.value("worker", -1), 0);
  EXPECT_GT(verdict.value("share", 0.0), 0.2);
}

}  // namespace
}  // namespace holdup::analysis
