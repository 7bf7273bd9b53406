// What becomes of vouches when one coordinator follows or joins another.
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
  Source& successor = take_over();
  at(130.5);
  successor.vouch(20, 1, true);
  successor.dismiss(20, Dismissal::stopped);
  EXPECT_EQ(amiss_through(134),
            "0-1: 20 silent; 2: 0 silent, 20 silent; 3: 0 silent, 20 silent, 0 expired; 4-129: 20 silent; 130: 20 "
            "silent, 20 expired");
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
  for (const int window : {70, 80, 200}) EXPECT_TRUE(report(window).lists(20)) << window;
}

TEST_F(Coordinated, ANewRunListsThemForAsLongAsItListsTheirCoordinator) {
  at(0.5);
  driver.vouch(20);
  at(2.55);
  kill(driver);
  kill(executor);
  at(3.5);
  machine = 2;
  launch({"2", 0}, {0, 10, 11});
  EXPECT_TRUE(report(60).lists(20));
  EXPECT_TRUE(report(64).complete);
}

TEST_F(Coordinated, AFailoverCostsOnlyTheWindowsInWhichTheCoordinatorIsMissing) {
  at(1.5);
  kill(driver);
  Source& successor = take_over();
  at(9.5);
  kill(executor);
  successor.dismiss(10, Dismissal::stopped);
  EXPECT_EQ(amiss_through(12), "1: 0 silent, 0 expired; 9: 10 silent, 11 silent, 10 expired, 11 expired");
  EXPECT_LT(longest_wait(8, 8), 0.5);
}

TEST_F(Coordinated, AnAdoptedProcessIsNoLongerReleased) {
  at(1.3);
  driver.finish();
  at(2.3);
  take_over();
  at(12.5);
  cut_off(executor);
  EXPECT_EQ(amiss_through(90), "12-90: 10 silent, 11 silent");
  EXPECT_THAT(report(13).terminated, testing::IsEmpty());
}

TEST_F(Coordinated, NorIsItDismissedAnyLonger) {
  at(1.5);
  cut_off(executor);
  driver.dismiss(10, Dismissal::lost);
  at(10.5);
  driver.finish();
  take_over();
  for (const int window : {11, 100}) EXPECT_TRUE(report(window).lists(10)) << window;
}

TEST_F(Coordinated, AProcessThatIsAdoptedAndNeverHeardIsListed) {
  at(1.5);
  kill(driver);
  take_over().vouch(20, 10, true);
  EXPECT_EQ(amiss_through(70), "1: 0 silent, 20 silent, 0 expired; 2-70: 20 silent");
}

TEST_F(Coordinated, ALaterAdoptionDoesNotUnlistItMeanwhile) {
  at(1.5);
  kill(driver);
  Source& second = take_over();
  second.vouch(20, 10, true);
  at(2.5);
  second.finish();
  at(6.5);
  take_over().vouch(20, 10, true);
  for (int window = 1; window <= 8; ++window) EXPECT_TRUE(report(window).lists(20)) << window;
}

TEST_F(Coordinated, NorOneThatWasLostUnheardBeforeThatAdoption) {
  at(1.2);
  cut_off(executor);  // so that the window is sealed late, when the adoption is known
  driver.vouch(20, 10);
  at(1.5);
  driver.dismiss(20, Dismissal::lost);
  at(2.1);
  driver.finish();
  at(2.5);
  take_over().vouch(20, 10, true);
  EXPECT_TRUE(report(1).lists(20));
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
  for (int window = 0; window <= 16; ++window) EXPECT_FALSE(report(window).lists(10)) << window;
}

TEST_F(Coordinated, AProcessMayFinishUnderANewCoordinator) {
  at(1.5);
  kill(driver);
  take_over();
  at(9.5);
  executor.finish();
  for (int window = 0; window <= 20; ++window) EXPECT_FALSE(report(window).lists(10)) << window;
}

TEST_F(Coordinated, OrWhileItsCoordinatorIsCutOff) {
  at(1.5);
  cut_off(driver);
  at(2.5);
  driver.vouch(20, 10);
  launch(run, {20}).finish();
  at(3.5);
  driver.dismiss(20, Dismissal::stopped);
  at(15.5);
  reconnect(driver);
  for (int window = 1; window <= 18; ++window) EXPECT_FALSE(report(window).lists(20)) << window;
}

TEST_F(Coordinated, TheCloseOfOneOfTwoCoordinatorsReleasesNobodyThatTheOtherHas) {
  at(1.5);
  Source& second = launch(run, {1});
  second.vouch(10, 10, true);
  second.coordinate();
  at(4.5);
  driver.finish();
  at(6.5);
  cut_off(executor);
  EXPECT_EQ(amiss_through(9), "6-9: 10 silent, 11 silent");
  EXPECT_THAT(report(9).terminated, testing::IsEmpty());
}

}  // namespace
}  // namespace holdup::peer
