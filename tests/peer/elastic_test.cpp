// Jobs that declare no workers, with and without a coordinator, on a simulated cluster.
#include <gmock/gmock.h>

#include "analysis/open_bugs.hpp"
#include "peer/lives_fixture.hpp"
#include "segment/envelope.hpp"

namespace holdup::peer {
namespace {

using wire::Dismissal;

class Elastic : public Lives {
 protected:
  std::string stored_table() const { return *stage.ledger.contents().at(cluster::keys::sources("job")).value; }
  double longest_wait(int from, int to) {
    double longest = 0;
    for (int window = from; window <= to; ++window) longest = std::max(longest, sealed_after(window));
    return longest;
  }

  const wire::Launch run{"", 0};
  Source& driver = launch(run, {0});
};

TEST_F(Elastic, ProcessesComeAndGoInOneGenerationAndEachWindowWaits) {
  at(1.5);
  Source& last_number = launch(run, {kWorkerNumbers - 1});
  at(2.5);
  driver.finish();
  last_number.finish();
  at(3.5);
  launch(run, {70'000}, 5.3);
  EXPECT_EQ(amiss_through(6), "");
  EXPECT_EQ(generation(6), generation(0));
  EXPECT_NEAR(sealed_after(5), 6.25, 0.25);
  EXPECT_GT(report(1).events_by_worker.at(kWorkerNumbers - 1), 0);
  EXPECT_GT(report(3).events_by_worker.at(70'000), 0);
}

TEST_F(Elastic, ADeadProcessAndAFailedWorkerAreListedForAMinute) {
  Source& dying = launch(run, {10});
  driver.open(5);
  at(2.5);
  kill(dying);
  driver.abandon(5);
  EXPECT_EQ(amiss_through(65), "2-61: 5 silent, 10 silent; 62: 5 silent, 10 silent, 5 expired, 10 expired");
}

TEST_F(Elastic, AProcessThatExitsLateInALongOutageIsListedThroughoutIt) {
  Source& leaving = launch(run, {10});
  at(8.5);
  kill_peers();
  at(78.5);
  kill(leaving);
  at(80.5);
  start_peers();
  for (int window = 14; window <= 78; ++window) EXPECT_TRUE(report(window).lists(10)) << window;
}

TEST_F(Elastic, AProcessThatDeclaresWorkersIsTold) {
  driver.open(5);
  at(1.5);
  const Source& stray = launch({"", 3}, {2});
  at(12);
  EXPECT_EQ(stray.problem(), "the job is elastic, with workers = 0, and this process says 3");
  EXPECT_EQ(amiss_through(3), "1-3: 2 refused");
}

TEST_F(Pair, AProcessThatSaysElasticIsTold) {
  at(1.5);
  const Source& stray = launch({"1", 0}, {70'000});
  at(12);
  EXPECT_EQ(stray.problem(), "the job is running with 2 workers, and this process says 0, which means elastic");
  EXPECT_EQ(amiss_through(3), "1-3: 70000 refused");
}

TEST_F(Elastic, AHelloThatBringsTooManyWorkersIsTurnedAway) {
  at(8);
  wire::Statement hello{.source = 1, .window = first + 8, .deadline = first + 20};
  for (WorkerId worker = 1; worker <= kMaxWorkers; ++worker) hello.lives.push_back({worker});
  const auto reply = ask("a", wire::Hello{"job", {segment::enclose(hello.window, pack(hello))}});
  EXPECT_EQ(std::tuple(reply.status, reply.over_limit), std::tuple(wire::HelloStatus::retry, true));
  EXPECT_EQ(reply.reason, "the job is over its limit of 16384 workers at once");
}

TEST_F(Elastic, SoAreTheSegmentsOfAWorkerTooMany) {
  at(1.5);
  wire::Put put{record().stream};
  for (WorkerId worker = 0; worker <= kMaxWorkers; ++worker) {
    put.blobs.push_back(segment::encode({.header = {first_slice(first + 2), {1000 * worker, 1}}}));
  }
  const auto reply = ask("a", put);
  EXPECT_EQ(std::ranges::count(reply.statuses, wire::PutStatus::invalid), 1);
  EXPECT_EQ(reply.reason, "the job is over its limit of 16384 workers at once");
  peers.at("a").kill();  // the oracle knows of no such segments
}

TEST_F(Elastic, ANewRunTakesOverOnceItIsAsLarge) {
  driver.open(5);
  at(1.5);
  Source& next = launch({"2", 0}, {20});
  at(3.5);
  next.open(21);
  EXPECT_EQ(amiss_through(5), "1-2: 20 refused; 3: 20 refused, 21 refused; 4-5: 0 refused, 5 refused");
}

class Coordinated : public Elastic {
 protected:
  Coordinated() {
    driver.vouch(10, 10);
    driver.coordinate();
  }

  // A new coordinator, which first vouches for the block of a process that it takes to be running.
  Source& take_over(WorkerId block = 10) {
    Source& successor = launch(run, {0});
    successor.vouch(block, 10);
    successor.coordinate();
    return successor;
  }

  Source& executor = launch(run, {10, 11});
};

TEST_F(Coordinated, NoWindowWaitsWhileWorkersRestJoinAndLeave) {
  at(1.5);
  executor.end(10);
  executor.end(11);
  driver.vouch(20, 10);
  Source& second = launch(run, {23});
  at(3.5);
  second.finish();
  at(6.5);
  driver.dismiss(20, Dismissal::stopped);
  at(12.5);
  executor.open(15);
  EXPECT_EQ(amiss_through(14), "");
  EXPECT_LT(longest_wait(0, 14), 0.5);
}

TEST_F(Coordinated, AProcessThatIsSlowToStartIsWaitedForUntilItSaysSo) {
  at(1.5);
  driver.vouch(20, 10);
  at(3.5);
  launch(run, {21});
  EXPECT_EQ(amiss_through(5), "");
  EXPECT_NEAR(sealed_after(1), 2.15, 0.15);
}

TEST_F(Coordinated, AlsoWhereOtherPeersHoldTheNextWindowsStatements) {
  for (const char* address : {"d", "e", "f"}) add_peer(address);
  for (WorkerId turn = 0; turn < 3; ++turn) {
    at(8.9 + turn);
    driver.vouch(20 + turn);
    at(9.1 + turn);
    launch(run, {20 + turn});
  }
  EXPECT_LT(longest_wait(8, 10), 1.5);  // the coordinator's next watermark shows whose the block is
}

TEST_F(Coordinated, AProcessThatIsLateIsWaitedFor) {
  at(1.5);
  driver.vouch(20, 10);
  launch(run, {21}, 5);
  EXPECT_EQ(amiss_through(5), "");
  EXPECT_GT(report(1).events_by_worker.at(21), 0);
}

TEST_F(Coordinated, AProcessThatIsNeverHeardIsListedUntilItIsDismissed) {
  at(1.5);
  driver.vouch(20, 10);
  cut_off(launch(run, {21}));
  at(70.5);
  driver.dismiss(20, Dismissal::stopped);
  EXPECT_EQ(amiss_through(73), "1-69: 20 silent; 70: 20 silent, 20 expired");
  EXPECT_GT(sealed_after(2), 6);
  EXPECT_LT(longest_wait(72, 73), 0.5);
}

TEST_F(Coordinated, SoIsOneThatHasExpired) {
  at(1.5);
  cut_off(executor);
  EXPECT_EQ(amiss_through(64),
            "1-60: 10 silent, 11 silent; 61: 10 silent, 11 silent, 10 expired, 11 expired; 62-64: 10 silent");
}

TEST_F(Coordinated, ALostProcessIsListedForFiveSecondsAndNotWaitedFor) {
  at(2.5);
  kill(executor);
  driver.dismiss(10, Dismissal::lost);
  EXPECT_EQ(amiss_through(9), "2-6: 10 silent, 11 silent; 7: 10 silent, 11 silent, 10 expired, 11 expired");
  EXPECT_THAT(report(2).terminated, testing::IsEmpty());
  EXPECT_LT(sealed_after(2), 1.5);
  EXPECT_LT(longest_wait(3, 9), 0.5);
}

TEST_F(Coordinated, AKillOnPurposeIsNoFaultThoughTheCoordinatorSaysSoLate) {
  at(2.5);
  kill(executor);
  at(4.5);
  driver.dismiss(10, Dismissal::stopped);
  EXPECT_EQ(amiss_through(7), "2-3: 10 silent, 11 silent; 4: 10 silent, 11 silent, 10 expired, 11 expired");
  for (const int window : {2, 3, 4}) EXPECT_THAT(report(window).terminated, testing::ElementsAre(10, 11));
  EXPECT_LT(sealed_after(2), 2.5);
}

TEST_F(Coordinated, AProcessThatIsDismissedMayStillFinish) {
  executor.lateness = seconds(0.7);
  at(1.5);
  driver.dismiss(10, Dismissal::stopped);
  at(3.5);
  executor.finish();
  EXPECT_EQ(amiss_through(6), "");
}

TEST_F(Coordinated, AMinuteLaterItHasTheWholeGraceAgain) {
  at(1.5);
  driver.dismiss(10, Dismissal::stopped);
  at(63.5);
  executor.lateness = seconds(4);
  EXPECT_EQ(amiss_through(66), "");
}

TEST_F(Coordinated, SoHasOneThatComesBackFromMissingItsShortGrace) {
  executor.lateness = seconds(2.4);
  at(1.5);
  driver.dismiss(10, Dismissal::stopped);
  for (int window = 8; window <= 14; ++window)
    EXPECT_TRUE(report(window).complete && report(window).events_by_worker.contains(10)) << window;
}

TEST_F(Coordinated, AFailedWorkerIsWrittenOffWithItsProcess) {
  at(1.5);
  executor.abandon(11);
  executor.finish();
  driver.dismiss(10, Dismissal::lost);
  EXPECT_EQ(amiss_through(8), "1-5: 11 silent; 6: 11 silent, 11 expired");
}

TEST_F(Coordinated, ACleanShutdownStopsTheOthers) {
  at(2.5);
  driver.finish();
  at(3.5);
  kill(executor);
  EXPECT_EQ(amiss_through(5), "3: 10 silent, 11 silent, 10 expired, 11 expired; 4-5: no report");
  EXPECT_THAT(report(3).terminated, testing::ElementsAre(10, 11));
}

TEST_F(Coordinated, OneThatRunsOnUnheardIsListedWhileAnyOtherRuns) {
  driver.vouch(20, 10);
  Source& other = launch(run, {20});
  at(2.5);
  driver.finish();
  at(4.5);
  cut_off(executor);
  at(9.5);
  other.finish();
  EXPECT_EQ(amiss_through(11),
            "4: 10 silent, 11 silent; 5-8: 10 replaced, 11 replaced; 9: 10 replaced, 11 replaced, 10 expired, 11 "
            "expired; 10-11: no report");
}

TEST_F(Coordinated, SoIsOneThatIsKilledInAnOutage) {
  driver.vouch(20, 10);
  launch(run, {20});
  at(2.5);
  driver.finish();
  at(4.5);
  kill_peers();
  at(8.5);
  kill(executor);
  at(10.5);
  start_peers();
  for (int window = 4; window <= 8; ++window) EXPECT_TRUE(report(window).lists(10)) << window;
  EXPECT_TRUE(report(25).complete);
}

TEST_F(Coordinated, OrOneThatFellSilentWithAllTheOthers) {
  driver.vouch(20, 10);
  Source& other = launch(run, {20});
  at(2.5);
  driver.finish();
  at(4.5);
  cut_off(executor);
  cut_off(other);
  at(13.5);
  reconnect(other);
  EXPECT_OPEN_BUG(1105, report(20).lists(10), testing::IsTrue());
}

TEST_F(Coordinated, TheStatusThenAwaitsNobody) {
  at(2.5);
  driver.finish();
  kill(executor);
  at(4.5);
  const auto knows = [](const auto& peer) {
    const JobState job = peer.second.status()->jobs.at(0);
    return job.departed && job.waiting_for_workers.empty();
  };
  EXPECT_TRUE(std::ranges::any_of(peers, knows));
}

TEST_F(Coordinated, AProcessThatNobodyVouchesForMakesWindowsWait) {
  at(1.5);
  launch(run, {20});
  at(10.5);
  driver.vouch(20);
  EXPECT_EQ(amiss_through(12), "");
  EXPECT_GT(sealed_after(2), 6);
  EXPECT_LT(sealed_after(9), 1.5);
}

TEST_F(Coordinated, ASilentCoordinatorMakesWindowsWait) {
  at(1.5);
  cut_off(driver);
  EXPECT_EQ(amiss_through(3), "1-3: 0 silent");
  EXPECT_GT(sealed_after(3), 6);
}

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
  Source& successor = launch(run, {0});
  successor.coordinate();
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
  Source& successor = launch(run, {0});
  successor.vouch(21, 4);
  successor.coordinate();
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
  Source& successor = launch(run, {0});
  successor.coordinate();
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

TEST_F(Coordinated, TheEarlierUserDoesNotEndADoubtByOpeningAWorker) {
  at(1.5);
  kill(driver);
  Source& successor = launch(run, {0});
  successor.coordinate();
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
  Source& successor = launch(run, {0});
  successor.vouch(10, 10);
  successor.coordinate();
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

TEST_F(Coordinated, TheTableForgetsThoseThatHaveLeft) {
  at(2);
  const std::size_t before = stored_table().size();
  for (WorkerId turn = 0; turn < 20; ++turn) {
    driver.vouch(100 + turn);
    driver.open(1000 + turn);
    Source& passing = launch(run, {100 + turn});
    at(2.5 + turn * 0.5);
    driver.end(1000 + turn);
    turn % 2 == 0 ? passing.finish() : kill(passing);
    driver.dismiss(100 + turn, turn % 3 == 0 ? Dismissal::lost : Dismissal::stopped);
  }
  EXPECT_GT(stored_table().size(), 4 * before);
  at(76);
  EXPECT_EQ(stored_table().size(), before);
}

}  // namespace
}  // namespace holdup::peer
