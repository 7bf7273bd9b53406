#include <fmt/format.h>
#include <gmock/gmock.h>

#include "analysis/jobs.hpp"
#include "analysis/script.hpp"

namespace holdup::analysis {
namespace {

using testing::HasSubstr;

constexpr WorkerId kWorkers = 8;
constexpr Nanos kNever = std::numeric_limits<Nanos>::max() / 2;

// Eight workers, two to a process and four to a host, that each compute for 10 ms and then swap messages with all the
// others. The faults apply from `from` until `until`.
struct Lockstep {
  std::function<Nanos(WorkerId)> work = [](WorkerId) { return ms(10); };
  std::function<std::uint64_t(WorkerId)> records = [](WorkerId) { return 100; };
  std::function<Nanos(WorkerId, WorkerId)> delay = [](WorkerId, WorkerId) { return 0; };
  Nanos from = ms(3000), until = ms(8000);

  Script play(int windows) const {
    Script script(kWorkers);
    std::vector<Nanos> now(kWorkers);
    for (WorkerId id = 0; id < kWorkers; ++id)
      script[id].names = {"", fmt::format("p{}", id / 2), fmt::format("h{}", id / 4)};
    for (int step = 0; std::ranges::max(now) < windows * kSecond; ++step) {
      const bool faulty = now[0] >= from && now[0] < until;
      for (WorkerId id = 0; id < kWorkers; ++id) {
        script.run(id, now[id], "join", faulty ? records(id) : 100);
        now[id] += (faulty ? work(id) : ms(10)) + (step * 5 + id * 3) % 8 * 50 * kMicrosecond;
      }
      const std::vector<Nanos> sent = now;
      for (WorkerId id = 0; id < kWorkers; ++id) now[id] = gather(script, id, sent, faulty);
    }
    return script;
  }

  Nanos gather(Script& script, WorkerId to, const std::vector<Nanos>& sent, bool faulty) const {
    std::multimap<Nanos, WorkerId> arrivals;
    for (WorkerId id = 0; id < kWorkers; ++id) {
      if (id != to) arrivals.emplace(sent[id] + 60 * kMicrosecond + (faulty ? delay(id, to) : 0), id);
    }
    Nanos now = sent[to] + 1;
    for (const auto& [arrival, sender] : arrivals) {
      if (arrival > now) script.wait(to, now, "swap");
      now = std::max(now, arrival);
      script.message(sender, sent[sender], to, arrival >= kNever ? -1 : now);
      ++now;
    }
    return now;
  }
};

void expect_verdict(const Json& report, const Json& fields) {
  for (const auto& [field, value] : fields.items())
    EXPECT_EQ(report["verdict"].value(field, Json()), value) << report["verdict"];
}

// The fault is named by its third window and forgotten two after its end. Returns a report from its middle.
Json expect_incident(const Script& script, const Json& fields) {
  const std::vector<Json> all = reports(script, 11);
  for (const int window : {0, 1, 2, 10}) expect_verdict(all[window], {{"kind", "none"}});
  for (const int window : {5, 6, 7}) expect_verdict(all[window], fields);
  EXPECT_EQ(all[7]["verdict"]["windows"], all[6]["verdict"]["windows"].get<int>() + 1);
  return all[6];
}
Json expect_incident(const Lockstep& job, const Json& fields) { return expect_incident(job.play(11), fields); }

TEST(Verdict, AHealthyJobAtItsLimit) {
  expect_verdict(reports(Lockstep().play(6), 6)[5], {{"kind", "none"}, {"saturated", true}});
}

TEST(Verdict, SlowWorker) {
  const Json report =
      expect_incident({.work = [](WorkerId id) { return id == 5 ? ms(30) : ms(10); }},
                      {{"kind", "slow_worker"}, {"worker", 5}, {"op", "join"}, {"process", "p2"}, {"host", "h1"}});
  const Json& verdict = report["verdict"];
  EXPECT_THAT(verdict["text"], HasSubstr("blocked on messages from worker 5"));
  EXPECT_THAT(verdict["text"], HasSubstr("join takes 3.0x longer per record than the other 7"));
  EXPECT_THAT(verdict["advice"], HasSubstr("restart p2 on h1"));
  EXPECT_NEAR(verdict["gain"], 2.9, 0.15);
  EXPECT_NEAR(verdict["evidence"][0]["past"], 100'000, 3000);
  EXPECT_EQ(report["chain"].back()["worker"], 5);
}

TEST(Verdict, SlowProcessAndSlowHost) {
  expect_incident({.work = [](WorkerId id) { return id / 2 == 1 ? ms(20) : ms(10); }},
                  {{"kind", "slow_worker"}, {"worker", nullptr}, {"process", "p1"}});
  expect_incident({.work = [](WorkerId id) { return id / 4 == 1 ? ms(20) : ms(10); }},
                  {{"kind", "slow_worker"}, {"worker", nullptr}, {"process", nullptr}, {"host", "h1"}});
}

TEST(Verdict, AProcessMayWarmUpButNotStaySlow) {
  Lockstep cold{.work = [](WorkerId id) { return id / 2 == 1 ? ms(40) : ms(10); }, .from = 0, .until = ms(2000)};
  for (const Json& report : reports(cold.play(6), 6)) expect_verdict(report, {{"kind", "none"}});
  cold.until = kNever;
  expect_verdict(reports(cold.play(6), 6)[3], {{"kind", "slow_worker"}, {"process", "p1"}});
}

TEST(Verdict, Skew) {
  expect_incident(
      {[](WorkerId id) { return id == 2 ? ms(25) : ms(10); }, [](WorkerId id) { return id == 2 ? 250 : 100; }},
      {{"kind", "skew"}, {"worker", 2}, {"op", "join"}, {"restart_helps", false}});
}

TEST(Verdict, SlowOperator) {
  expect_incident({.work = [](WorkerId) { return ms(20); }}, {{"kind", "slow_operator"}, {"op", "join"}});
}

TEST(Verdict, TheSmallestPartOfTheNetworkThatExplainsTheDelays) {
  const auto slow_if = [](const std::function<bool(WorkerId, WorkerId)>& slow) {
    return Lockstep{.delay = [slow](WorkerId from, WorkerId to) { return slow(from, to) ? ms(15) + from * ms(1) : 0; }};
  };
  expect_incident(slow_if([](WorkerId from, WorkerId to) { return from == 1 && to == 6; }),
                  {{"kind", "slow_link"}, {"from", 1}, {"to", 6}});
  expect_incident(slow_if([](WorkerId from, WorkerId) { return from == 3; }),
                  {{"kind", "slow_network"}, {"worker", 3}});
  expect_incident(slow_if([](WorkerId from, WorkerId to) { return from < 4 && to >= 4; }),
                  {{"kind", "slow_link"}, {"from_host", "h0"}, {"to_host", "h1"}});
}

TEST(Verdict, ALinkThatLosesSomeMessages) {
  int sent = 0;
  expect_incident(
      {.delay = [&](WorkerId from, WorkerId to) { return from == 1 && to == 6 && ++sent % 8 == 0 ? ms(100) : 0; }},
      {{"kind", "slow_link"}, {"from", 1}, {"to", 6}});
}

TEST(Verdict, UncertainClocksLeaveOnlyTheRoundTrip) {
  Script script =
      Lockstep{.delay = [](WorkerId from, WorkerId to) { return from == 1 && to == 6 ? ms(15) : 0; }}.play(11);
  script[6].clock.uncertainty = ms(20);
  expect_incident(script, {{"kind", "slow_link"}, {"direction_unsure", true}});
}

TEST(Verdict, AClockThatIsAheadIsNoSlowLink) {
  Script script = Lockstep().play(8);
  for (Line& line : script[6].lines) line.time += ms(5);
  script[6].clock.uncertainty = ms(6);
  for (const Json& report : reports(script, 8)) expect_verdict(report, {{"kind", "none"}});
}

TEST(Verdict, SeveralCulpritsAreListed) {
  const Json report = expect_incident({.work = [](WorkerId id) { return id == 0 || id == 7 ? ms(30) : ms(10); }},
                                      {{"kind", "slow_worker"}});
  EXPECT_EQ(report["verdict"]["worker"].get<int>() + report["verdict"]["others"][0]["worker"].get<int>(), 7);
}

// Worker 0 feeds four others, which ask for each batch. Worker 1 restores its state for the first four seconds.
Script catching_up() {
  Script script(5);
  script.run(0, 0, "source");
  script.run(1, 0, "restore");
  for (WorkerId id = 1; id < 5; ++id) {
    for (Nanos now = id == 1 ? ms(4000) : 0; now < ms(14'000); now += id == 1 && now < ms(7000) ? ms(10) : ms(25)) {
      script.message(0, now, id, now + ms(1) / 10);
      script.run(id, now + ms(1) / 10, "enrich", 100);
      script.wait(id, now + ms(9), "enrich");
      script.add(id, now + ms(9), Kind::output);
    }
  }
  return script;
}

TEST(Verdict, ClearingABacklogIsNotSkew) {
  for (const Json& report : reports(catching_up(), 12)) EXPECT_NE(report["verdict"]["kind"], "skew");
}

TEST(Verdict, OneHiccupAccusesNobody) {
  const Lockstep job{
      .work = [](WorkerId id) { return id == 5 ? ms(600) : ms(10); }, .from = ms(3200), .until = ms(3215)};
  for (const Json& report : reports(job.play(7), 7)) expect_verdict(report, {{"kind", "none"}});
}

TEST(Verdict, AFrozenWorkerIsNamedButLostTelemetryIsNot) {
  Script frozen = Lockstep{.work = [](WorkerId id) { return id == 4 ? ms(60'000) : ms(10); }, .from = ms(3400)}.play(8);
  Script healthy = Lockstep().play(8);
  frozen[4].silent_from = healthy[4].silent_from = ms(3500);
  expect_verdict(reports(frozen, 8)[4], {{"kind", "silent_worker"}, {"worker", 4}, {"process", "p2"}, {"share", 1}});
  for (const Json& report : reports(healthy, 8)) expect_verdict(report, {{"kind", "none"}});
}

TEST(Verdict, TimersDoNotHideAWaitOnAFrozenWorker) {
  Script script(3);
  script.run(1, 0, "sink");
  script[1].silent_from = ms(1000);
  for (Nanos time = 0; time < ms(6000); time += ms(200)) {
    script.run(0, time, "source");
    script.add(0, time + 50 * kMicrosecond, Kind::wait_on, 1);
    script.run(2, time, "other source");
    script.wait(2, time + ms(5));
  }
  expect_verdict(reports(script, 6)[4], {{"kind", "silent_worker"}, {"worker", 1}});
}

TEST(Verdict, ARunThatNeverEnds) {
  const Script script = Lockstep{.work = [](WorkerId id) { return id == 4 ? ms(60'000) : ms(10); }}.play(9);
  const Json report = reports(script, 9)[8];
  expect_verdict(report, {{"kind", "slow_worker"}, {"worker", 4}, {"op", "join"}, {"share", 1}});
}

TEST(Verdict, AMessageThatNeverArrivesIsNamedPastTheHorizon) {
  Script script(2);
  script.wait(1, 0);
  script.run(0, 0, "op");
  script.message(0, ms(100), 1, ms(101));
  script.wait(0, ms(100));
  script.message(1, ms(990), 0, -1);
  script.wait(1, ms(990));
  const std::vector<Json> all = reports(script, 15);
  for (const int window : {2, 14})
    expect_verdict(all[window], {{"kind", "stalled"}, {"from", 1}, {"to", 0}, {"seq", 0}});
}

TEST(Verdict, AJobWithNoInputIsStarvedAndNotStalled) {
  Script script(2);
  script.run(0, 0, "op");
  script.wait(1, 0);
  script.message(0, ms(900), 1, ms(901));
  script.wait(0, ms(900));
  script.wait(1, ms(950));
  expect_verdict(reports(script, 5)[4], {{"kind", "starved"}, {"restart_helps", false}});
}

TEST(Verdict, ADeadlockNamesItsCycle) {
  Script script(4);
  script.add(0, 0, Kind::wait_on, 2);
  for (WorkerId id = 1; id < 4; ++id) script.add(id, ms(500), Kind::wait_on, id % 3 + 1);
  expect_verdict(reports(script, 2)[1], {{"kind", "stalled"}, {"cycle", {1, 2, 3}}});
}

TEST(Verdict, AnAccusationIsNotKeptUpWhileMostAreMissing) {
  Script script = Lockstep{.work = [](WorkerId id) { return id == 2 ? ms(30) : ms(10); }}.play(8);
  for (WorkerId id = 0; id < 6; ++id) script[id].silent_from = ms(6000);
  const std::vector<Json> all = reports(script, 8);
  expect_verdict(all[5], {{"kind", "slow_worker"}});
  expect_verdict(all[6], {{"kind", "unknown"}});
}

TEST(Verdict, UnknownWhenMostAreMissing) {
  Script script = Lockstep().play(4);
  for (WorkerId id = 0; id < 6; ++id) script[id].silent_from = ms(1500);
  expect_verdict(reports(script, 4)[3], {{"kind", "unknown"}});
}

TEST(DisplacedWork, ANoisyMachineThatKeepsItsShareDoesNotHideAHotKey) {
  const auto work = [](WorkerId id, Nanos now) {
    if (id == 3 && now >= ms(10'000)) return std::vector<jobs::Piece>{{"compute", ms(80), 400}};
    const bool is_noisy = id == 4 && now >= ms(10'000);
    const Nanos when_noisy = now % kSecond < ms(100) ? ms(85) : ms(45);  // so it is last now and then
    return std::vector<jobs::Piece>{{"compute", is_noisy ? when_noisy : ms(20), 100}};
  };
  const std::vector<Json> all = jobs::Ranks{.work = work, .count = 24}.play(20);
  EXPECT_THAT(jobs::answers(all, 13), testing::ElementsAre("slower skew 3"));
}

}  // namespace
}  // namespace holdup::analysis
