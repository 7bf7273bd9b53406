// A block of worker numbers must name one process for good. A coordinator that gives one out again hides nobody.
#include "peer/elastic_fixture.hpp"

namespace holdup::peer {
namespace {

// The executor has the ten numbers from 10. The block that is given out again is the same, a part, shifted or wider.
class ReusedBlock : public Coordinated, public testing::WithParamInterface<std::pair<WorkerId, WorkerId>> {
 protected:
  // Vouches for a process that cannot reach the cluster.
  void reuse(Source& coordinator) {
    coordinator.vouch(GetParam().first, GetParam().second);
    cut_off(launch(run, {12}));
  }
  void expect_listed(int from) {
    for (int window = from; window <= from + 130; ++window)
      ASSERT_TRUE(report(window).lists(GetParam().first)) << window;
  }
};
INSTANTIATE_TEST_SUITE_P(Shapes, ReusedBlock,
                         testing::Values(std::pair(10, 10), std::pair(11, 4), std::pair(12, 10), std::pair(5, 30)));

TEST_P(ReusedBlock, IsNotAnsweredByTheGoodbyeOfItsLastUser) {
  at(1.3);
  executor.finish();
  driver.dismiss(10, Dismissal::stopped);
  reuse(driver);
  expect_listed(1);
}

TEST_P(ReusedBlock, NorByAUserThatRunsOnLongAfterItsDismissal) {
  at(1.3);
  driver.dismiss(10, Dismissal::stopped);
  at(70.3);
  reuse(driver);
  executor.open(13);
  expect_listed(70);
}

TEST_P(ReusedBlock, NorByOneThatComesBackAfterItsDismissal) {
  at(1.3);
  cut_off(executor);
  driver.dismiss(10, Dismissal::lost);
  at(80.3);
  reuse(driver);
  reconnect(executor);
  expect_listed(80);
}

TEST_P(ReusedBlock, NorByOneThatACoordinatorLeftAsItCrashed) {
  at(1.5);
  kill(driver);
  Source& successor = launch(run, {0});
  reuse(successor);
  successor.coordinate();
  expect_listed(1);
}

TEST_P(ReusedBlock, NorByOneThatACoordinatorLeftAsItClosed) {
  at(1.3);
  driver.finish();
  at(2.3);
  reuse(take_over_unaware());
  at(30.5);
  executor.finish();
  expect_listed(2);
}

// Nothing tells this from the last story. But nothing says that the process which finished has failed, either.
TEST_F(Coordinated, AProcessThatIsVouchedForAgainAndFinishesIsNotCalledSilent) {
  at(1.5);
  kill(driver);
  Source& successor = take_over_unaware();
  successor.vouch(10, 10);
  at(9.3);
  executor.finish();
  at(13.3);
  successor.dismiss(10, Dismissal::stopped);
  for (int window = 9; window <= 13; ++window) EXPECT_EQ(report(window).missing.at(10), "replaced") << window;
  EXPECT_TRUE(report(14).complete);
}

TEST_F(Coordinated, ABlockThatWasOnlyAdoptedIsListedIfItIsGivenOutAgain) {
  at(1.3);
  driver.vouch(20, 10, true);
  at(3.3);
  driver.dismiss(20, Dismissal::stopped);
  at(3.6);
  driver.vouch(20, 10);
  cut_off(launch(run, {22}));
  for (const int window : {3, 4, 5, 130}) EXPECT_TRUE(report(window).lists(20)) << window;
}

TEST_F(Coordinated, ABlocksNextUserDoesNotAnswerForOneThatWasNeverHeard) {
  at(1.5);
  driver.vouch(20, 10);
  Source& unheard = launch(run, {20});
  cut_off(unheard);
  at(4.5);
  kill(unheard);
  driver.dismiss(20, Dismissal::lost);
  driver.vouch(20, 10);
  launch(run, {20});
  for (int window = 1; window <= 5; ++window) EXPECT_FALSE(report(window).complete) << window;
}

TEST_F(Coordinated, ADismissalDoesNotCoverABlocksNextUser) {
  at(1.3);
  driver.dismiss(10, Dismissal::stopped);
  kill(executor);
  driver.vouch(10, 10);
  Source& next = launch(run, {12});
  at(5.5);
  cut_off(next);
  EXPECT_TRUE(report(130).lists(12));
}

TEST_F(Coordinated, ABlockIsFreeOnceItsProcessHasSaidGoodbyeAndBeenDismissed) {
  at(1.3);
  executor.finish();
  driver.dismiss(10, Dismissal::stopped);
  at(3.3);
  driver.vouch(5, 30);
  Source& wider = launch(run, {25, 12}, 5);
  at(12.5);
  kill(wider);
  EXPECT_EQ(amiss_through(8), "7-8: 12 silent, 25 silent");
  EXPECT_THAT(report(8).terminated, testing::IsEmpty());
}

// As when $HOLDUP_RUN is the same for every launch. The last executor says goodbye, or is killed on another machine.
class SameRun : public Lives, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Killed, SameRun, testing::Bool());

TEST_P(SameRun, MayBeLaunchedAgainWithTheSameBlocksOnceItsCoordinatorHasClosed) {
  for (const double time : {0.0, 10.0}) {
    at(time);
    Source& driver = launch({"same", 0}, {0});
    driver.vouch(10, 10);
    driver.coordinate();
    ++machine;
    Source& executor = launch({"same", 0}, {time == 0 ? 10U : 11U});
    ++machine;
    at(time + 6.5);
    driver.finish();
    GetParam() ? kill(executor) : executor.finish();
  }
  for (int window = 11; window <= 15; ++window) EXPECT_TRUE(report(window).complete) << window;
}

TEST_F(Coordinated, AProcessMayFinishJustBeforeItsVouch) {
  at(1.2);
  launch(run, {20}).finish();
  at(1.6);
  driver.vouch(20, 10);
  EXPECT_EQ(amiss_through(4), "");
}

}  // namespace
}  // namespace holdup::peer
