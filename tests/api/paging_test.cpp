// When a job pages, with objectives and without.
#include "api/fixture.hpp"
#include "api/incident_log.hpp"

namespace holdup::api {
namespace {

// So many windows that are alike.
struct Stretch {
  int windows = 1;
  std::string state = "fine";
  Json verdict{{"kind", "none"}};
  Json objective{{"name", "latency"}, {"met", true}};  // null if the job has none
  Json more = Json::object();
};

const Json kSlowHost{{"kind", "slow_worker"}, {"worker", 1}, {"host", "h1"}, {"incident", "a"}};
const Json kSilence{{"events", 0}, {"missing", {{{"worker", 0}, {"reason", "silent"}}}}};

Json objective_that(const Json& met, bool lost = false) {
  Json objective{{"name", "latency"}, {"met", met}};
  if (lost) objective["lost"] = true;
  return objective;
}

HarmClock clock_after(const std::vector<Stretch>& story, int for_s) {
  HarmClock clock;
  WindowId window = kStart, breached = 0;
  for (const Stretch& stretch : story) {
    for (int count = 0; count < stretch.windows; ++count) {
      Json more = stretch.more, objective = stretch.objective;
      if (!objective.is_null()) {
        breached = objective["met"] == false || objective.contains("lost") ? breached + 1 : 0;
        objective.update({{"limit", 2}, {"breached_s", breached}});
        more.update({{"objectives", Json::array({objective})}, {"objectives_for_s", for_s}});
      }
      clock.add(summarize(make_judged(window++, stretch.verdict.dump(), stretch.state, more)));
    }
  }
  return clock;
}

// How many windows of that stretch it takes to page, or 0 if 700 do not.
int windows_to_page(Stretch stretch, int for_s) {
  constexpr int kMost = 700;
  const auto is_quiet = [&](int windows) {
    stretch.windows = windows;
    return !clock_after({{10}, stretch}, for_s).page(0, true);
  };
  return is_quiet(kMost) ? 0 : *std::ranges::partition_point(std::views::iota(1, kMost + 1), is_quiet);
}

TEST(Paging, ABreachPagesAtItsStatedTimeWhateverTheVerdict) {
  for (const int for_s : {5, 600}) {
    EXPECT_EQ(windows_to_page({.objective = objective_that(false)}, for_s), for_s);
    EXPECT_EQ(windows_to_page({1, "slower", kSlowHost, objective_that(false)}, for_s), for_s);
    EXPECT_EQ(windows_to_page({.objective = objective_that(nullptr, true)}, for_s), for_s);
  }
  EXPECT_EQ(windows_to_page({.objective = objective_that(false)}, 0), 1);
  EXPECT_EQ(windows_to_page({1, "slower", kSlowHost, nullptr}, 5), 60);
}

TEST(Paging, AJobThatMeetsItsObjectivesIsNotHarmed) {
  EXPECT_EQ(windows_to_page({1, "slower", kSlowHost}, 5), 0);
  const Stretch breach{30, "slower", kSlowHost, objective_that(false)};
  EXPECT_EQ(clock_after({breach}, 5).seconds(0, true), 30);
  EXPECT_EQ(clock_after({breach, {1, "slower", kSlowHost}}, 5).seconds(0, true), 0);
  EXPECT_FALSE(clock_after({breach, {5, "slower", kSlowHost}}, 5).page(0, true));
}

TEST(Paging, ACrashOrAStopPagesWithinTheMinute) {
  const auto finding = [](const char* kind) { return Json{{"kind", kind}, {"incident", "a"}}; };
  Json vanished = kSilence;
  vanished["vanished"] = true;
  for (const Stretch& trouble :
       std::vector<Stretch>{{1, "stopped", finding("stalled")},
                            {1, "slower", finding("silent_worker")},
                            {1, "fine", finding("restarting")},
                            {1, "unknown", {{"kind", "unknown"}}, objective_that(nullptr, true), vanished}}) {
    EXPECT_EQ(windows_to_page(trouble, 600), 60) << trouble.verdict;
    EXPECT_EQ(windows_to_page(trouble, 10), 10) << trouble.verdict;
  }
  EXPECT_EQ(windows_to_page({1, "stopped", finding("stalled"), {{"name", "progress"}, {"met", true}}}, 10), 0);
}

TEST(Paging, AStuckWorkerPagesUnlessAProgressObjectiveIsTimingIt) {
  Json stuck = kSlowHost;
  stuck["evidence"] = {{{"measure", "running_ms"}, {"value", 99'000}}};
  const Json progress{{"name", "progress"}, {"met", true}};
  const auto after = [](int seconds) { return Json{{"measures", {{"progress", seconds}}}}; };
  EXPECT_EQ(windows_to_page({1, "slower", stuck}, 600), 60);
  EXPECT_EQ(windows_to_page({1, "stopped", stuck, progress, after(0)}, 20), 20);
  EXPECT_EQ(windows_to_page({1, "stopped", stuck, progress, after(99)}, 20), 0);
  stuck["confirmed"] = false;
  EXPECT_EQ(windows_to_page({1, "slower", stuck}, 600), 0);
}

TEST(Paging, SecondsThatHoldupMissedNeitherAddToASpellNorEndIt) {
  Json away = kSilence;
  away["cluster_away"] = true;
  const Stretch harm{50, "slower", kSlowHost, nullptr}, outage{200, "stopped", kSlowHost, nullptr, away};
  EXPECT_EQ(clock_after({harm, outage}, 0).seconds(0, true), 50);
  EXPECT_FALSE(clock_after({harm, outage}, 0).page(0, true));
}

TEST(Paging, AMomentsStopDoesNotBringALongBreachForward) {
  const Stretch breach{100, "slower", kSlowHost, objective_that(false)};
  EXPECT_FALSE(clock_after({breach, {3, "stopped", kSlowHost, objective_that(false)}}, 600).page(0, true));
}

TEST(Paging, MeasuredHarmStandsInForAnObjectiveThatWasNeverMeasuredOrRead) {
  EXPECT_EQ(windows_to_page({.objective = objective_that(nullptr)}, 600), 0);
  EXPECT_EQ(windows_to_page({1, "slower", kSlowHost, objective_that(nullptr)}, 600), 60);
  const Json unread{{"bad_settings", {{"objectives", Json::array({"backlog=x"})}}}};
  EXPECT_EQ(windows_to_page({1, "slower", kSlowHost, objective_that(true), unread}, 600), 60);
}

TEST(Paging, APageKeepsTheCulpritThatWasConfirmedWhenItBegan) {
  const Json skew{{"kind", "skew"}, {"incident", "b"}}, lead{{"kind", "skew"}, {"incident", "b"}, {"confirmed", false}};
  const auto culprit_after = [](const std::vector<Stretch>& story) {
    const HarmClock::Page page = clock_after(story, 0).page(0, true).value();
    return page.kind + " " + page.host;
  };
  const auto slower = [](int windows, const Json& verdict) { return Stretch{windows, "slower", verdict, nullptr}; };
  EXPECT_EQ(culprit_after({slower(30, skew), slower(20, kSlowHost), slower(10, lead), slower(99, skew)}),
            "slow_worker h1");
  const Json failed{{"kind", "restarting"}, {"incident", "c"}, {"confirmed", false}};
  EXPECT_EQ(culprit_after({{60, "stopped", failed, nullptr}}), "restarting ");
  EXPECT_EQ(culprit_after({slower(60, lead), slower(9, kSlowHost)}), "unknown ");
  EXPECT_EQ(culprit_after({slower(70, kSlowHost), {.windows = 30, .objective = nullptr}, slower(60, skew)}), "skew ");
}

}  // namespace
}  // namespace holdup::api
