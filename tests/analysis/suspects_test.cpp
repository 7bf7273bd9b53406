// The list of places that have changed, which does not wait for the verdict.
#include <gmock/gmock.h>

#include "analysis/scatterer.hpp"

namespace holdup::analysis::scattering {
namespace {

constexpr int kChangedFrom = 8, kListedWindows = 16;

bool has_changed(Nanos now) { return now >= kChangedFrom * kSecond; }

// The different places of the first suspects, from the first window of the change on.
std::set<std::string> first_places(const std::vector<Json>& all) {
  std::set<std::string> found;
  for (const Json& report : std::span(all).subspan(kChangedFrom)) {
    Json first = report["suspects"].empty() ? Json::object() : report["suspects"][0];
    for (const char* field : {"text", "excess", "windows", "silent"}) first.erase(field);
    std::string place;
    for (const char* field : {"host", "process", "worker", "op"})
      place += first.contains(field) ? first[field].dump() + " " : "";
    std::erase(place, '"');
    found.insert(place);
  }
  return found;
}

std::vector<Json> with_signs(const Scatterer& job, const std::function<segment::Vitals(WorkerId, Nanos)>& signs) {
  Script script = job.write(kListedWindows);
  for (WorkerId id = 0; id < kShards; ++id) {
    for (Nanos now = 0; now < kListedWindows * kSecond; now += kSliceLength) script[id].vitals[now] = signs(id, now);
  }
  return reports(script, kListedWindows);
}

TEST(Suspects, AHealthyJobHasNoneEvenAtItsLimit) {
  for (const Json& report : Scatterer{.merge = ms(20)}.play(kListedWindows))
    EXPECT_EQ(report["suspects"], Json::array());
}

TEST(Suspects, AStragglerIsFirstBeforeItIsNamedAndLeavesOnceItHasRecovered) {
  Scatterer job{
      .task = [](WorkerId id,
                 Nanos now) { return Piecework{id == 3 && has_changed(now) && now < ms(16'000) ? ms(6) : ms(4)}; },
      .hosts = true};
  std::vector<Json> all = job.play(24);
  EXPECT_EQ(all.back()["suspects"], Json::array());
  all.resize(kListedWindows);
  EXPECT_THAT(first_places(all), testing::ElementsAre("h0 p1 3 task "));
  EXPECT_NE(all[kChangedFrom]["verdict"]["kind"], "slow_worker");
  EXPECT_EQ(all[kChangedFrom]["suspects"][0]["text"],
            "The task of worker 3 in p1 on h0 takes 59 µs for a record, against 40 µs elsewhere.");
  EXPECT_NEAR(all[kChangedFrom]["suspects"][0]["excess"], 0.32, 0.03);
}

TEST(Suspects, OneWorseSecondElsewhereDoesNotDisplaceALastingChange) {
  const auto task = [](WorkerId id, Nanos now) {
    return Piecework{id == 6 && now / kSecond == kChangedFrom + 4 ? ms(7)
                     : id == 3 && has_changed(now)                ? ms(11) / 2
                                                                  : ms(4)};
  };
  const std::vector<Json> all = Scatterer{.task = task}.play(kListedWindows);
  EXPECT_THAT(first_places(all), testing::ElementsAre("p1 3 task "));
  EXPECT_EQ(all[kChangedFrom + 4]["suspects"][1]["worker"], 6);
}

TEST(Suspects, AWaitForACoreIsListedThoughItCostsNoRecordAnythingYet) {
  const std::vector<Json> all = with_signs({}, [](WorkerId id, Nanos now) {
    return id / 2 == 2 && has_changed(now) ? segment::Vitals{.cpu_ns = ms(54), .run_queue_ns = ms(36)}
                                           : segment::Vitals{.cpu_ns = ms(88), .run_queue_ns = ms(2)};
  });
  EXPECT_THAT(first_places(all), testing::ElementsAre("p2 "));
  EXPECT_EQ(all[kChangedFrom]["suspects"][0]["text"],
            "The threads of p2 wait for a core 40% of the time, against 2% before.");
}

TEST(Suspects, AWaitForACoreThatAllProcessesShareIsNoChangeInAny) {
  const std::vector<Json> all = with_signs({}, [](WorkerId, Nanos now) {
    return segment::Vitals{.cpu_ns = has_changed(now) ? ms(54) : ms(88),
                           .run_queue_ns = has_changed(now) ? ms(36) : ms(2)};
  });
  EXPECT_THAT(first_places(all), testing::ElementsAre(""));
}

TEST(Suspects, AStageThatSlowsEverywhereComesBeforeItsSlowestWorker) {
  const auto task = [](WorkerId id, Nanos now) {
    return Piecework{!has_changed(now) ? ms(4) : id == 3 ? ms(17) : ms(12)};
  };
  const Json first = Scatterer{.task = task}.play(kListedWindows)[kChangedFrom]["suspects"][0];
  EXPECT_EQ(first["op"], "task");
  EXPECT_FALSE(first.contains("worker")) << first;
}

TEST(Suspects, AProcessThatOnlyLosesItsTelemetryIsListedBehindAStraggler) {
  Script script = with_straggler(has_changed).write(kListedWindows);
  script[6].silent_from = script[7].silent_from = ms(4000);
  const std::vector<Json> all = reports(script, kListedWindows);
  EXPECT_THAT(first_places(all), testing::ElementsAre("p1 3 task "));
  EXPECT_THAT(all[kChangedFrom - 1]["suspects"][0].value("text", ""),
              testing::AllOf(testing::StartsWith("No events have come from p3"),
                             testing::EndsWith("its messages still arrive.")));
}

TEST(Suspects, ThereAreFiveAtMost) {
  Script script = Scatterer().write(kListedWindows);
  for (WorkerId id = 0; id < kShards; ++id) {
    script[id].names.process = "p" + std::to_string(id);
    if (id > 1) script[id].silent_from = kChangedFrom * kSecond;
  }
  EXPECT_EQ(reports(script, kListedWindows).back()["suspects"].size(), 5);
}

}  // namespace
}  // namespace holdup::analysis::scattering
