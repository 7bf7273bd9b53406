// A stream's demand, capacity and backlog: which changes of its rate are a harm, and which are only its input.
#include "analysis/job_matchers.hpp"

namespace holdup::analysis {
namespace {

using testing::Each;
using testing::StartsWith;

// Worker 0 reads batches of 100 records, and deals them to three scorers, each of which holds one at a time. They can
// take 100 batches a second between them.
struct Pipeline {
  using ByTime = std::function<Nanos(Nanos now)>;
  static ByTime between(Nanos usual, Nanos from, Nanos until, Nanos then) {
    return [=](Nanos now) { return now >= from && now < until ? then : usual; };
  }

  ByTime gap = [](Nanos) { return ms(25); };  // between batches of input
  Cost cost = [](WorkerId, Nanos) { return ms(30); };
  Nanos head_start = 0;                    // for which input came before the job began
  ByTime delay = [](Nanos) { return 0; };  // of the input, on its way to the job
  bool tells_backlog = true, tells_event_time = false, tells_latency = true;
  // Or else the scorers put out a watermark for each batch, and their rows only this often.
  Nanos fires_every = 0;

  Script write(int windows) const {
    constexpr Nanos kEpoch = kFirstWindow * kSecond;
    const Nanos end = windows * kSecond;
    std::vector<Nanos> arrivals;
    for (Nanos time = -head_start; arrivals.empty() || arrivals.back() < end; time += gap(time))
      arrivals.push_back(time);
    Script script(4);
    std::array<Nanos, 4> free{}, fired{};
    for (WorkerId id = 1; id < free.size(); ++id) script.wait(id, 0);
    for (Nanos now = 0, batch = 0; batch < std::ssize(arrivals) && now < end; ++batch) {
      const Nanos made = arrivals[batch] - delay(arrivals[batch]);
      const auto id = static_cast<WorkerId>(1 + batch % 3);
      if (arrivals[batch] > now) script.wait(0, std::exchange(now, arrivals[batch]));
      script.run(0, now, "read", 100);
      segment::Vitals& vitals = script[0].vitals[now];
      if (tells_backlog)
        vitals.backlog = 100 * (std::ranges::upper_bound(arrivals, now) - arrivals.begin() - batch - 1);
      if (tells_event_time) vitals.watermark_ms = (kEpoch + made) / kMillisecond;
      now += ms(1) / 2;
      if (free[id] > now) {
        script[0].lines.push_back({now, Kind::wait_on, script.op("read"), id});
        script.run(0, now = free[id], "read");
      }
      script.message(0, now, id, now + kHop);
      script.run(id, now + kHop, "score", 100);
      free[id] = now + kHop + cost(id, now) + id;
      const bool fires = fires_every > 0 && free[id] / fires_every > std::exchange(fired[id], free[id] / fires_every);
      script.output(id, free[id] - 1, fires_every == 0 ? 100 : fires ? 5000 : 0, tells_latency ? free[id] - made : -1);
      script.wait(id, free[id]);
      now += 1;
    }
    return script;
  }
  std::vector<Json> play(int windows) const { return reports(write(windows), windows); }
};

// The windows that count toward a page.
std::ptrdiff_t count_harmed(std::span<const Json> all) {
  return std::ranges::count_if(all, [](const Json& report) {
    const std::string kind = report["verdict"]["kind"], state = report["health"]["state"];
    const bool copes = report["health"].contains("keeps_up") && (kind == "slow_operator" || kind == "unknown");
    return (state == "slower" || state == "stopped") && !copes && !report["health"].contains("may_be_routine");
  });
}

const auto kCalm = Each(testing::MatchesRegex("fine none|fine slow_operator score standing"));

TEST(Flow, AReportGivesItsFiguresInRecords) {
  const std::vector<Json> all = Pipeline{.gap = [](Nanos) { return ms(5); }}.play(10);
  EXPECT_NEAR(all[8]["health"]["demand"], 20'000, 600);
  EXPECT_NEAR(all[8]["health"]["records"], 10'000, 600);
  EXPECT_NEAR(all[8]["health"]["backlog"], 90'000, 3000);
}

TEST(Flow, TheRateOnAStartingBacklogIsNotTheUsualInput) {
  for (const bool by_event_time : {false, true}) {
    const Pipeline job{.gap = Pipeline::between(ms(200), ms(30'000), kForGood, ms(60'000)),
                       .head_start = ms(120'000),
                       .tells_backlog = !by_event_time,
                       .tells_event_time = by_event_time};
    const std::vector<Json> all = job.play(40);
    EXPECT_THAT(answers(all, 0, 30), kCalm) << by_event_time;
    EXPECT_NEAR(all[25]["health"]["throughput"], 1, 0.1) << by_event_time;
    EXPECT_THAT(answers(all, 34), Each(HasSubstr("starved"))) << by_event_time;
  }
}

// Its source tells neither a backlog nor event times. Input comes at a twentieth of its capacity, until it stops.
Pipeline with_untold_backlog(Nanos head_start, Nanos stops = kForGood) {
  return {.gap = Pipeline::between(ms(200), stops, kForGood, ms(600'000)),
          .head_start = head_start,
          .tells_backlog = false,
          .tells_latency = false};
}

TEST(Flow, NorIsThatOnABacklogWhichIsNotTold) {
  const std::vector<Json> all = with_untold_backlog(ms(120'000), ms(60'000)).play(70);
  EXPECT_EQ(count_harmed(std::span(all).first(60)), 0);
  EXPECT_THAT(answers(all, 30, 60), kCalm);
  EXPECT_THAT(answers(all, 64), Each(HasSubstr("starved")));
}

TEST(Flow, NorIsThatOnOneWhichEndsWithinSeconds) {
  Pipeline job = with_untold_backlog(ms(200'000));
  job.gap = [](Nanos) { return ms(600); };
  EXPECT_THAT(answers(job.play(40), 0), Each(Not(HasSubstr("starved"))));
}

TEST(Flow, AfterLongAtFullSpeedLessInputMayBeASlowFetch) {
  const std::vector<Json> all = with_untold_backlog(ms(800'000)).play(150);
  EXPECT_EQ(count_harmed(all), 0);
  EXPECT_THAT(answers(all, 47), ElementsAre("unknown unknown"));
  EXPECT_THAT(all.back()["verdict"]["text"], HasSubstr("slow to fetch"));
}

// Its records cost three times as much from `slows` on, and three times as much again from 70 s on.
Pipeline slowing_at(Nanos slows) {
  return {.cost = [=](WorkerId, Nanos now) { return ms(now < slows        ? 10
                                                       : now < ms(70'000) ? 30
                                                                          : 90); },
          .head_start = ms(900'000),
          .tells_backlog = false,
          .tells_latency = false};
}

TEST(FirstSeconds, ThatWereFasterDoNotPageButALaterFaultDoes) {
  const std::vector<Json> all = slowing_at(ms(10'000)).play(80);
  EXPECT_EQ(count_harmed(std::span(all).first(70)), 0);
  EXPECT_THAT(answers(all, 13, 29), ElementsAre("slower slow_operator score"));
  EXPECT_THAT(answers(all, 33, 70), ElementsAre("fine slow_operator score standing"));
  EXPECT_FALSE(all[69]["verdict"].value("confirmed", false));
  EXPECT_THAT(all[69]["verdict"]["text"], testing::ContainsRegex("3[2-4]% of what it was in its first seconds"));
  EXPECT_EQ(count_harmed(std::span(all).subspan(73)), 7);
  EXPECT_NEAR(all.back()["health"]["throughput"], 0.33, 0.03);
}

TEST(FirstSeconds, MayEndLateOrByDegrees) {
  const std::vector<Cost> costs{[](WorkerId, Nanos now) { return ms(now < ms(18'000) ? 10 : 30); },
                                [](WorkerId, Nanos now) {
                                  return ms(now < ms(8000) ? 10 : now < ms(20'000) ? 25 : 60);
                                },
                                [](WorkerId, Nanos now) { return ms(20) + std::min(now, ms(60'000)) / 1500; }};
  for (const Cost& cost : costs) {
    Pipeline job = slowing_at(0);
    job.cost = cost;
    const std::vector<Json> all = job.play(120);
    EXPECT_EQ(count_harmed(all), 0);
    EXPECT_THAT(answers(all, 90), ElementsAre("fine slow_operator score standing"));
  }
}

TEST(FirstSeconds, ExcuseNoSlowdownAfterThem) {
  const std::vector<Json> all = slowing_at(ms(25'000)).play(70);
  EXPECT_EQ(count_harmed(std::span(all).subspan(28)), 42);
}

TEST(FirstSeconds, NorACollapseAtOnceOrInSteps) {
  const std::vector<Cost> costs{[](WorkerId, Nanos now) { return ms(now < ms(12'000) ? 10 : 300); },
                                [](WorkerId, Nanos now) {
                                  return ms(now < ms(8000) ? 10 : now < ms(33'000) ? 40 : 160);
                                }};
  for (const Cost& cost : costs) {
    Pipeline job = slowing_at(0);
    job.cost = cost;
    const std::vector<Json> all = job.play(100);
    EXPECT_EQ(count_harmed(std::span(all).subspan(50)), 50);
  }
}

TEST(FirstSeconds, NorASlowMachineOrAGrowingBacklog) {
  Pipeline machine = slowing_at(0), behind = slowing_at(ms(10'000));
  machine.cost = [](WorkerId id, Nanos now) { return ms(id == 2 && now > ms(10'000) ? 30 : 10); };
  behind.gap = [](Nanos) { return ms(5); };
  behind.head_start = ms(20'000);
  behind.tells_backlog = true;
  for (const Pipeline& job : {machine, behind}) {
    const std::vector<Json> all = job.play(60);
    EXPECT_EQ(count_harmed(std::span(all).subspan(20)), 40) << job.tells_backlog;
  }
}

TEST(FirstSeconds, AreForgottenOnceTheirPaceReturns) {
  Pipeline job = slowing_at(0);
  job.cost = [](WorkerId, Nanos now) { return ms(now < ms(10'000) || now > ms(45'000) ? 10 : 30); };
  EXPECT_THAT(job.play(52).back()["verdict"]["text"], Not(HasSubstr("first seconds")));
}

// It marks no outputs, and its scorers load a model for the first 6 s.
TEST(Flow, AStageThatHasSetThePaceSinceTheStartUpIsStanding) {
  Script script = Pipeline{.head_start = ms(900'000), .tells_backlog = false}.write(70);
  for (WorkerId id = 1; id < 4; ++id) {
    std::erase_if(script[id].lines, [](const Line& line) { return line.kind == Kind::output; });
    for (Line& line : script[id].lines) {
      if (line.kind == Kind::run && line.time < ms(6000)) line.label = script.op("load");
    }
  }
  EXPECT_THAT(answers(reports(script, 70), 45), ElementsAre("fine slow_operator score standing"));
}

TEST(Flow, ABackfillIsHeldToItsCapacity) {
  const auto cost = [](WorkerId id, Nanos now) { return id == 2 && now > ms(15'000) ? ms(50) : ms(30); };
  const std::vector<Json> all =
      Pipeline{.gap = [](Nanos) { return ms(100); }, .cost = cost, .head_start = ms(600'000)}.play(30);
  EXPECT_THAT(answers(all, 0, 15), kCalm);
  EXPECT_THAT(answers(all, 19), ElementsAre("slower slow_worker 2"));
  EXPECT_NEAR(all.back()["health"]["throughput"], 0.6, 0.05);
}

TEST(Flow, TheEndOfASurgeIsNoLackOfInput) {
  const Pipeline job{.gap = Pipeline::between(ms(200), ms(15'000), ms(55'000), ms(15))};
  EXPECT_EQ(count_harmed(job.play(90)), 0);
}

TEST(Flow, ThroughputIsTheInputAndNotTheRowsThatAWindowPutsOut) {
  const auto cost = [](WorkerId, Nanos now) { return now > ms(45'000) ? ms(60) : ms(30); };
  const Pipeline job{.cost = cost,
                     .head_start = ms(200'000),
                     .tells_backlog = false,
                     .tells_latency = false,
                     .fires_every = ms(10'000)};
  const std::vector<Json> all = job.play(60);
  EXPECT_THAT(answers(all, 0, 45), kCalm);
  for (const Json& report : std::span(all).subspan(5, 40))
    EXPECT_NEAR(report["health"].value("throughput", 0.0), 1, 0.1);
  EXPECT_THAT(answers(all, 50), ElementsAre("slower slow_operator score"));
  EXPECT_NEAR(all.back()["verdict"].value("gain", 0.0), 2, 0.1);
}

// The input stops for 10 s, and then all of it comes at once. One scorer is a little slower while it is flat out.
TEST(Flow, AJobThatWorksOffABacklogAccusesNoMachineAndDoesNotPage) {
  const auto cost = [](WorkerId id, Nanos now) { return id == 2 && now > ms(15'000) ? ms(42) : ms(30); };
  const Pipeline job{.gap = [](Nanos now) { return now >= ms(15'000) && now < ms(15'001) ? 1000 : ms(25); },
                     .cost = cost};
  const std::vector<Json> all = job.play(45);
  EXPECT_THAT(answers(all, 0), Not(Contains(HasSubstr("slow_worker"))));
  EXPECT_EQ(count_harmed(all), 0);
  EXPECT_THAT(all[30]["verdict"]["text"], HasSubstr("working off"));
}

// Its input falls by half. Much later one run takes two seconds, and the job then works off what that has left.
TEST(Flow, ARateThatFollowedTheDemandIsNoCapacityToHaveFallenFrom) {
  const auto cost = [](WorkerId id, Nanos now) {
    return id == 1 && now > ms(100'000) && now < ms(100'100) ? ms(2500) : ms(30);
  };
  const std::vector<Json> all =
      Pipeline{.gap = Pipeline::between(ms(13), ms(50'000), kForGood, ms(26)), .cost = cost}.play(110);
  for (const Json& report : std::span(all).subspan(100)) {
    EXPECT_THAT(report["verdict"]["text"], Not(HasSubstr("by degrees")));
    if (report["health"].value("records", 0) > 5000) {
      EXPECT_GT(report["health"].value("throughput", 1.0), 0.7) << report["health"];
    }
  }
}

TEST(Flow, BurstsThatAreWorkedOffDoNotPageButAnOverloadDoes) {
  const auto gap = [](Nanos now) { return now > ms(12'000) && now % ms(9000) < ms(2000) ? ms(7) : ms(25); };
  for (const bool tells_backlog : {false, true}) {
    EXPECT_LE(count_harmed(Pipeline{.gap = gap, .tells_backlog = tells_backlog}.play(70)), 1) << tells_backlog;
    const std::vector<Json> all =
        Pipeline{.gap = Pipeline::between(ms(25), ms(12'000), kForGood, ms(7)), .tells_backlog = tells_backlog}.play(
            40);
    EXPECT_EQ(count_harmed(std::span(all).subspan(22)), 18) << tells_backlog;
  }
}

// The job that feeds it has fallen to half of its speed.
TEST(Flow, InputThatComesEverLaterGetsNoAllClear) {
  const Pipeline job{.gap = Pipeline::between(ms(25), ms(15'000), kForGood, ms(50)),
                     .delay = [](Nanos now) { return std::max<Nanos>(0, now - ms(15'000)) / 2; },
                     .tells_event_time = true,
                     .tells_latency = false};
  const std::vector<Json> all = job.play(40);
  EXPECT_THAT(answers(all, 18), Not(Contains(StartsWith("fine"))));
  EXPECT_THAT(answers(all, 22), ElementsAre("slower starved"));
  EXPECT_THAT(all.back()["verdict"]["text"], HasSubstr("input comes ever later"));
}

// The source reads three times as fast as the scorers work, until the buffers between them are full.
TEST(Flow, WhatIsReadIntoBuffersHasNotBeenWorkedThrough) {
  Script script(3);
  Nanos now = 0;
  for (Nanos batch = 0; now < ms(40'000); ++batch) {
    const auto id = static_cast<WorkerId>(1 + batch % 2);
    const Nanos taken = batch / 2 * ms(30) + ms(11) * id, room = std::max(now, taken - ms(12'000));
    if (room > now) script[0].lines.push_back({now, Kind::wait_on, script.op("read"), id});
    script.run(0, room, "read", 100);
    now = room + ms(5);
    script.message(0, now - 1, id, taken);
    script.run(id, taken, "score", 100);
    script.add(id, taken + ms(29), Kind::output);
  }
  const std::vector<Json> all = reports(script, 39);
  EXPECT_THAT(answers(all, 0), Each(StartsWith("fine")));
  EXPECT_NEAR(all.back()["health"]["throughput"], 1, 0.05);
}

TEST(AllClear, SaysWhatWasMeasuredAndHowTheInputHasChanged) {
  const Pipeline less{.gap = Pipeline::between(ms(25), ms(12'000), kForGood, ms(50))};
  EXPECT_EQ(less.play(15).back()["verdict"]["text"],
            "Nothing holds the job up: it keeps up with its input, which is 50% of its usual. That rests on its "
            "throughput, latency and backlog.");
  EXPECT_THAT(computing([](WorkerId, Nanos) { return ms(40); }).play(10).back()["verdict"]["text"],
              HasSubstr("That rests on its throughput, with no measure of its latency or backlog."));
}

// Until it is handed over, the job tells no backlog, so it learns its usual as the last engine would have.
TEST(Upgrade, AUsualThatWasLearntOnABacklogIsDiscarded) {
  Pipeline job{.gap = [](Nanos) { return ms(200); }, .head_start = ms(120'000), .tells_backlog = false};
  // This engine calls it starved only if no input at all follows the backlog.
  Pipeline dry = job;
  dry.gap = Pipeline::between(ms(200), 0, kForGood, ms(60'000));
  const std::string last = report_bytes(dry.write(20).cut(20)).back();
  Json earlier = Json::parse(last);
  ASSERT_EQ(earlier["verdict"]["kind"], "starved");
  earlier["engine"] = 7;
  job.tells_backlog = true;
  std::vector<SealedWindow> windows = job.write(40).cut(40);
  for (SealedWindow& window : windows) window.spec.earliest = kFirstWindow + 20;
  std::vector<Json> all;
  for (const std::string& bytes : report_bytes({windows.begin() + 20, windows.end()}, {}, earlier.dump()))
    all.push_back(Json::parse(bytes));
  EXPECT_EQ(count_harmed(all), 0);
  EXPECT_THAT(answers(all, 1), ElementsAre("fine none"));
}

}  // namespace
}  // namespace holdup::analysis
