// Elastic jobs whose coordinator vouches for processes and dismisses them.
#include "peer/elastic_fixture.hpp"

namespace holdup::peer {
namespace {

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

TEST_F(Coordinated, SoIsOneThatIsCutOffAndInTheEndNobodyWaitsForIt) {
  at(1.5);
  cut_off(executor);
  at(140.5);
  driver.dismiss(10, Dismissal::stopped);
  EXPECT_EQ(amiss_through(143), "1-139: 10 silent, 11 silent; 140: 10 silent, 11 silent, 10 expired, 11 expired");
  EXPECT_LT(longest_wait(70, 139), 0.5);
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
  EXPECT_EQ(amiss_through(5), "3: 10 silent, 11 silent; 4-5: no report");
  EXPECT_THAT(report(3).terminated, testing::ElementsAre(10, 11));
}

TEST_F(Coordinated, OneThatRunsOnUnheardIsListedWhileAnyOtherRuns) {
  Source& other = close_beside_another_process();
  cut_off(executor);
  at(9.5);
  other.finish();
  EXPECT_EQ(amiss_through(11), "4: 10 silent, 11 silent; 5-9: 10 replaced, 11 replaced; 10-11: no report");
}

TEST_F(Coordinated, SoIsOneThatIsKilledInAnOutage) {
  close_beside_another_process();
  kill_peers();
  at(8.5);
  kill(executor);
  at(10.5);
  start_peers();
  for (int window = 4; window <= 8; ++window) EXPECT_TRUE(report(window).lists(10)) << window;
  EXPECT_TRUE(report(25).complete);
}

TEST_F(Coordinated, OrOneThatFellSilentWithAllTheOthers) {
  Source& other = close_beside_another_process();
  cut_off(executor);
  cut_off(other);
  at(13.5);
  reconnect(other);
  for (const int window : {20, 100}) EXPECT_TRUE(report(window).lists(10)) << window;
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
  // A killed process that was dismissed before its exit was proved could come back.
  const auto table = unpack<cluster::SourceTable>(stored_table());
  const auto is_needed = [](const auto& entry) {
    return entry.first == 10 || (entry.first % 2 == 1 && !entry.second.exited);
  };
  EXPECT_TRUE(std::ranges::all_of(table.current().vouches, is_needed));
  EXPECT_TRUE(table.current().sources.size() == 2 && table.current().lives.size() == 3 && table.absent.empty());
  EXPECT_TRUE(table.departed.empty());
}

}  // namespace
}  // namespace holdup::peer
