#include "api/incident_log.hpp"

#include "api/fixture.hpp"
#include "api/standalone_page.hpp"

namespace holdup::api {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

IncidentLog history_of(std::string_view story) {
  IncidentLog history;
  for (std::size_t i = 0; i < story.size(); ++i) {
    if (story[i] != ' ') history.add(summarize(make_report("j", static_cast<WindowId>(i) + 1, story[i])));
  }
  return history;
}

std::vector<Windows> spans(const IncidentLog& history, Windows range = {0, kLastWindow}) {
  std::vector<Windows> found;
  for (const Incident& incident : history.incidents(range, 100)) found.push_back(incident.windows);
  return found;
}

TEST(IncidentLog, AnIncidentBridgesShortGapsOnly) {
  EXPECT_THAT(spans(history_of(".33....3.....3")), ElementsAre(Windows{14, 14}, Windows{2, 8}));
}

TEST(IncidentLog, ARangeIsToldByItsBreachOrByAnObjectiveThatWasNotMeasured) {
  for (const bool is_breached : {true, false}) {
    IncidentLog history;
    for (WindowId window = 1; window <= 5; ++window) {
      Summary report = summarize(make_report("j", window, '.'));
      report.against.objectives = {{"latency", 1, window != 2 || is_breached, window == 2 && is_breached}};
      history.add(report);
    }
    EXPECT_EQ(history.timeline_json({1, 5}, 1)["buckets"][0]["window"], 2) << is_breached;
  }
}

TEST(IncidentLog, TheTimeBetweenACrashAndARelaunchIsDowntime) {
  for (const Fate fate : {Fate::down, Fate::none}) {
    IncidentLog history;
    Summary last = summarize(make_report("j", 1, '.')), relaunched = summarize(make_report("j", 100, '.'));
    last.fate = fate;
    ++relaunched.generation;
    history.add(last);
    history.add(relaunched);
    EXPECT_EQ(history.first_downtime({70, 100}), fate == Fate::down ? std::optional(Windows{2, 99}) : std::nullopt);
    EXPECT_EQ(history.first_downtime({100, 100}), std::nullopt);
  }
}

TEST(IncidentLog, CulpritsThatAlternateAreTwoIncidents) {
  EXPECT_THAT(spans(history_of("343434")), ElementsAre(Windows{2, 6}, Windows{1, 5}));
}

TEST(IncidentLog, ANewGenerationBeginsANewIncident) {
  IncidentLog history = history_of("33");
  Summary restarted = summarize(make_report("j", 3, '3'));
  restarted.generation = 2;
  history.add(restarted);
  EXPECT_THAT(spans(history), ElementsAre(Windows{3, 3}, Windows{1, 2}));
}

TEST(IncidentLog, AnIncidentIsOngoingOnlyInTheLastReportOfALiveJob) {
  const auto ongoing = [](std::string_view story, bool is_live) {
    return history_of(story).incidents_json("j", {0, kLastWindow}, 1, is_live)["incidents"][0]["ongoing"];
  };
  EXPECT_EQ(ongoing(".33", true), true);
  EXPECT_EQ(ongoing(".33", false), false);
  EXPECT_EQ(ongoing("33.", true), false);
}

TEST(IncidentLog, ForgettingKeepsAnIncidentThatStillHasReports) {
  IncidentLog history = history_of("1......222");
  history.forget_before(9);
  EXPECT_THAT(spans(history), ElementsAre(Windows{8, 10}));
  EXPECT_EQ(history.timeline_json({1, 10}, 1)["buckets"][0]["reports"], 2);
}

TEST(IncidentLog, ABucketNeverHidesAFindingOrAPartialReport) {
  const Json buckets = history_of("....3....p....?p...     ....").timeline_json({0, 29}, 6)["buckets"];
  std::vector<std::tuple<int, std::string, int>> told;
  for (const Json& bucket : buckets) told.emplace_back(bucket["window"], bucket["kind"], bucket["partial"]);
  EXPECT_THAT(told, ElementsAre(std::tuple(4, "none", 0), std::tuple(5, "slow_worker", 0), std::tuple(10, "none", 1),
                                std::tuple(15, "unknown", 2), std::tuple(28, "none", 0)));
  EXPECT_EQ(buckets[0]["shares"], Json::parse("[0.75, 0, 0, 0, 0.25, 0, 0]"));
}

TEST(IncidentLog, TheMostTellingReportIsThePeakOfTheLongestIncident) {
  IncidentLog history;
  WindowId window = 0;
  for (const auto& [letter, share] : {std::pair('1', 0.3), {'1', 0.4}, {'1', 0.2}, {'2', 0.9}}) {
    history.add(summarize(make_report("j", ++window, letter, share)));
  }
  EXPECT_EQ(history.timeline_json({1, 4}, 1)["buckets"][0]["window"], 2);
}

TEST(IncidentLog, ThePeakIsAReportThatAdvisesARestartIfOneDoes) {
  IncidentLog log;
  const std::string fault = R"({"incident":"a","kind":"slow_worker","host":"h",)";
  log.add(summarize(make_judged(1, fault + R"("excess":0.6,"restart_helps":false})", "slower")));
  log.add(summarize(make_judged(2, fault + R"("excess":0.5,"restart_helps":true})", "slower")));
  EXPECT_EQ(log.timeline_json({1, 2}, 1)["buckets"][0]["window"], 2);
}

Json all_incidents(const IncidentLog& log) { return log.incidents_json("j", {0, kLastWindow}, 100, true)["incidents"]; }

TEST(IncidentLog, OneIdentifierIsOneIncidentThroughRewordingGapsAndRestarts) {
  IncidentLog log;
  const auto add = [&](WindowId window, const std::string& fields, const char* state, int generation = 1) {
    log.add(summarize(make_judged(window, R"({"incident":"a",)" + fields + "}", state, {{"generation", generation}})));
  };
  add(1, R"("kind":"unexplained","excess":0.9,"lost_ms":900)", "slower");
  add(2, R"("kind":"slow_worker","host":"h","excess":0.5,"lost_ms":1400)", "slower");
  add(3, R"("kind":"slow_worker","host":"h","excess":0.4,"lost_ms":1800)", "slower");
  add(60, R"("kind":"restarting","excess":1,"lost_ms":58000)", "stopped", 2);
  const Json found = all_incidents(log);
  ASSERT_EQ(found.size(), 1);
  const Json expected{{"incident", "a"},
                      {"from", 1},
                      {"to", 60},
                      {"findings", 4},
                      {"peak", 2},
                      {"kind", "slow_worker"},
                      {"culprit", "host h"},
                      {"lost_ms", 58000},
                      {"standing", false},
                      {"stopped", true},
                      {"ongoing", true},
                      {"last_kind", "restarting"},
                      {"last_culprit", "the job"}};
  for (const auto& [field, value] : expected.items()) EXPECT_EQ(found[0][field], value) << field;
  EXPECT_EQ(log.timeline_json({1, 60}, 1)["buckets"][0]["window"], 2);
}

TEST(IncidentLog, ASecondFindingIsAnIncidentOfItsOwnAndAStandingOneComesLast) {
  const std::string standing = R"({"kind":"skew","worker":1,"incident":"s","standing":true,"excess":0.9)";
  const std::string fault = R"({"kind":"slow_link","from":2,"to":3,"incident":"f","excess":0.3)";
  IncidentLog log;
  for (WindowId window = 1; window <= 4; ++window) log.add(summarize(make_judged(window, standing + "}", "fine")));
  log.add(summarize(make_judged(5, standing + R"(,"second":)" + fault + "}}", "unknown")));
  log.add(summarize(make_judged(6, fault + R"(,"second":)" + standing + "}}", "unknown")));
  EXPECT_THAT(spans(log), ElementsAre(Windows{5, 6}, Windows{1, 6}));
  EXPECT_EQ(all_incidents(log)[0]["culprit"], "link 2 -> 3");
  EXPECT_EQ(all_incidents(log)[1]["standing"], true);
  const Json whole = log.timeline_json({1, 6}, 1)["buckets"][0];
  EXPECT_EQ(std::tuple(whole["window"], whole["findings"], whole["harmed"]), std::tuple(6, 6, 2));
}

TEST(IncidentLog, OnlyLostTimeCountsAsHarm) {
  const auto harmed = [](bool confirmed, const char* health) {
    const Json finding{{"kind", "slow_operator"}, {"op", "join"}, {"incident", "1"}, {"confirmed", confirmed}};
    return HarmClock().add(summarize(make_judged(1, finding.dump(), health)));
  };
  EXPECT_FALSE(harmed(true, "fine"));
  EXPECT_FALSE(harmed(false, "unknown"));
  EXPECT_TRUE(harmed(true, "unknown"));
  EXPECT_TRUE(harmed(false, "slower"));

  const Json keeping_up{{"health", {{"state", "slower"}, {"keeps_up", true}}}};
  EXPECT_FALSE(HarmClock().add(summarize(make_judged(1, R"({"kind":"slow_operator"})", "slower", keeping_up))));
  EXPECT_FALSE(HarmClock().add(summarize(make_judged(1, R"({"kind":"skew"})", "slower", keeping_up))));
  EXPECT_TRUE(HarmClock().add(summarize(make_judged(1, R"({"kind":"restarting"})", "slower", keeping_up))));
  const auto failing = [](int count) {
    const Json health{{"health", {{"state", "fine"}, {"failed_checkpoints", count}}}};
    return summarize(make_judged(1, R"({"kind":"slow_dependency"})", "fine", health));
  };
  EXPECT_FALSE(HarmClock().add(failing(1)));
  EXPECT_TRUE(HarmClock().add(failing(2)));
}

TEST(IncidentLog, AnIncidentGoesByItsConfirmedCulpritThoughALeadLastedLonger) {
  IncidentLog log;
  for (WindowId window = 1; window <= 5; ++window) {
    const Json finding{
        {"kind", "slow_worker"}, {"worker", window < 5 ? 1 : 2}, {"incident", "1"}, {"confirmed", window == 5}};
    log.add(summarize(make_judged(window, finding.dump(), "slower")));
  }
  EXPECT_EQ(all_incidents(log)[0]["culprit"], "worker 2");
}

TEST(IncidentLog, AForgottenIdentifierBeginsAgain) {
  IncidentLog log;
  const std::string verdict = R"({"kind":"starved","incident":"a"})";
  log.add(summarize(make_judged(1, verdict, "stopped", {{"events", 500}})));
  log.add(summarize(make_judged(2, R"({"kind":"none"})", "fine", {{"events", 70}})));
  log.forget_before(2);
  log.add(summarize(make_judged(3, verdict, "stopped", {{"events", 0}})));
  EXPECT_THAT(spans(log), ElementsAre(Windows{3, 3}));
  EXPECT_EQ(log.first_incident_from(0)->window_events, 70);
}

TEST(StandalonePage, KeepsTheFindingOfALongTraceWithinItsBudget) {
  constexpr std::size_t kBudget = 20 * kKiB;
  const std::string job = "</script><!--<script>";
  StandalonePage small(kBudget);
  for (WindowId i = 0; i < 2000; ++i) small.add(make_report(job, kStart + i, i == 777 ? '7' : '.'));
  const std::string html = small.html();
  EXPECT_THAT(html, Not(HasSubstr(job)));

  const std::size_t begin = html.find(R"({"job":)");
  const Json data = Json::parse(html.substr(begin, html.find("</script>", begin) - begin));
  EXPECT_EQ(data["job"], job);
  EXPECT_EQ(data["opens_at"], kStart + 777);
  EXPECT_LE(data["reports"].dump().size(), kBudget + data["reports"].size() + 1);
  EXPECT_EQ(std::ranges::count_if(data["reports"], [](const Json& report) { return report["window"] == kStart + 777; }),
            1);
}

}  // namespace
}  // namespace holdup::api
