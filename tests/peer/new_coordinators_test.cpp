// What becomes of vouches when one coordinator follows or joins another.
#include "analysis/open_bugs.hpp"
#include "peer/elastic_fixture.hpp"

namespace holdup::peer {
namespace {

TEST_F(Coordinated, ASuccessorDoesNotHideWhatTheLastCoordinatorVouchedFor) {
  at(0.5);
  driver.vouch(20);
  cut_off(launch(run, {20}));
  at(2.55);
  kill(driver);
  at(3.5);
  take_over();
  EXPECT_EQ(amiss_through(64),
            "0-1: 20 silent; 2: 0 silent, 20 silent; 3: 0 silent, 10 replaced, 20 silent, 0 expired; 4-60: 10 "
            "replaced, 20 silent; 61: 10 replaced, 20 silent, 20 expired; 62: 10 replaced");
  EXPECT_LT(sealed_after(70), 0.5);
}

TEST_F(Coordinated, NorDoesALongOutageInWhichItDies) {
  at(0.5);
  driver.vouch(20);
  cut_off(launch(run, {20}));
  at(8.5);
  kill_peers();
  at(73.5);
  kill(driver);
  at(75.5);
  start_peers();
  for (const int window : {70, 80}) EXPECT_TRUE(report(window).lists(20)) << window;
}

TEST_F(Coordinated, NorDoesANewRun) {
  at(0.5);
  driver.vouch(20);
  at(2.55);
  kill(driver);
  kill(executor);
  at(3.5);
  launch({"2", 0}, {0, 10, 11});
  EXPECT_THAT(amiss_through(64), testing::EndsWith("-60: 20 replaced; 61: 20 replaced, 20 expired"));
}

TEST_F(Coordinated, ANewCoordinatorsVouchPassesToAProcessThatStartsAfterIt) {
  at(1.3);
  driver.finish();
  at(2.3);
  take_over();
  at(3.3);
  launch(run, {12});
  at(4.5);
  kill(executor);
  EXPECT_EQ(amiss_through(7), "4: 10 silent, 11 silent, 10 expired, 11 expired");
}

TEST_F(Coordinated, AProcessThatANewCoordinatorDidNotKnowLeavesItsLaterVouchInDoubt) {
  at(1.5);
  kill(driver);
  Source& successor = take_over_unaware();
  at(70.5);
  successor.vouch(10, 10);
  Source& next = launch(run, {12});
  cut_off(next);
  at(140.5);
  reconnect(next);
  EXPECT_THAT(amiss_through(139), testing::EndsWith("; 70-139: 10 replaced"));
  EXPECT_LT(longest_wait(90, 139), 0.5);
  EXPECT_TRUE(report(145).complete);
}

TEST_F(Coordinated, SoDoesOneThatHadOtherNumbersAndTheNextCoordinatorInheritsTheDoubt) {
  at(1.5);
  kill(driver);
  Source& second = take_over(11);
  cut_off(launch(run, {12}));
  at(5.5);
  kill(second);
  take_over(11);
  at(80.5);
  executor.finish();
  EXPECT_THAT(amiss_through(83), testing::EndsWith("-79: 11 replaced; 80-83: 11 silent"));
}

TEST_F(Coordinated, ThatDoubtLastsThoughTheProcessOpenedAfterItsCoordinatorHadClosed) {
  at(0.5);
  driver.vouch(20, 10);
  at(1.5);
  driver.finish();
  at(2.5);
  launch(run, {21});
  at(3.5);
  take_over(21, 4);
  cut_off(launch(run, {22}));
  EXPECT_TRUE(report(25).lists(21));
}

TEST_F(Coordinated, OneThatItsLastCoordinatorReleasedDoesSoForTwentySeconds) {
  at(1.3);
  driver.finish();
  at(2.3);
  take_over();
  EXPECT_EQ(amiss_through(30), "2-21: 10 replaced");
}

TEST_F(Coordinated, AVouchInDoubtIsWaitedForAtFirstAndTheEarlierUserNeverStandsIn) {
  at(1.3);
  driver.finish();
  Source& successor = take_over_unaware();
  at(12.3);
  successor.vouch(10, 10);
  at(13.3);
  Source& next = launch(run, {12}, 3);
  EXPECT_EQ(amiss_through(16), "");
  cut_off(next);
  EXPECT_TRUE(report(90).lists(10));
}

TEST_F(Coordinated, AVouchDoesNotPassToAProcessThatStartsAfterItsDismissal) {
  at(1.3);
  driver.finish();
  at(2.3);
  Source& successor = take_over();
  at(3.5);
  kill(executor);
  successor.dismiss(10, Dismissal::stopped);
  at(5.5);
  Source& next = launch(run, {12});
  at(7.5);
  cut_off(next);
  EXPECT_TRUE(report(9).lists(12));
}

TEST_F(Coordinated, TheEarlierUserDoesNotEndADoubtByOpeningAWorker) {
  at(1.5);
  kill(driver);
  Source& successor = take_over_unaware();
  at(3.5);
  successor.vouch(15, 10);
  at(3.7);
  executor.open(16);
  EXPECT_TRUE(report(6).lists(15));
}

TEST_F(Coordinated, AStandbysVouchAfterTheFirstCoordinatorsDeathIsInDoubt) {
  Source& standby = launch(run, {1});
  standby.coordinate();
  at(0.5);
  driver.vouch(20, 10);
  launch(run, {20});
  at(2.5);
  kill(driver);
  at(4.5);
  standby.vouch(20, 10);
  EXPECT_TRUE(report(6).lists(20));
}

TEST_F(Coordinated, AProcessMayFinishAfterOneCoordinatorClosedAndTheNextCrashed) {
  Source* last = &driver;
  for (const double time : {1.5, 4.5}) {
    at(time);
    last == &driver ? last->finish() : kill(*last);
    at(time + 0.3);
    last = &take_over();
  }
  at(12.5);
  executor.finish();
  last->dismiss(10, Dismissal::stopped);
  for (int window = 12; window <= 16; ++window) EXPECT_FALSE(report(window).lists(10)) << window;
}

// Every statement is as in a correct failover.
TEST_F(Coordinated, AVouchThatRepeatsAnEarlierOneMayStillMeanAnotherProcess) {
  at(1.5);
  kill(driver);
  take_over();
  cut_off(launch(run, {12}));
  EXPECT_EQ(amiss_through(60), "1: 0 silent, 10 replaced, 0 expired; 2-60: 10 replaced");
  EXPECT_LT(longest_wait(13, 60), 0.5);
  EXPECT_OPEN_BUG(309, report(65).complete, testing::IsFalse());
}

TEST_F(Coordinated, ItPassesToThatProcessOnceThatIsHeard) {
  at(1.5);
  kill(driver);
  take_over();
  at(12.5);
  launch(run, {12});
  at(15.5);
  executor.finish();
  EXPECT_TRUE(report(3).lists(10));
  for (int window = 12; window <= 20; ++window) EXPECT_TRUE(report(window).complete) << window;
}

TEST_F(Coordinated, AProcessMayFinishUnderANewCoordinator) {
  at(1.5);
  kill(driver);
  take_over();
  at(9.5);
  executor.finish();
  for (int window = 9; window <= 20; ++window) EXPECT_FALSE(report(window).lists(10)) << window;
}

TEST_F(Coordinated, OrWhileItsCoordinatorIsCutOff) {
  at(1.5);
  cut_off(driver);
  at(2.5);
  driver.vouch(20, 10);
  launch(run, {20}).finish();
  at(15.5);
  reconnect(driver);
  for (int window = 1; window <= 18; ++window) EXPECT_FALSE(report(window).lists(20)) << window;
}

TEST_F(Coordinated, TwoCoordinatorsMayVouchForOneProcess) {
  at(1.5);
  Source& second = launch(run, {1});
  second.vouch(10, 10);
  second.coordinate();
  at(4.5);
  driver.dismiss(10, Dismissal::stopped);
  at(6.5);
  cut_off(executor);
  EXPECT_EQ(amiss_through(9), "6-9: 10 silent, 11 silent");
}

// Two coordinators in turn call `coordinate` and then vouch for one block, each for a process of its own.
class RestartedCoordinator : public Elastic {
 protected:
  // The first waits 0.25 s between its calls.
  bool lists_the_unheard_process(double wait) {
    at(0.25);
    driver.coordinate();
    at(0.5);
    driver.vouch(10, 10);
    launch(run, {10});
    at(2.5);
    driver.finish();
    Source& successor = launch(run, {0});
    at(4.25);
    successor.coordinate();
    at(4.25 + wait);
    successor.vouch(10, 10);
    cut_off(launch(run, {11}));
    return report(10).lists(10);
  }
};

TEST_F(RestartedCoordinator, LeavesItsVouchInDoubt) { EXPECT_TRUE(lists_the_unheard_process(0.5)); }

TEST_F(RestartedCoordinator, DoesSoThoughItTakesAsLongAsTheLast) { EXPECT_TRUE(lists_the_unheard_process(0.25)); }

}  // namespace
}  // namespace holdup::peer
