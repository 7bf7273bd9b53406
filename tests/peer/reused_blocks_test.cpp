// A block of worker numbers that passes from one process to another.
#include "peer/elastic_fixture.hpp"

namespace holdup::peer {
namespace {

TEST_F(Coordinated, AWindowWaitsForABlocksNextUser) {
  at(1.3);
  executor.finish();
  driver.dismiss(10, Dismissal::stopped);
  at(1.6);
  driver.vouch(10, 10);
  launch(run, {12}, 5);
  EXPECT_EQ(amiss_through(4), "");
  EXPECT_GT(report(1).events_by_worker.at(12), 0);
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
  for (int window = 1; window <= 5; ++window) EXPECT_EQ(report(window).complete, window == 5) << window;
}

TEST_F(Coordinated, ABlockIsNotListedBeforeItWasVouchedForThoughALateWatermarkTellsOfItsReuse) {
  at(1.5);
  cut_off(driver);
  at(2.2);
  driver.vouch(20, 10);
  at(2.6);
  driver.dismiss(20, Dismissal::lost);
  driver.vouch(20, 10);
  launch(run, {20});
  at(2.8);
  reconnect(driver);
  EXPECT_EQ(amiss_through(4), "2: 20 silent, 20 expired");
}

TEST_F(Coordinated, TheGoodbyeOfABlocksLastUserDoesNotAnswerForItsNext) {
  at(1.3);
  driver.finish();
  executor.finish();
  at(1.6);
  take_over();
  cut_off(launch(run, {12}));
  EXPECT_EQ(amiss_through(4), "1-4: 10 silent");
}

TEST_F(Coordinated, NorForOneThatGetsAPartOfTheBlock) {
  at(1.3);
  driver.dismiss(10, Dismissal::stopped);
  driver.vouch(11, 4);
  executor.finish();
  cut_off(launch(run, {11}));
  EXPECT_EQ(amiss_through(4), "1-4: 11 silent");
}

TEST_F(Coordinated, NorDoesAUserThatRunsOnAfterItsDismissal) {
  at(1.3);
  driver.dismiss(10, Dismissal::stopped);
  at(70.3);
  driver.vouch(10, 10);
  cut_off(launch(run, {12}));
  executor.open(13);
  EXPECT_FALSE(report(70).complete || report(71).complete || report(75).complete);
}

TEST_F(Coordinated, AReplacementMayStartBeforeItsPredecessorIsDismissed) {
  at(1.3);
  executor.finish();
  at(1.6);
  launch(run, {10});
  at(3.5);
  driver.dismiss(10, Dismissal::stopped);
  driver.vouch(10, 10);
  EXPECT_EQ(amiss_through(8), "");
  EXPECT_LT(longest_wait(0, 8), 0.5);
}

TEST_F(Coordinated, ADismissalOutlastsTheReuseOfItsBlock) {
  at(1.3);
  driver.dismiss(10, Dismissal::stopped);
  kill(executor);
  driver.vouch(10, 10);
  launch(run, {12});
  EXPECT_EQ(amiss_through(4), "1: 10 silent, 11 silent, 10 expired, 11 expired");
  EXPECT_THAT(report(1).terminated, testing::ElementsAre(10, 11));
}

TEST_F(Coordinated, ABlockMayEncloseOneThatWasDismissed) {
  at(1.3);
  executor.finish();
  driver.dismiss(10, Dismissal::stopped);
  at(3.3);
  driver.vouch(5, 30);
  Source& wider = launch(run, {25, 12});
  at(5.5);
  kill(wider);
  EXPECT_EQ(amiss_through(8), "5-8: 12 silent, 25 silent");
  EXPECT_THAT(report(6).terminated, testing::IsEmpty());
}

TEST_F(Coordinated, TwoUsersOfABlockMayLeaveInOneWindow) {
  at(1.05);
  executor.finish();
  at(1.2);
  driver.dismiss(10, Dismissal::stopped);
  for (int turn = 0; turn < 3; ++turn) {
    driver.dismiss(10, Dismissal::stopped);
    driver.vouch(10, 10);
    launch(run, {10}).finish();
    at(1.4 + 0.2 * turn);
  }
  EXPECT_EQ(amiss_through(4), "");
}

TEST_F(Coordinated, AProcessMayFinishJustBeforeItsVouch) {
  at(1.2);
  launch(run, {20}).finish();
  at(1.6);
  driver.vouch(20, 10);
  EXPECT_EQ(amiss_through(4), "");
}

TEST_F(Coordinated, OrStartJustAfterItsDismissalThoughItsBlockIsSoonReused) {
  at(1.1);
  driver.vouch(20, 10);
  driver.dismiss(20, Dismissal::stopped);
  at(1.2);
  launch(run, {20}).finish();
  at(1.6);
  driver.vouch(20, 10);
  launch(run, {20});
  EXPECT_EQ(amiss_through(4), "");
}

TEST_F(Coordinated, ABlocksDismissalDoesNotCoverAProcessThatStartsThereLater) {
  at(1.3);
  executor.finish();
  driver.dismiss(10, Dismissal::stopped);
  at(3.3);
  Source& next = launch(run, {12});
  at(4.5);
  cut_off(next);
  EXPECT_EQ(amiss_through(8), "4-8: 12 silent");
}

TEST_F(Coordinated, AProcessThatWasSilentSinceItsVouchIsDismissedThoughItsBlockIsReused) {
  at(0.5);
  Source& early = launch(run, {21});
  at(1.1);
  driver.vouch(20, 10);
  kill(early);
  at(1.3);
  driver.dismiss(20, Dismissal::stopped);
  at(1.6);
  driver.vouch(20, 10);
  EXPECT_THAT(report(1).terminated, testing::Contains(21));
}

}  // namespace
}  // namespace holdup::peer
