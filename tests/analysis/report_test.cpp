#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "analysis/judge/past.hpp"
#include "analysis/script.hpp"
#include "base/base64.hpp"
#include "base/hash.hpp"

namespace holdup::analysis {
namespace {

Script busy_workers(WorkerId workers) {
  Script script(workers);
  for (WorkerId worker = 0; worker < workers; ++worker) script.run(worker, 0, "op");
  return script;
}

Json only(WorkerId worker, const char* reason) { return Json::array({{{"worker", worker}, {"reason", reason}}}); }

TEST(Missing, TheTimeOfAJobThatWasKilledIsUnknownAndItsProcessStaysNamed) {
  Script script = busy_workers(2);
  for (WorkerId id = 0; id < 2; ++id) {
    script[id].names = {"", "tm-1", "rack4"};
    script[id].silent_from = ms(2000);
  }
  const Json last = reports(script, 30).back();
  EXPECT_EQ(last["path"], Json::array({{{"kind", "unknown"}, {"worker", 0}, {"share", 1}}}));
  EXPECT_THAT(last["verdict"]["text"].get<std::string>(), testing::HasSubstr("2 of 2 workers, in tm-1 on rack4"));
}

TEST(Missing, ASilentWorkerIsListedAndKeepsItsNames) {
  Script script = busy_workers(3);
  script[1].names = {"one", "pod", "rack"};
  script[1].silent_from = ms(1950);
  const std::vector<Json> all = reports(script, 4);
  EXPECT_TRUE(all[0]["complete"]);
  EXPECT_EQ(all[1]["missing"], only(1, "silent"));
  EXPECT_EQ(all[3]["missing"], only(1, "silent"));
  EXPECT_FALSE(all[3]["complete"]);
  EXPECT_EQ(all[3]["workers"][1]["process"], "pod");
}

TEST(Verdict, APastThatNamesAWorkerOutsideTheJobIsForgotten) {
  const std::vector<SealedWindow> windows = busy_workers(3).cut(2);
  Json previous = Json::parse(report_bytes({windows[0]}).front());
  previous["state"]["past"] = to_base64(pack(Past{.incident{.finding{.witness{7, kNobody}}}}));
  EXPECT_EQ(Json::parse(report_bytes({windows[1]}, {}, previous.dump()).front())["verdict"]["kind"], "none");
}

TEST(Verdict, AJudgeThatFailsCostsOneVerdictAndNoReport) {
  const std::vector<SealedWindow> windows = busy_workers(3).cut(3);
  Json poisoned = Json::parse(report_bytes({windows[0]}).front());
  poisoned["state"]["past"] = to_base64(pack(Past{.tracks{Track()}}));
  std::vector<std::string> later;
  EXPECT_NONFATAL_FAILURE(later = report_bytes({windows[1], windows[2]}, {}, poisoned.dump()), "the judge failed");
  const Json failed = Json::parse(later[0]), next = Json::parse(later[1]);
  EXPECT_EQ(failed["verdict"]["kind"], "unknown");
  EXPECT_EQ(failed["previous"], poisoned["digest"]);
  EXPECT_TRUE(failed["complete"]);
  EXPECT_EQ(next["verdict"]["kind"], "none");
}

TEST(Missing, AWorkerThatEndedIsNot) {
  Script script = busy_workers(2);
  script.add(1, ms(250), Kind::end);
  for (const Json& report : reports(script, 3)) {
    EXPECT_TRUE(report["complete"]);
    EXPECT_TRUE(report["workers"][1]["ended"]);
  }
}

TEST(Missing, AGapCountsInEveryWindowThatItSpans) {
  Script script = busy_workers(3);
  script.add(0, ms(900), Kind::lost, 0, 12);
  script.run(0, ms(2100), "op");
  const std::vector<Json> all = reports(script, 4);
  EXPECT_EQ(all[0]["missing"][0]["events"], 12);
  EXPECT_EQ(all[1]["missing"], only(0, "dropped"));
  EXPECT_EQ(all[2]["missing"], only(0, "dropped"));
  EXPECT_TRUE(all[3]["complete"]);
}

TEST(Missing, ATraceThatStopsWithoutAnEndIsSilent) {
  Script script = busy_workers(3);
  script.add(2, ms(990), Kind::lost);
  EXPECT_EQ(reports(script, 1)[0]["missing"], only(2, "silent"));
}

TEST(Missing, ALateStartIsNoGap) {
  Script script(2);
  script.run(0, 0, "op");
  script.run(1, ms(1500), "op");
  for (const Json& report : reports(script, 2)) EXPECT_TRUE(report["complete"]);
}

TEST(Missing, ARestartDoesNotHideTheCrashedLifesGap) {
  Script script = busy_workers(3);
  script[1].silent_from = ms(500);
  script.run(script.add_incarnation(1), ms(2300), "op");
  const std::vector<Json> all = reports(script, 4);
  for (int window = 0; window < 3; ++window) {
    EXPECT_EQ(all[window]["missing"], only(1, "silent"));
    EXPECT_FALSE(all[window].contains("conflicts"));
  }
  EXPECT_TRUE(all[3]["complete"]);
}

TEST(Missing, ARelaysLossInAnEarlierProcessEndsNoDeadWorker) {
  Script script = busy_workers(3);
  script[1].silent_from = ms(500);
  std::vector<SealedWindow> windows = script.cut(3);
  windows[1].slices[0].push_back(segment::encode({.header = {first_slice(kFirstWindow + 1), {1, 9}},
                                                  .events = {{.kind = Kind::lost, .value = 1}, {.kind = Kind::end}}}));
  EXPECT_EQ(reports(windows)[2]["missing"], only(1, "silent"));
}

TEST(Missing, SilenceIsNotChargedToTheProcessThatTookOver) {
  for (Nanos birth = ms(3000); birth < ms(4000); birth += ms(50)) {
    SCOPED_TRACE(birth);
    Script script = busy_workers(3);
    script[1].names.process = "killed";
    script[1].silent_from = ms(1500);
    const std::size_t heir = script.add_incarnation(1);
    script[heir].names.process = "relaunched";
    script.run(heir, birth, "op");
    const std::vector<Json> all = reports(script, 5);
    for (int window = 0; window < 4; ++window) EXPECT_EQ(all[window]["workers"][1]["process"], "killed") << window;
    EXPECT_EQ(all[4]["workers"][1]["process"], "relaunched");
  }
}

TEST(Missing, SilenceIsNotChargedToAProcessThatHadEnded) {
  Script script = busy_workers(3);
  script[1].names.process = "ended";
  script.add(1, ms(1500), Kind::end);
  const std::size_t heir = script.add_incarnation(1);
  script[heir].names.process = "killed";
  script.run(heir, ms(3300), "op");
  script[heir].silent_from = ms(3700);
  const std::vector<Json> all = reports(script, 5);
  for (const int window : {3, 4}) {
    EXPECT_EQ(all[window]["missing"], only(1, "silent"));
    EXPECT_EQ(all[window]["workers"][1]["process"], "killed") << window;
  }
}

TEST(Missing, AnotherLaunchsRefusedWorkersAreListedAndDoNotCloudTheVerdict) {
  Script script = busy_workers(5);
  script.add(1, ms(500), Kind::lost, 0, 3);
  script.run(1, ms(510), "op");
  std::vector<SealedWindow> windows = script.cut(1);
  const Json undisturbed = reports(windows)[0];
  windows[0].spec.refused = {0, 1, 2, 8};
  const Json report = reports(windows)[0];
  EXPECT_EQ(report["missing"],
            Json({only(0, "refused")[0], undisturbed["missing"].at(0), only(2, "refused")[0], only(8, "refused")[0]}));
  EXPECT_EQ(report["verdict"], undisturbed["verdict"]);
}

TEST(Missing, ARestartAfterAnEndIsWhole) {
  Script script = busy_workers(1);
  script.add(0, ms(320), Kind::end);
  script.run(script.add_incarnation(0), ms(370), "op");
  const Json report = reports(script, 1)[0];
  EXPECT_TRUE(report["complete"]);
  EXPECT_FALSE(report.contains("conflicts"));
  EXPECT_EQ(report["workers"][0]["busy"], 0.95);
}

TEST(Missing, OverlappingLivesAreBothCountedAndBothMissed) {
  Script script = busy_workers(3);
  script.run(0, ms(410), "op");
  script.add(0, ms(450), Kind::end);
  const std::size_t twin = script.add_incarnation(0);
  script.run(twin, ms(100), "op");
  script[twin].silent_from = ms(500);
  const Json report = reports(script, 1)[0];
  EXPECT_EQ(report["conflicts"], Json::array({0}));
  EXPECT_EQ(report["workers"][0]["events"], 3);
  EXPECT_EQ(report["missing"], only(0, "silent"));
}

TEST(Missing, OneOfTwoLivesCannotStandForTheOther) {
  for (const Nanos crash : {ms(1000), ms(1500)}) {
    Script script = busy_workers(3);
    const std::size_t twin = script.add_incarnation(0);
    script.run(twin, 0, "op");
    script[twin].silent_from = crash;
    const std::vector<Json> all = reports(script, 3);
    EXPECT_EQ(all[0]["missing"], Json::array());
    EXPECT_EQ(all[1]["missing"], only(0, "silent"));
    EXPECT_TRUE(all[2]["complete"]);
  }
}

TEST(Missing, ALifeThatIsShutOutDoesNotMakeItsWorkerSilent) {
  Script script = busy_workers(3);
  const std::size_t twin = script.add_incarnation(0);
  script.run(twin, 0, "op");
  script[twin].silent_from = ms(1200);
  std::vector<SealedWindow> windows = script.cut(2);
  windows[1].spec.refused = {0};
  EXPECT_EQ(reports(windows)[1]["missing"], only(0, "refused"));
}

TEST(Missing, ASegmentThatCannotBeDecodedIsDropped) {
  std::vector<SealedWindow> windows = busy_workers(3).cut(1);
  Blob& blob = windows[0].slices[0][1];
  blob = blob.part(0, blob.size() - 1);
  const Json report = reports(windows)[0];
  EXPECT_EQ(report["missing"], only(1, "dropped"));
  EXPECT_EQ(report["events"], 3);
}

TEST(Report, SaysWhenDataWasGivenUp) {
  std::vector<SealedWindow> windows = busy_workers(1).cut(1);
  windows[0].spec.given_up = true;
  const Json report = reports(windows)[0];
  EXPECT_TRUE(report["given_up"]);
  EXPECT_FALSE(report["complete"]);
}

TEST(Report, KeepsUsersTextAndShowsClockOffsets) {
  const std::string text = R"(<b>"a\b" é {0})";
  Script script(1);
  script.run(0, 0, text);
  script[0].names = {text, text, text};
  script[0].clock.offset = ms(-3);
  const Json worker = reports(script, 2)[1]["workers"][0];
  EXPECT_EQ(worker["op"], text);
  EXPECT_EQ(worker["host"], text);
  EXPECT_EQ(worker["clock_offset_us"], -3000);
}

TEST(Report, DigestsChainAcrossGenerationsButLivesDoNot) {
  Script script = busy_workers(2);
  script.add(1, ms(100), Kind::end);
  std::vector<SealedWindow> windows = script.cut(2);
  windows[1].spec.generation = 2;
  windows[1].spec.earliest = windows[1].spec.window;
  const std::vector<std::string> bytes = report_bytes(windows);
  const Json first = Json::parse(bytes[0]);
  const Json second = Json::parse(bytes[1]);
  EXPECT_EQ(first["digest"], fmt::format("{:016x}", hash(bytes[0].substr(0, bytes[0].rfind(R"(,"digest")")))));
  EXPECT_EQ(first["previous"], "");
  EXPECT_EQ(second["previous"], first["digest"]);
  EXPECT_EQ(second["missing"], only(1, "silent"));
}

TEST(Report, LongNamesAreCutSoThatTheLedgerTakesIt) {
  Script script = busy_workers(1000);
  for (WorkerId worker = 0; worker < 1000; ++worker) {
    const std::string name = std::to_string(worker) + std::string(1000, 'n');
    script[worker].names = {"worker " + name, "process " + name, "host"};
  }
  const std::string bytes = report_bytes(script.cut(1))[0];
  EXPECT_LT(bytes.size(), 768 * kKiB);
  const Json last = Json::parse(bytes)["workers"].back();
  EXPECT_TRUE(last["name"].get<std::string>().starts_with("worker 999nnn"));
  EXPECT_EQ(last["host"], "host");
}

TEST(Report, ALongPathIsSummedUpAndStaysSmall) {
  const std::string bytes = report_bytes(busy_workers(1000).cut(2))[1];
  const Json path = Json::parse(bytes)["path"];
  EXPECT_EQ(path.size(), 32);
  EXPECT_EQ(path[0], Json({{"kind", "other"}, {"share", 0.969}}));
  EXPECT_LT(bytes.size(), 80'000);
}

}  // namespace
}  // namespace holdup::analysis
