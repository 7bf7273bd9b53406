// Objectives: how they are read, what is measured for them, and how long a breach has lasted.
#include <gmock/gmock.h>

#include "analysis/elastic.hpp"
#include "analysis/objective_course.hpp"
#include "analysis/objectives/terms.hpp"

namespace holdup::analysis {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

TEST(ObjectiveTerms, HaveUnits) {
  const Objectives read = parse_objectives("latency=250ms, backlog=1e4 throughput=0.5,progress=5m,for=1.5s");
  EXPECT_THAT(read.limits, ElementsAre(Pair(Measure::latency, kOne / 4), Pair(Measure::backlog, 10'000 * kOne),
                                       Pair(Measure::throughput, kOne / 2), Pair(Measure::progress, 300 * kOne)));
  EXPECT_EQ(read.for_windows, 2);
  EXPECT_THAT(read.problems, ElementsAre());
  EXPECT_EQ(parse_objectives("backlog=0").for_windows, 60);
}

TEST(ObjectiveTerms, ABadItemIsNamedAndTheOthersHold) {
  for (const std::string bad :
       {"latency=2x", "latency=0", "latency=", "latency", "latency=9d", "speed=3", "=3", "throughput=0",
        "throughput=nan", "throughput=-1", "throughput=1e300", "backlog=7", "progress=10ms", "for=-1s", "none"}) {
    const Objectives read = parse_objectives("backlog=5," + bad);
    EXPECT_THAT(read.limits, ElementsAre(Pair(Measure::backlog, 5 * kOne))) << bad;
    EXPECT_THAT(read.problems, ElementsAre(testing::StartsWith(bad + ": ")));
  }
  EXPECT_THAT(parse_objectives("for=5s").problems, ElementsAre(HasSubstr("needs an objective")));
  // It may have been cut, in the middle of "20ms".
  const Objectives cut = parse_objectives(std::string(kMaxSettingBytes, ',') + "latency=20m");
  EXPECT_TRUE(cut.limits.empty() && cut.problems.size() == 1);
}

TEST(ObjectiveTerms, AreReadAsPeopleMeanThem) {
  const Objectives meant = parse_objectives("latency=500ms,backlog=10000,throughput=1500.5,progress=5m,for=30s");
  for (const char* typed : {"latency=500 ms,backlog=10,000,throughput=1,500.5,progress=5 min,for=30 seconds",
                            "latency = 500 ms backlog = 10,000 throughput= 1500.5 progress =5 minutes for=30 s",
                            "latency=500ms; backlog=10000;\n throughput=1500.5\tprogress=5min,for='30 sec',\r\n",
                            "\"latency=500ms,backlog=10000,throughput=1500.5,progress=5m,for=30s\""}) {
    const Objectives read = parse_objectives(typed);
    EXPECT_EQ(std::tie(read.limits, read.for_windows, read.problems),
              std::tie(meant.limits, meant.for_windows, meant.problems))
        << typed;
  }
}

TEST(ObjectiveTerms, NoPartOfAValueTakesEffect) {
  for (const std::string bad :
       {"latency=2,5s", "latency=1,500ms", "latency=1m 30s", "latency=1m,30s", "backlog=10,k", "latency=500 millis",
        "latency=2s p99", "progress=5,min", "progress=5 M", "backlog=10 000", "backlog=10 k", "backlog=10.000",
        "backlog=1,00,000", "throughput=0,500", "throughput=1,5", "throughput=500 /min", "throughput=500 per minute",
        "for=10 weeks", "progress=5\u00a0min"}) {
    const Objectives read = parse_objectives(bad + (bad.starts_with("latency") ? ",progress=1s" : " latency=1s"));
    EXPECT_THAT(read.limits, ElementsAre(Pair(testing::_, kOne))) << bad;
    EXPECT_EQ(read.for_windows, kDefaultForWindows) << bad;
    EXPECT_THAT(read.problems, ElementsAre(testing::StartsWith(bad + ": ")));
  }
}

TEST(ObjectiveTerms, AMalformedItemLeavesTheOneBeforeIt) {
  for (const std::string bad : {"critical", " very critical", "team:data", "24x7", "-x"}) {
    const Labels read = parse_labels("owner=payments," + bad + ",tier=1," + bad.substr(bad == "24x7" ? 2 : 0));
    EXPECT_THAT(read.values, ElementsAre(Pair("owner", "payments"), Pair("tier", "1"))) << bad;
    EXPECT_THAT(read.problems, testing::SizeIs(2)) << bad;
  }
  for (const char* typed :
       {"progress=1s,lag<100,backlog=1", "progress=1s lag<100 backlog=1", "progress=1s,backlog=1,lag",
        "progress=1s,strict,backlog=1", "progress=1s,backlog=1, lag: 100"}) {
    const Objectives read = parse_objectives(typed);
    EXPECT_THAT(read.limits, ElementsAre(Pair(testing::_, kOne), Pair(testing::_, kOne))) << typed;
    EXPECT_THAT(read.problems, testing::SizeIs(1)) << typed;
  }
}

TEST(ObjectiveTerms, NoPartOfALabelTakesEffect) {
  for (const std::string bad : {R"(owner="payments, billing")", "owner='a,b,c'", "cost=10,000"}) {
    const Labels read = parse_labels(bad + ",tier=1");
    EXPECT_THAT(read.values, ElementsAre(Pair("tier", "1"))) << bad;
    EXPECT_THAT(read.problems, ElementsAre(testing::StartsWith(bad + ": ")));
  }
  for (const char* typed :
       {"owner=data eng tier=1", "owner=data eng;tier=1", R"(owner="data eng", tier = 1)", "'owner=data eng,tier=1'"})
    EXPECT_THAT(parse_labels(typed).values, ElementsAre(Pair("owner", "data eng"), Pair("tier", "1"))) << typed;
}

TEST(ObjectiveTerms, LabelsAreBoundedText) {
  EXPECT_THAT(parse_labels(R"(tier=1, owner=a "b"={{c}}\)").values,
              ElementsAre(Pair("owner", R"(a "b"={{c}}\)"), Pair("tier", "1")));
  for (const std::string& bad :
       std::vector<std::string>{"job_name=x", "severity=none", "__name__=x", "a-b=1", "1a=1", "a=", "a=1,2", "tier=2",
                                "a=" + std::string(129, 'x'), std::string(64, 'a') + "=1"}) {
    const Labels read = parse_labels("tier=1," + bad);
    EXPECT_THAT(read.values, ElementsAre(Pair("tier", "1"))) << bad;
    EXPECT_EQ(read.problems.size(), 1) << bad;
  }
  EXPECT_THAT(parse_labels("a,tier=1").problems, ElementsAre(testing::StartsWith("a: ")));
  EXPECT_THAT(parse_labels("a,tier=1").values, ElementsAre(Pair("tier", "1")));
  std::string many;
  for (int label = 0; label < 30; ++label) many += "l" + std::to_string(label) + "=1,";
  EXPECT_EQ(parse_labels(many).values.size(), kMaxLabels);
  EXPECT_THAT(parse_labels(many).problems, testing::AllOf(testing::SizeIs(4), testing::Each(HasSubstr("at most 10"))));
}

// A source reads batches of 100 records as they arrive, and hands each to a worker that puts it out.
struct Feed {
  using ByTime = std::function<Nanos(Nanos)>;
  static ByTime steady(Nanos value) {
    return [=](Nanos) { return value; };
  }
  static ByTime during(int from_s, int to_s, Nanos usual, Nanos then) {
    return [=](Nanos now) { return now >= from_s * kSecond && now < to_s * kSecond ? then : usual; };
  }

  ByTime gap = steady(ms(20)), work = steady(ms(4));
  Nanos begins = 0, tells_latency_until = kMaxAmount;
  bool tells_backlog = true, ends = false;

  Script write(int windows, WorkerId workers = 2) const {
    Script script(workers);
    const Nanos end = windows * kSecond - ms(ends ? 500 : 0);
    std::vector<Nanos> arrivals{begins + ms(1)};
    while (arrivals.back() < end) arrivals.push_back(arrivals.back() + gap(arrivals.back()));
    script.wait(0, 0, "read");
    script.wait(1, 0);
    std::vector<Nanos> reads;
    Nanos free = 0;
    for (const Nanos arrival : arrivals) {
      const Nanos now = std::max(arrival, free);
      if (now >= end - ms(100)) break;
      if (free > arrival) script[0].lines.back() = {script[0].lines.back().time, Kind::wait_on, script.op("read"), 1};
      reads.push_back(now);
      script.run(0, now, "read", 100);
      script.message(0, now + ms(1) / 2, 1, now + ms(1));
      script.wait(0, now + ms(1) / 2, "read");
      script.run(1, now + ms(1), "score", 100);
      free = now + ms(1) + work(now);
      script.output(1, free, 100, free < tells_latency_until ? free - arrival : -1);
      script.wait(1, free);
    }
    for (Nanos now = ms(99); tells_backlog && now < end; now += ms(100)) {
      const auto count = [now](const auto& times) { return std::ranges::upper_bound(times, now) - times.begin(); };
      script[0].vitals[now] = {.backlog = 100 * (count(arrivals) - count(reads))};
    }
    for (WorkerId worker = 0; ends && worker < 2; ++worker) script.add(worker, end, Kind::end);
    return script;
  }
};

std::vector<Json> under(const std::string& objectives, const Feed& job, int windows) {
  return reports(held_to(objectives, job.write(windows), windows));
}

constexpr const char* kAllFour = "latency=1s,backlog=2000,throughput=3000,progress=3s";

TEST(Objective, ASlowdownWithinThemMeetsThemAll) {
  const std::vector<Json> all = under(kAllFour, {.work = Feed::during(10, 99, ms(4), ms(17))}, 20);
  for (std::size_t objective = 0; objective < 4; ++objective)
    EXPECT_EQ(course(all, objective).substr(1), std::string(19, '.')) << objective;
  EXPECT_EQ(all[18]["measures"], Json({{"latency", 0.018}, {"backlog", 0}, {"throughput", 5000}, {"progress", 0}}));
  EXPECT_EQ(all[18]["objectives"][0], Json({{"name", "latency"}, {"limit", 1}, {"value", 0.018}, {"met", true}}));
}

TEST(Objective, ABreachIsTimedAndNeverChangesTheVerdict) {
  const Feed job{.work = Feed::during(10, 16, ms(4), ms(49))};
  const std::vector<Json> all = under(kAllFour, job, 26), plain = reports(job.write(26), 26);
  EXPECT_EQ(course(all, 0), "...........xxxxxx.........");
  EXPECT_EQ(all[15]["objectives"][0]["breached_s"], 5);
  EXPECT_EQ(all[15]["objectives"][1]["met"], false);
  EXPECT_NEAR(all[15]["objectives"][2]["value"].get<double>(), 2000, 50);
  EXPECT_TRUE(all[20]["objectives"][0].contains("breached_s"));
  EXPECT_FALSE(all[21]["objectives"][0].contains("breached_s"));
  for (std::size_t window = 0; window < all.size(); ++window) {
    for (const char* field : {"verdict", "health", "measures"}) EXPECT_EQ(all[window][field], plain[window][field]);
    EXPECT_FALSE(plain[window].contains("objectives"));
  }
}

TEST(Objective, SpikesDoNotAddUpToABreach) {
  const auto spiky = [](Nanos now) { return now % (3 * kSecond) < ms(20) ? ms(300) : ms(4); };
  const std::vector<Json> all = under("latency=200ms", {.work = spiky}, 12);
  EXPECT_EQ(course(all), "x..x..x..x..");
  EXPECT_EQ(all[9]["objectives"][0]["breached_s"], 1);
}

TEST(Objective, WithNoInputOnlyThroughputIsBreached) {
  const std::vector<Json> all = under(kAllFour, {.gap = Feed::during(8, 99, ms(20), ms(99'000))}, 20);
  for (const std::size_t objective : {0, 1, 3}) EXPECT_EQ(course(all, objective), std::string(20, '.')) << objective;
  EXPECT_EQ(all[19]["objectives"][3]["note"], "idle");
  EXPECT_EQ(all[19]["objectives"][2]["value"], 0);
  EXPECT_EQ(course(all, 2).substr(11), std::string(9, 'x'));
}

TEST(Objective, AHangBreachesLatencyAndProgressAsTimePasses) {
  const std::vector<Json> all = under("latency=4s,progress=6s", {.work = Feed::during(8, 99, ms(4), ms(99'000))}, 18);
  EXPECT_EQ(course(all, 0), "............xxxxxx");
  EXPECT_EQ(course(all, 1), "..............xxxx");
}

TEST(Objective, StepsOfManyWindowsHaveSteadyFigures) {
  const Feed job{.gap = Feed::steady(ms(7500)), .work = Feed::steady(ms(3000))};
  const std::vector<Json> all = under("latency=2s,throughput=10", job, 60);
  EXPECT_EQ(course(all, 0).substr(10), std::string(50, 'x'));
  for (const Json& report : std::span(all).subspan(16))
    EXPECT_NEAR(report["objectives"][1]["value"].get<double>(), 100 / 7.5, 1.2) << report["window"];
}

TEST(Objective, AStartAndAnEndAreNeitherMetNorBreached) {
  const std::vector<Json> all =
      under("throughput=3000,progress=3s", {.begins = ms(6000), .tells_backlog = false, .ends = true}, 12);
  EXPECT_EQ(course(all, 0), "???????....?");
  EXPECT_EQ(all[3]["objectives"][0]["note"], "starting");
  EXPECT_EQ(all[11]["objectives"][0]["note"], "ended");
  EXPECT_EQ(course(all, 1), "...xxx.....?");
}

TEST(Objective, OneThatIsNoLongerMeasuredIsLostButNotOneThatNeverWas) {
  const std::vector<Json> all = under("latency=1s", {.tells_latency_until = ms(4000)}, 9);
  ASSERT_EQ(course(all), ".....llll");
  EXPECT_EQ(all[8]["objectives"][0]["breached_s"], 4);
  EXPECT_EQ(course(under("backlog=500", {.tells_backlog = false}, 4)), "????");
}

TEST(Objective, NoneIsMetByAJobThatHasFallenSilent) {
  Script script = Feed().write(14);
  script[0].silent_from = script[1].silent_from = ms(8000);
  std::vector<SealedWindow> windows = held_to(kAllFour, script, 14);
  for (SealedWindow& window : std::span(windows).subspan(8)) window.spec.silent = {0, 1};
  const std::vector<Json> all = reports(windows);
  for (std::size_t objective = 0; objective < 4; ++objective) EXPECT_EQ(course(all, objective).substr(8), "llllll");

  for (SealedWindow& window : std::span(windows).subspan(8)) window.spec.terminated = {0, 1};
  EXPECT_EQ(course(reports(windows)).substr(8), "??????");
}

TEST(Objective, AJobThatCarriedOnWithoutAWorkerStillEnds) {
  Script script = Feed{.ends = true}.write(16, 3);
  script.run(2, 0, "score", 1);
  script.wait(2, ms(5));
  script[2].silent_from = ms(3000);
  std::vector<SealedWindow> windows = jobs::as_elastic(held_to("throughput=3000", script, 16));
  for (SealedWindow& window : std::span(windows).subspan(3)) window.spec.silent = {2};
  EXPECT_EQ(course(reports(windows)), "?..............?");
}

TEST(Objective, TheyAreStillMeasuredWhileTheClusterShedsLoad) {
  std::vector<SealedWindow> windows = held_to(kAllFour, Feed{.tells_latency_until = 0}.write(20), 20);
  for (SealedWindow& window : std::span(windows).subspan(8)) window.spec.shed = 6;
  const std::vector<Json> all = reports(windows);
  for (std::size_t objective = 0; objective < 4; ++objective)
    EXPECT_EQ(course(all, objective).substr(8), std::string(12, '.')) << all.back()["objectives"];
}

TEST(Objective, LatencyThatIsNotToldIsEstimatedFromPathsAndQueues) {
  Feed job{.work = Feed::during(10, 99, ms(4), ms(39))};
  const std::vector<Json> told = under("latency=1s", job, 22);
  job.tells_latency_until = 0;
  const std::vector<Json> all = under("latency=1s", job, 22);
  EXPECT_NEAR(all[8]["measures"]["latency"].get<double>(), 0.005, 0.002);
  EXPECT_NEAR(all[20]["measures"]["latency"].get<double>(), told[20]["measures"]["latency"].get<double>(), 0.2);
  EXPECT_EQ(course(all).substr(12), std::string(10, 'x'));
}

TEST(Objective, TheOperatorsReplaceTheJobsAndABadOneIsNamed) {
  std::vector<SealedWindow> windows = held_to("latency=1ms,backlog=many", Feed().write(4), 4);
  windows[2].spec.ordered_objectives = "progress=1m,for=5s";
  windows[3].spec.ordered_objectives = "none";
  windows[3].spec.settings[kLabelsSetting] = "tier=1,job=x";
  const std::vector<Json> all = reports(windows);
  EXPECT_EQ(all[1]["objectives"].size(), 1);
  EXPECT_THAT(all[1]["bad_settings"]["objectives"][0].get<std::string>(), HasSubstr("backlog=many"));
  EXPECT_EQ(all[2]["objectives"], Json::parse(R"([{"name":"progress","limit":60,"value":0,"met":true}])"));
  EXPECT_EQ(all[2]["objectives_for_s"], 5);
  EXPECT_FALSE(all[2].contains("bad_settings") || all[3].contains("objectives"));
  EXPECT_EQ(all[3]["labels"], Json({{"tier", "1"}}));
  EXPECT_EQ(all[3]["bad_settings"]["labels"].size(), 1);
}

}  // namespace
}  // namespace holdup::analysis
