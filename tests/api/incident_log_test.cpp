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

TEST(IncidentLog, AnIncidentIsOngoingOnlyWhileItsLastReportIsFresh) {
  const auto ongoing = [](std::string_view story, WindowId now) {
    return history_of(story).incidents_json("j", {0, kLastWindow}, 1, window_start(now))["incidents"][0]["ongoing"];
  };
  EXPECT_EQ(ongoing(".33", 5), true);
  EXPECT_EQ(ongoing(".33", 60), false);
  EXPECT_EQ(ongoing("33.", 5), false);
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
