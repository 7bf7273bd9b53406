// Workers that end, are late or die, and jobs that open or come back, on a simulated cluster.
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

TEST_F(Pair, WhileEveryWorkerRunsNoWindowWaits) {
  EXPECT_EQ(amiss_through(5), "");
  for (int window = 0; window <= 5; ++window) EXPECT_LT(published_after(window), 0.5) << window;
}

TEST_F(Pair, AWorkerThatEndedHasTheGraceToReturn) {
  finish_other();
  at(1.25);
  launch(run, {1}, 5.7);
  EXPECT_EQ(amiss_through(4), "");
  EXPECT_GT(report(1).events_by_worker.at(1), 0);
}

TEST_F(Pair, AWorkerThatRestsIsWaitedForThoughItsProcessLives) {
  at(0.45);
  other.end(1);
  at(2.25);
  launch(run, {1}, 5.7);
  EXPECT_EQ(amiss_through(4), "");
  EXPECT_NEAR(sealed_after(1), 6.25, 0.25);
  EXPECT_GT(report(2).events_by_worker.at(1), 0);
}

class PausedThenLost : public Pair {
 protected:
  // One peer is away while the first windows wait for a return, and another is lost before they are sealed.
  void lose_peers() {
    loop_of("c").pause();
    at(5);
    loop_of("c").resume();
    at(6);
    peers.at("b").kill();
  }
};

TEST_F(PausedThenLost, TheGraceDoesNotBeginAgain) {
  finish_other();
  at(1);
  lose_peers();
  EXPECT_LT(sealed_after(2), 7);
}

TEST_F(PausedThenLost, NorIsItCutShort) {
  finish_other();
  at(1.25);
  launch(run, {1}, 5.7);
  lose_peers();
  EXPECT_EQ(amiss_through(2), "");
  EXPECT_GT(report(1).events_by_worker.at(1), 0);
}

TEST_F(Pair, StatusDoesNotBlameAnEndedWorker) {
  finish_other();
  at(4);
  ASSERT_TRUE(oracle.reports("job").empty());
  for (auto& [address, peer] : peers) {
    const JobState job = peer.status().value().jobs.at(0);
    EXPECT_EQ(job.waiting_for_workers, Workers{});
    EXPECT_TRUE(job.waiting_for_returns);
  }
}

TEST_F(Pair, OneThatReturnsLaterThanTheGraceIsMissedAndThenSilent) {
  finish_other();
  at(2);
  launch(run, {1}, 8.5);
  EXPECT_EQ(amiss_through(8), "2-3: 1 silent; 4: 1 silent, 1 missed from 2; 5-8: 1 silent");
  EXPECT_EQ(std::string(report(5).published.report()).find("\"ended\""), std::string::npos);
}

TEST_F(Pair, OneWhoseEventsItsSourceDroppedIsListedInItsOwnWindowAlone) {
  finish_other();
  at(2);
  buffer_bytes = 1;
  Source& brief = launch(run, {1});
  at(2.55);
  brief.finish();
  const std::string amiss = amiss_through(5);
  EXPECT_TRUE(amiss == "2: 1 dropped" || amiss == "2: 1 silent") << amiss;
}

// Its source never learns that, so a segment that is not acknowledged need not leave any worker missing.
TEST_F(Pair, ASegmentThatOnlyOneHolderTookIsCounted) {
  at(0.85);
  const wire::Holders holders =
      wire::Span{.seats = {{"a"}, {"b"}, {"c"}}}.holders(record().stream, first_slice(first) + 8);
  for (const int place : {1, 2}) stage.fabric.cut(other.address(), holders[place].peer);
  at(0.99);
  other.loop.pause();
  const sim::Report& sealed = report(0);
  EXPECT_EQ(sealed.counted.size(), 19);
  const auto has_it = [&](const auto& peer) {
    const auto headers = peer.second.boot()->segments.list(sealed.manifest.stream, first_slice(first) + 8).headers;
    return !headers.empty() && headers.back().key.worker == 1;
  };
  EXPECT_GE(std::ranges::count_if(peers, has_it), 2) << "and it is copied first";
}

TEST_F(Pair, ACopyOfACountedSegmentThatComesLateChangesNothing) {
  at(0.15);
  stage.fabric.cut(other.address(), "a");
  finish_other();
  at(10);
  stage.fabric.mend(other.address(), "a");
  EXPECT_EQ(amiss_through(12), "");
}

TEST_F(Pair, ASilentWorkerHasTheWholeGraceInEveryWindow) {
  at(1.05);
  other.lateness = seconds(8);
  at(12.05);
  cut_off(other);
  other.lateness = 0;
  at(21.5);
  reconnect(other);
  EXPECT_EQ(amiss_through(22), "1-14: 1 silent");
}

TEST_F(Pair, ADeadProcessIsListedForAMinuteAndItsWorkerForGood) {
  at(2.05);
  kill(other);
  EXPECT_EQ(amiss_through(70), "2-60: 1 silent; 61: 1 silent, 1 expired; 62-70: 1 silent");
}

TEST_F(Pair, ADeadProcessIsListedForAMinuteThoughItsWorkerHadEnded) {
  at(0.45);
  other.end(1);
  at(2.05);
  kill(other);
  EXPECT_EQ(amiss_through(70), "2-60: 1 silent; 61: 1 silent, 1 expired");
}

TEST_F(Pair, AProcessThatIsCutOffIsListedUntilItComesBack) {
  at(0.45);
  other.end(1);
  at(2.05);
  cut_off(other);
  at(64);
  other.open(1);
  at(80.5);
  reconnect(other);
  EXPECT_EQ(amiss_through(80), "2-73: 1 silent; 74: 1 missed from 64");
}

TEST_F(Pair, AnAbandonedWorkerIsListedUntilItIsOpenedAgain) {
  at(1.45);
  other.abandon(1);
  at(4.45);
  other.open(1);
  EXPECT_EQ(amiss_through(6), "1-3: 1 silent");
}

TEST_F(Lives, ADeclaredWorkerIsListedUntilItStarts) {
  launch({"1", 2}, {0});
  at(3.5);
  launch({"1", 2}, {1});
  EXPECT_EQ(amiss_through(6), "0-2: 1 silent");
}

TEST_F(Lives, WindowsThatNoPeerCouldTakeDoNotShortenTheGrace) {
  Source& source = launch({"1", 1}, {0});
  at(2);
  kill_peers();
  cut_off(source);
  at(20);
  start_peers();
  at(24);
  reconnect(source);
  EXPECT_EQ(report(10).counted.size(), 10);
  EXPECT_EQ(report(19).counted.size(), 10);
}

TEST_F(Pair, AFinishedWorkerStaysFinishedWhenItsRunComesBack) {
  finish_other();
  at(1.05);
  cut_off(steady);
  at(140);
  ASSERT_TRUE(record().is_closed());
  reconnect(steady);
  at(150);
  EXPECT_TRUE(report(141).complete);
  EXPECT_GT(report(141).events, 0);
}

TEST_F(Pair, AProcessThatRestedWhileItsJobRanStillSpeaksForItsEndedWorker) {
  at(0.45);
  other.end(1);
  steady.finish();
  at(75);
  launch(run, {0});
  EXPECT_EQ(amiss_through(77), "1-74: no report");
}

TEST_F(Lives, AProcessThatRestedThroughManyTasksKeepsItsEnds) {
  Source& pool = launch({"1", 2}, {0, 1});
  at(0.45);
  pool.end(0);
  pool.end(1);
  for (int task = 1; task <= 5; ++task) {
    at(task * 10);
    Source& brief = launch({"1", 2}, {0});
    at(task * 10 + 0.45);
    brief.finish();
  }
  at(60);
  pool.open(1);
  at(70);
  for (const auto& [window, report] : oracle.reports("job")) EXPECT_TRUE(report.complete) << window - first;
  EXPECT_GT(report(60).events, 0);
}

TEST_F(Pair, ARelaunchDoesNotInheritEnds) {
  finish_other();
  steady.finish();
  at(75);
  launch(run, {0});
  EXPECT_EQ(amiss_through(77), "1-74: no report; 75-77: 1 silent");
}

TEST_F(Lives, AJobThatHasDiedAloneIsReportedForAMinute) {
  Source& source = launch({"1", 1}, {0});
  at(2.05);
  kill(source);
  EXPECT_EQ(amiss_through(70), "2-61: 0 silent; 62-70: no report");
}

TEST_F(Lives, ARunThatWasUsedBeforeKeepsItsBacklog) {
  for (const char* run : {"1", "2"}) {
    Source& source = launch({run, 1}, {0});
    world.run_for(seconds(0.45));
    source.finish();
    world.run_for(seconds(0.55));
  }
  at(15);
  Source& again = launch({"1", 1}, {0});
  cut_off(again);
  at(30);
  reconnect(again);
  EXPECT_EQ(amiss_through(31), "2-14: no report");
}

TEST_F(Lives, AJobBeginsAsFarBackAsSourcesBuffer) {
  at(20);
  Source& source = launch({"1", 1}, {0});
  cut_off(source);
  at(22.45);
  source.finish();
  at(310);
  reconnect(source);
  EXPECT_EQ(amiss_through(22), "0-19: no report");
}

TEST_F(Lives, AFirstProcessThatLagsDoesNotStopTheGrace) {
  launch({"1", 2}, {0}, 3.1);
  EXPECT_LT(published_after(0), 10);
}

TEST_F(Lives, TheFirstProcessToJoinDoesNotCutOffThoseThatBeganEarlier) {
  Source& earlier = launch({"1", 2}, {0});
  cut_off(earlier);
  at(3);
  launch({"1", 2}, {1});
  at(5);
  reconnect(earlier);
  EXPECT_EQ(amiss_through(5), "0-2: 1 silent");
}

TEST_F(Lives, APeerThatRestartsBeforeAnyJobIsNotReadyWhileWindowsNameItsOldBoot) {
  peers.at("b").kill();
  peers.at("b").disk.restore({});
  peers.at("b").start();
  at(0.9);
  EXPECT_FALSE(peers.at("b").ready());
  at(4);
  EXPECT_TRUE(peers.at("b").ready());
}

}  // namespace
}  // namespace holdup::peer
