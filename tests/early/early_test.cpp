// Early answers, as a reader gets them from a simulated cluster.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "cluster/records.hpp"
#include "early/lock_step_fixture.hpp"

namespace holdup::peer {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;

class Early : public LockStepFixture {
 protected:
  // Null if there is none.
  Json answer(const wire::Address& peer) {
    Node& node = peers.at(peer).node;
    std::optional<std::string> text;
    const auto read = [&]() -> wire::Task<> { text = co_await node.early_answer("job", published(peer)); };
    wire::Scope scope;
    scope.spawn(read());
    run_until([&] { return text.has_value(); }, 2 * kSecond);
    return text.value().empty() ? Json() : Json::parse(*text);
  }

  WindowId published(const wire::Address& peer) {
    const auto range = peers.at(peer).reports.range("job");
    return range ? range->last : 0;
  }

  std::vector<std::string> reports(std::size_t count) {
    std::vector<std::string> texts;
    for (const auto& report : peers.begin()->second.reports.read("job", 0, count)) texts.push_back(report.report());
    return texts;
  }

  // All that the peers say, each asked in turn, from now until that time: such as "slow_worker 2", or "-" for nothing.
  std::set<std::string> said_until(double time) {
    std::set<std::string> said;
    for (std::size_t turn = 0; now() < time; ++turn, world.run_for(130 * kMillisecond)) {
      const Json early = answer(std::next(peers.begin(), static_cast<std::ptrdiff_t>(turn % peers.size()))->first);
      const Json verdict = early.is_null() ? Json{{"kind", "-"}} : early["verdict"];
      said.insert(verdict.value("kind", "") + (verdict.contains("worker") ? " " + verdict["worker"].dump() : ""));
    }
    return said;
  }

  std::uint64_t counter(const wire::Address& peer, std::string_view name) {
    const std::vector<Counter> counters = peers.at(peer).node.status().counters;
    return std::ranges::find(counters, name, &Counter::name)->value;
  }
  std::uint64_t total(std::string_view name) { return counter("a", name) + counter("b", name) + counter("c", name); }
  wire::Address keeper() {
    return std::ranges::max({"a", "b", "c"}, {},
                            [&](const char* peer) { return counter(peer, "windows_analysed_early"); });
  }
};

TEST_F(Early, AJobWhoseReportsDoNotWaitCostsNoEarlyWork) {
  launch();
  at(5);
  EXPECT_EQ(total("windows_analysed_early"), 0);
  EXPECT_EQ(published("a"), first_window() + 3);
}

TEST_F(Early, BesideAFinishedProcessAFaultAndItsEndAreBothToldAtOnce) {
  fates[5].finishes = 1.5;
  fates[2] = {.slow_from = 5, .slow_until = 8};
  launch();
  at(3);
  EXPECT_THAT(said_until(6), ElementsAre("none"));
  at(7.8);
  const Json early = answer("a");
  EXPECT_THAT(said_until(9), ElementsAre("slow_worker 2"));
  at(10.8);
  EXPECT_THAT(said_until(11.5), ElementsAre("none"));
  EXPECT_LT(published("a"), first_window() + 5);
  EXPECT_EQ(early["early"], true);
  EXPECT_EQ(early["complete"], true);
  EXPECT_EQ(early["window"], first_window() + 6);
}

TEST_F(Early, TheReportOfAWindowThatGainedNoEventsReadsNoSliceAgain) {
  fates[5].finishes = 0.5;
  launch();
  at(8.8);
  const std::uint64_t loaded = total("slices_loaded"), published = total("reports_published");
  at(11.8);
  EXPECT_EQ(total("reports_published") - published, 3);
  EXPECT_NEAR(total("slices_loaded") - loaded, 3 * kSlicesPerWindow, 1);
}

TEST_F(Early, BesideLateTelemetryThereIsAnAccusationButNoAllClear) {
  fates[5].late_from = 3;
  fates[2].slow_from = 5;
  launch();
  at(3.5);
  EXPECT_THAT(said_until(6), ElementsAre("-"));
  at(7.9);
  EXPECT_EQ(answer("b")["missing"], Json::parse(R"([{"worker":5,"reason":"late"}])"));
  EXPECT_THAT(said_until(14), ElementsAre("slow_worker 2"));
  EXPECT_THAT(reports(8), testing::AllOf(testing::SizeIs(8), testing::Each(testing::HasSubstr(R"("complete":true)"))));
}

TEST_F(Early, NothingIsAnalysedWhileMostOfTheJobIsLate) {
  for (const WorkerId worker : {0, 1, 3, 4}) fates[worker].late_from = 2;
  launch();
  at(6);
  EXPECT_EQ(total("windows_analysed_early"), 0);
}

TEST_F(Early, AnAnswerDoesNotGiveWayToAnOlderReport) {
  fates[5].finishes = 0.5;
  fates[2].slow_from = 5;
  for (const WorkerId worker : {0, 1, 3, 4}) fates[worker].late_from = 8;
  launch();
  at(8.8);
  EXPECT_THAT(said_until(13), ElementsAre("slow_worker 2"));
}

TEST_F(Early, NorDoesItWhenTheNextResultMayNotBeShown) {
  fates[5].late_from = 0.5;
  fates[2] = {.slow_from = 9, .late_from = 12};
  launch();
  at(12.8);
  EXPECT_THAT(said_until(16), ElementsAre("slow_worker 2"));
}

TEST_F(Early, AWorkerThatHasOnlyLostTheClusterIsNotCalledSilent) {
  launch();
  at(4.5);
  cut_off(5);
  EXPECT_THAT(said_until(9), ElementsAre("-"));
  EXPECT_GT(total("windows_analysed_early"), 0);
}

TEST_F(Early, NorIsOneThatIsLateWhileTheJobWaitsForAnother) {
  fates[4].late_from = fates[5].freezes = 4;
  launch();
  at(6.9);
  const Json verdict = answer("a")["verdict"];
  EXPECT_EQ(verdict["worker"], 5);
  EXPECT_FALSE(verdict.contains("others"));
}

TEST_F(Early, ASilentProcessThatNobodyWaitsForIsASuspectAndNoCulprit) {
  fates[5].finishes = 4.5;
  launch();
  at(4.45);
  cut_off(5);
  at(7.45);
  const Json early = answer("a");
  ASSERT_FALSE(early.is_null());
  EXPECT_EQ(early["verdict"]["kind"], "unknown");
  EXPECT_EQ(early["complete"], false);
  ASSERT_EQ(early["suspects"].size(), 1);
  EXPECT_EQ(early["suspects"][0]["process"], "process5");
  EXPECT_THAT(early["suspects"][0].value("text", ""), testing::StartsWith("No events have come from process5 for "));
}

TEST_F(Early, AWorkerOfAnElasticJobThatHasNotRegisteredIsAbsent) {
  declared = 0;
  fates[5].late_from = 0;
  launch();
  EXPECT_THAT(said_until(4.9), ElementsAre("-"));
  EXPECT_GT(total("windows_analysed_early"), 0);
}

TEST_F(Early, AnElasticJobIsAnsweredBeforeItsFirstReport) {
  declared = 0;
  fates[2].slow_from = 4;
  launch();
  at(2.8);
  EXPECT_THAT(said_until(4), ElementsAre("none"));
  at(6.6);
  EXPECT_THAT(said_until(6.8), ElementsAre("slow_worker 2"));
  EXPECT_EQ(published("a"), 0);
}

// Two peers have the hello only on their disks, and the third is away.
TEST_F(Early, NoAnswerIsCompleteWhileAnAcknowledgedHelloIsOnlyOnDisks) {
  declared = 0;
  fates[5].finishes = 0.9;
  launch();
  at(0.85);
  cut_off(5);
  fabric.set_dark("b", true);
  for (const char* address : {"a", "c"}) restart_with_its_disk(address);
  for (at(2); now() < 9; world.run_for(300 * kMillisecond)) {
    const Json early = answer("c");
    EXPECT_TRUE(early.is_null() || early["complete"] == false) << now();
  }
  EXPECT_EQ(published("c"), 0);
  fabric.set_dark("b", false);
  at(16);
  EXPECT_EQ(Json::parse(reports(5).at(4))["missing"], Json::parse(R"([{"worker":5,"reason":"silent"}])"));
}

TEST_F(Early, AJobWithAllItsDeclaredWorkersIsAnsweredWithSuchHellosOutOfView) {
  fates[2].slow_from = 6;
  launch();
  at(2.5);
  fabric.set_dark("b", true);
  restart_with_its_disk("a");
  at(11);
  EXPECT_EQ(answer("c")["verdict"]["worker"], 2);
  EXPECT_LT(published("c"), first_window() + 3);
}

// Two peers have come back with empty disks, and the third is away.
TEST_F(Early, NorWhileItMayBeOutOfView) {
  declared = 0;
  fates[5].finishes = 0.9;
  fates[2].slow_from = 12;
  launch();
  at(0.85);
  cut_off(5);
  fabric.set_dark("b", true);
  for (const char* address : {"a", "c"}) start(address);
  at(2);
  for (; now() < 11; world.run_for(300 * kMillisecond)) {
    const Json early = answer("c");
    EXPECT_TRUE(early.is_null() || early["verdict"]["kind"] != "none") << now();
  }
  at(17);
  const Json early = answer("c");
  EXPECT_EQ(early["verdict"]["worker"], 2);
  EXPECT_EQ(early["complete"], false);
}

TEST_F(Early, AnotherPeerTakesOverTheChainOfOneThatIsLost) {
  fates[5].finishes = 0.5;
  fates[2].slow_from = 7;
  launch();
  at(7.9);
  fabric.set_dark(keeper(), true);
  peers.erase(keeper());
  at(10);
  EXPECT_THAT(said_until(11), ElementsAre("slow_worker 2"));
}

TEST_F(Early, AGroupedJobHasAChainOnlyWhileSomebodyAsks) {
  fleet_above = 0;
  for (const char* address : {"a", "b", "c"}) start(address);
  world.run_for(4 * kSecond);
  fates[5].finishes = 1.5;
  fates[2].slow_from = 12;
  launch();
  at(10);
  const std::uint64_t unasked = total("windows_analysed_early");
  at(14.5);
  EXPECT_EQ(total("windows_analysed_early"), unasked);
  EXPECT_THAT(said_until(16), ElementsAre("slow_worker 2"));
  at(47);
  const std::uint64_t asked = total("windows_analysed_early");
  at(50);
  EXPECT_EQ(total("windows_analysed_early"), asked);
}

TEST_F(Early, WorkIsGivenUpWhileReportsQueueForAnalysis) {
  fates[5].late_from = 0;
  fates[5].late_by = 1.5;
  for (auto& [address, peer] : peers)
    peer.loop.survey_time = 210 * kMillisecond;  // 70% of the time, with no early work
  launch();
  double worst_delay = 0;
  for (at(10); now() < 30; world.run_for(kSliceLength))
    worst_delay = std::max(worst_delay, now() - static_cast<double>(published("a") + 2 - first_window()));
  EXPECT_LT(worst_delay, 5);
  EXPECT_GT(total("windows_analysed_early"), 0);
}

// The parameter is whether the cluster is a fleet. It is away for 80 s, and slow to work those off.
class EarlyAfterOutage : public Early, public testing::WithParamInterface<bool> {
 protected:
  static constexpr double kBack = 95;

  void launch_and_lose_the_cluster() {
    if (GetParam()) fleet_above = 0;
    for (const char* address : {"a", "b", "c"}) start(address);
    world.run_for(4 * kSecond);
    launch();
    at(15);
    for (auto& [address, peer] : peers) peer.loop.pause();
    at(kBack);
    server.commit_time = 250 * kMillisecond;
    for (auto& [address, peer] : peers) peer.loop.resume();
  }
  double behind() { return now() - static_cast<double>(published("a") - first_window()); }
};

TEST_P(EarlyAfterOutage, ThePresentIsToldFirstAndEveryReportFollows) {
  fates[2] = {.slow_from = kBack - 10, .slow_until = kBack + 8};
  launch_and_lose_the_cluster();
  at(kBack + 4);
  EXPECT_THAT(said_until(kBack + 9), ElementsAre("slow_worker 2"));
  at(kBack + 11);
  EXPECT_THAT(said_until(kBack + 13), ElementsAre("none"));
  EXPECT_GT(behind(), 30);
  ASSERT_TRUE(run_until([&] { return behind() < 3; }, 100 * kSecond));
  const std::vector<std::string> all = reports(110);
  EXPECT_EQ(Json::parse(all.back())["window"], first_window() + 109);
  EXPECT_THAT(all, testing::Each(testing::HasSubstr(R"("complete":true)")));
}

TEST_P(EarlyAfterOutage, AProcessThatFinishedMeanwhileIsNotMissed) {
  fates[5].finishes = 18;
  launch_and_lose_the_cluster();
  at(kBack + 8);
  EXPECT_THAT(said_until(kBack + 12), ElementsAre("none"));
  EXPECT_GT(behind(), 30);
}

TEST_P(EarlyAfterOutage, AJobThatIsWellAndUnwatchedOnlyGetsALook) {
  launch_and_lose_the_cluster();
  at(kBack + 15);
  EXPECT_GT(behind(), 30);
  EXPECT_THAT(total("windows_analysed_early"), testing::AllOf(testing::Ge(3), testing::Le(8)));
}

TEST_P(EarlyAfterOutage, AJobThatLooksHarmedIsFollowedThoughNobodyAsks) {
  fates[2].slow_from = kBack - 10;
  launch_and_lose_the_cluster();
  at(kBack + 15);
  EXPECT_GE(total("windows_analysed_early"), 14);
}

INSTANTIATE_TEST_SUITE_P(, EarlyAfterOutage, testing::Bool());

// The parameter is for how many seconds the job is down.
class EarlyRelaunch : public Early, public testing::WithParamInterface<double> {};

TEST_P(EarlyRelaunch, IsToldWhileTheWindowsOfTheCrashStillWait) {
  launch();
  at(4.5);
  kill_job();
  const double back = 4.5 + GetParam();
  at(back);
  relaunch();
  for (at(back + 2); now() < back + 5; world.run_for(300 * kMillisecond)) {
    const Json early = answer("a");
    ASSERT_FALSE(early.is_null()) << now();
    EXPECT_EQ(early["generation"], 2);
    EXPECT_THAT(early["verdict"].value("kind", ""), testing::AnyOf("none", "unknown"));
  }
  EXPECT_LT(published("a"), first_window() + back);
}

// In new containers, so nothing shows that the old processes have gone.
TEST_P(EarlyRelaunch, UnderTheSameRunIsToldAsSoon) {
  launch();
  at(4.5);
  kill_job();
  const double back = 4.5 + GetParam();
  at(back);
  relaunch(RunName::same);
  for (at(back + 2); now() < back + 5; world.run_for(300 * kMillisecond)) {
    const Json early = answer("a");
    ASSERT_FALSE(early.is_null()) << now();
    EXPECT_GT(early["window"], first_window() + back - 1);
    EXPECT_EQ(early["verdict"]["kind"], "unknown");
  }
}

INSTANTIATE_TEST_SUITE_P(, EarlyRelaunch, testing::Values(2, 5.3, 20));

TEST_F(Early, AFaultIsNamedThoughTheProcessesOfTheLastLaunchAreStillListed) {
  fates[2].slow_from = 19;
  launch();
  at(4.5);
  kill_job();
  at(17);
  relaunch(RunName::same);
  at(21.8);
  EXPECT_THAT(said_until(23), ElementsAre("slow_worker 2"));
}

// The parameters are the tenth of a second in which it freezes, and the workers that the job declares.
class EarlyFreeze : public Early, public testing::WithParamInterface<std::tuple<int, std::uint32_t>> {};

TEST_P(EarlyFreeze, IsNamedWithinTwoSecondsAndUntilItsReportsTakeOver) {
  const double onset = fates[5].freezes = 4 + std::get<0>(GetParam()) * 0.1;
  declared = std::get<1>(GetParam());
  launch();
  at(onset + 2);
  EXPECT_THAT(said_until(14), ElementsAre("silent_worker 5"));
}

INSTANTIATE_TEST_SUITE_P(, EarlyFreeze, testing::Combine(testing::Range(0, 10), testing::Values(6, 0)));

// One story, told twice.
class Story : Early {
 public:
  explicit Story(bool answers_early) {
    early_answers = answers_early;
    for (const char* address : {"a", "b", "c"}) start(address);
    world.run_for(4 * kSecond);
    fates = {Fate{}, {.slow_from = 3}, {}, {.freezes = 7.5}, {.late_from = 2.5, .late_by = 3}, {.finishes = 1.5}};
    launch();
    at(16.5);
  }
  using Early::reports;
  using Early::total;

 private:
  void TestBody() override {}
};

TEST(EarlyAnswers, LeaveTheReportsAsTheyAreWithout) {
  Story with(true), without(false);
  EXPECT_GT(with.total("windows_analysed_early"), 10);
  EXPECT_EQ(without.total("windows_analysed_early"), 0);
  EXPECT_EQ(with.reports(10).size(), 10);
  EXPECT_EQ(with.reports(10), without.reports(10));
}

// The hello's window cannot be sealed, though every peer answers.
TEST_F(Early, AnAnswerListsAProcessThatOnlyTheDisksKnowOf) {
  declared = 0;
  fates[5].finishes = 0.9;
  fates[2].slow_from = 6;
  launch();
  at(0.85);
  cut_off(5);
  server.holds_up = [](const ledger::Transaction& each) {
    return std::ranges::count(each.writes, cluster::keys::job("job"), &ledger::Write::key) > 0 ? 3600 * kSecond : 0;
  };
  for (const char* address : {"a", "b", "c"}) restart_with_its_disk(address);
  at(11);
  EXPECT_EQ(answer("c")["missing"], Json::parse(R"([{"worker":5,"reason":"late"}])"));
}

}  // namespace
}  // namespace holdup::peer
