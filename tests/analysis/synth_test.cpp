// The virtual job of `holdup synth`, played without a cluster. Its events depend on its start time as on its seed.
#include <fmt/format.h>

#include <cmath>
#include <set>

#include "analysis/job_matchers.hpp"
#include "synth/event_generator.hpp"
#include "synth/training.hpp"

namespace holdup::analysis {
namespace {

void add_virtual_event(Script& script, WorkerId id, const synth::Event& event, Nanos origin, const auto& ops) {
  using enum synth::Event::Kind;
  const Nanos time = event.time - origin;
  if (event.kind == run) script.run(id, time, ops.at(event.label), event.value);
  if (event.kind == wait) script.wait(id, time, ops.at(event.label));
  if (event.kind == awaits) script.awaits(id, time, event.peer, event.value, event.label);
  if (event.kind == output)
    script.output(id, time, event.peer, event.value == 0 ? -1 : event.time - static_cast<Nanos>(event.value));
  if (event.kind == wait_group) script.add(id, time, Kind::wait_group, event.peer, event.value);
  if (event.kind == send || event.kind == recv)
    script[id].lines.push_back(
        {time, event.kind == send ? Kind::send : Kind::recv, event.label, event.peer, event.value});
}

// The job begins at this second of Unix time.
template <class Plan, class Timeline>
auto virtual_reports(double rate, int seconds, const char* fault, std::uint64_t seed, std::int64_t second) {
  constexpr int kWorkers = 16;
  const synth::Settings settings{.workers = kWorkers, .rate = rate, .faults{{synth::parse_fault(fault, kWorkers)}}};
  const synth::Scenario scenario{.start = second * kSecond, .seed = seed};
  Plan plan(settings, scenario, 0, kWorkers);
  Script script(kWorkers);
  std::vector<Timeline> timelines;
  for (WorkerId id = 0; id < kWorkers; ++id) {
    timelines.emplace_back(plan, id);
    script[id].names = {.process = "tm-" + std::to_string(id / 4), .host = "host-" + std::to_string(id / 8)};
  }
  while (plan.input_end() < scenario.start + seconds * kSecond) {
    plan.advance();
    for (WorkerId id = 0; id < kWorkers; ++id) {
      std::vector<synth::Event> events;
      timelines[id].append_epoch(events);
      for (const synth::Event& event : events) add_virtual_event(script, id, event, scenario.start, Plan::kOperators);
    }
  }
  for (WorkerId id = 0; id < kWorkers; ++id) script.add(id, timelines[id].now() - scenario.start, Kind::end);
  return reports(script, seconds);
}

auto training_reports(const char* fault) {
  return virtual_reports<synth::TrainingPlan, synth::TrainingRank>(200, 50, fault, 5, 1'800'000'000);
}

// Its fault would begin after its end.
TEST(VirtualJob, ChanceIsNoSkew) {
  const auto all = virtual_reports<synth::Timetable, synth::EventGenerator>(
      2000, 92, "straggler:worker=3,factor=5,at=200s", 3'892'085'714, 1'799'594'106);
  EXPECT_THAT(answers(all, 0, 83), ElementsAre("fine none"));
  EXPECT_OPEN_BUG(1624, answers(all, 83), ElementsAre("fine none"));
}

// All fifteen wait for it, and which of them the path comes out of is chance.
TEST(VirtualJob, ASteadyIncidentKeepsItsVictim) {
  const auto all = virtual_reports<synth::Timetable, synth::EventGenerator>(
      2000, 16, "straggler:worker=3,factor=5,at=4s", 1, 1'800'000'000);
  std::set<std::string> victims;
  for (const Json& report : std::span(all).subspan(6)) {
    const std::string text = report["verdict"]["text"];
    ASSERT_TRUE(text.ends_with("is blocked on messages from worker 3.")) << text;
    victims.insert(text.substr(text.rfind("Worker ")));
  }
  EXPECT_THAT(victims, testing::SizeIs(1));
}

TEST(VirtualJob, TheTextRoundsTheReportsOwnFigures) {
  const auto rounded = [](double value) {
    return value < 9.95 ? fmt::format(" {:.1f}x", std::round(10 * value) / 10)
                        : fmt::format(" {}x", std::lround(value));
  };
  const auto all = virtual_reports<synth::Timetable, synth::EventGenerator>(
      2000, 16, "straggler:worker=3,factor=5,at=4s", 1, 1'800'000'000);
  for (const Json& report : std::span(all).subspan(6)) {
    const Json& evidence = report["verdict"]["evidence"][0];
    EXPECT_THAT(report["verdict"]["text"],
                testing::HasSubstr(rounded(evidence["value"].get<double>() / evidence["typical"].get<double>())));
    EXPECT_THAT(report["explanation"]["symptom"], testing::HasSubstr(rounded(report["health"]["latency"])));
  }
}

// Its neighbours in its process and on its host differ from their past by chance, as little as it does itself.
TEST(VirtualJob, PausesFromTheStartArePutDownToTheirWorkerAlone) {
  const Json verdict = virtual_reports<synth::Timetable, synth::EventGenerator>(
                           5000, 7, "pause:worker=3,for=150ms,every=500ms", 17, 1'800'000'017)
                           .back()["verdict"];
  EXPECT_EQ(verdict["kind"], "slow_worker");
  EXPECT_EQ(verdict.value("worker", -1), 3) << verdict["text"];
}

// The other host goes at full speed for a part of each step, and then waits, so no single window is typical.
TEST(VirtualJob, AFaultInOneTensorGroupIsJudgedOverWholeSteps) {
  for (const auto& [fault, kind] : {std::pair("skew:worker=11,factor=2,at=26s", "skew"),
                                    std::pair("straggler:worker=11,factor=3,at=26s", "slow_worker")}) {
    const auto all = training_reports(fault);
    for (std::size_t second = 0; second < all.size(); ++second) {
      const Json& verdict = all[second]["verdict"];
      if (second >= 27 && second < 38) continue;  // three slow steps
      EXPECT_EQ(verdict["kind"], second < 27 ? "none" : kind) << second << verdict["text"];
      EXPECT_EQ(verdict.value("worker", -1), second < 27 ? -1 : 11) << second << verdict["text"];
    }
  }
}

// Its epochs come to outlast a window, so the worker's input arrives in bursts.
TEST(VirtualJob, AHotKeyThatHoldsAllTheSendersBackStaysNamed) {
  for (const char* fault : {"skew:worker=5,factor=15,at=10s", "skew:worker=5,factor=60,at=10s"}) {
    EXPECT_THAT(
        answers(virtual_reports<synth::Timetable, synth::EventGenerator>(3000, 30, fault, 3, 1'800'000'000), 18),
        testing::Each(testing::EndsWith(" skew 5")))
        << fault;
  }
}

TEST(VirtualJob, PausesThatDrawTheStepsOutAreNamedWithinTenSeconds) {
  EXPECT_THAT(answers(training_reports("pause:worker=5,for=2s,every=4s,at=30s"), 40),
              testing::Each(testing::EndsWith(" slow_worker 5")));
}

TEST(VirtualJob, OutputsThatComeLessOftenThanWindowsDoNotSwayTheThroughput) {
  constexpr Nanos kRound = 50 * kMillisecond;
  Script script(2);
  for (WorkerId id = 0; id < 2; ++id) {
    for (Nanos time = 0; time <= 20 * kSecond; time += kRound) {
      script.run(id, time, "solve", 1);
      if (time % (2 * kSecond) == kRound) script.output(id, time, 100);
      script.add(id, time + 40 * kMillisecond + id, Kind::wait_group, 0, time / kRound);
    }
  }
  const auto all = reports(script, 20);
  for (std::size_t second = 8; second < all.size(); ++second)
    EXPECT_NEAR(all[second]["health"]["throughput"].get<double>(), 1, 0.1) << second;
}

}  // namespace
}  // namespace holdup::analysis
