// Workers that move between processes, or that two processes run at once, on a simulated cluster.
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

using Moves = Pair;

TEST_F(Moves, AWorkerThatMovesToAPromptProcessKeepsTheGraceOfTheOldOne) {
  at(2.05);
  other.lateness = seconds(3);
  at(2.45);
  other.finish();
  at(2.5);
  launch(run, {1});
  EXPECT_EQ(amiss_through(4), "");
  EXPECT_EQ(report(2).counted.size(), 20);
}

TEST_F(Lives, AWorkerMayMoveManyTimesInAWindow) {
  Source& one = launch({"", 1}, {0});
  at(0.35);
  one.end_now(0);
  Source& other = launch({"", 1}, {0});
  at(0.65);
  other.end_now(0);
  one.open(0);
  at(0.95);
  one.end_now(0);
  other.open(0);
  at(2.15);
  other.end_now(0);
  one.open(0);
  EXPECT_EQ(amiss_through(4), "");
}

// Clocks that differ by a microsecond are enough to put the new life's start before the old one's end.
TEST_F(Lives, AWorkerThatMovesAsAWindowClosesIsNoSecondLaunch) {
  Source& old = launch({"", 1}, {0});
  at(0.999);
  launch({"", 1}, {0});
  at(1.001);
  old.end_now(0);
  EXPECT_EQ(amiss_through(3), "");
  EXPECT_EQ(generation(3), generation(0));
}

TEST_F(Moves, AWorkerThatWillReturnToItsProcessIsNotRunningThereMeanwhile) {
  at(1.05);
  other.end(1);
  at(1.2);
  Source& stand_in = launch(run, {1});
  at(2.15);
  stand_in.end(1);
  at(2.2);
  other.open(1);
  EXPECT_EQ(amiss_through(4), "");
}

TEST_F(Moves, AnEndFromAnEarlierProcessDoesNotHideALaterOnesDeath) {
  at(0.35);
  cut_off(other);
  finish_other();
  at(1);
  Source& later = launch(run, {1});
  at(2.05);
  kill(later);
  at(9.5);
  reconnect(other);
  at(25);
  for (int window = 2; window <= 15; ++window) EXPECT_TRUE(report(window).lists(1)) << window;
}

// The first process is cut off and ends the worker. Its network returns after the second has been lost.
class TwoFailovers : public Pair, public testing::WithParamInterface<bool> {};

TEST_P(TwoFailovers, AnOldEndDoesNotHideALostSuccessor) {
  at(1.5);
  cut_off(other);
  at(2.5);
  other.end(1);
  at(2.7);
  Source& second = launch(run, {1});
  at(9.5);
  GetParam() ? kill(second) : cut_off(second);
  at(10.5);
  reconnect(other);
  at(16.5);
  if (!GetParam()) kill(second);
  launch(run, {1});
  at(30);
  for (int window = 9; window <= 16; ++window) EXPECT_TRUE(report(window).lists(1)) << window;
  EXPECT_TRUE(report(18).complete);
}

INSTANTIATE_TEST_SUITE_P(, TwoFailovers, testing::Bool());

TEST_F(Moves, TheEndOfASuccessorWhoseEventsCameTooLateEndsTheSilence) {
  at(1.05);
  kill(other);
  at(5);
  Source& successor = launch(run, {1});
  cut_off(successor);
  at(5.45);
  successor.finish();
  at(12.5);
  reconnect(successor);
  EXPECT_EQ(amiss_through(10), "1-5: 1 silent; 6: 1 silent, 1 missed from 5; 7: 1 replaced; 8: 1 replaced, 1 expired");
}

TEST_F(Moves, TheEndOfASuccessorWhoseEventsWereDroppedEndsTheSilence) {
  at(1.05);
  kill(other);
  at(2.2);
  buffer_bytes = 1;
  Source& successor = launch(run, {1});
  at(2.55);
  successor.finish();
  EXPECT_TRUE(report(2).lists(1));
  EXPECT_TRUE(report(4).complete);
}

TEST_F(Moves, AReplacementThatHasRecordedNothingIsNotSilent) {
  at(1.05);
  kill(other);
  at(2);
  launch(run, {}).open(1, /*idle=*/true);
  EXPECT_EQ(amiss_through(8), "1: 1 silent; 2: 1 refused, 1 expired");
}

class EmptyLife : public Pair {
 protected:
  // Another process opens worker 1, and ends it with no event.
  void live_idly(double from, double to) {
    at(from);
    Source& idler = launch(run, {});
    idler.open(1, /*idle=*/true);
    at(to);
    idler.finish();
  }
};

TEST_F(EmptyLife, EndsAWorkerThatHadEndedInAnotherProcess) {
  finish_other();
  live_idly(2.5, 3.25);
  EXPECT_EQ(amiss_through(5), "");
}

TEST_F(EmptyLife, EndsAWorkerThatHadCrashedInAnotherProcess) {
  at(0.55);
  kill(other);
  live_idly(2.5, 3.25);
  EXPECT_EQ(amiss_through(5), "0-1: 1 silent; 2: 1 silent, 1 expired");
}

TEST_F(EmptyLife, EndsAWorkerInTheSliceAfterItsEndInAnotherProcess) {
  finish_other();
  live_idly(0.5, 0.55);
  EXPECT_EQ(amiss_through(3), "");
}

TEST_F(Moves, AWindowWaitsForBothCopiesOfAWorker) {
  at(0.1);
  Source& copy = launch(run, {1});
  at(0.95);
  copy.lateness = seconds(2);
  EXPECT_EQ(report(0).counted.size(), 29);
  EXPECT_EQ(amiss_through(2), "0-2: 1 refused");
}

// Nothing waits for a second process beside a job that runs all its workers.
TEST_F(Moves, ALateSecondProcessIsMissedAndThenAwaited) {
  at(2);
  launch(run, {1}, 2.5);
  EXPECT_EQ(amiss_through(8), "4: 1 refused, 1 missed from 2; 5-8: 1 refused");
  EXPECT_EQ(report(4).counted.size(), 30);
}

TEST_F(Moves, OneThatDiesAfterItsLateHelloIsListedUntilItExpires) {
  at(2);
  Source& copy = launch(run, {1}, 2.5);
  at(4.55);
  kill(copy);
  EXPECT_EQ(amiss_through(20), "4: 1 refused, 1 missed from 2; 5-13: 1 refused; 14: 1 refused, 1 expired");
}

TEST_F(Moves, ALifeThatWasNeverCountedIsNotListedOnceItsEndHasBeenTold) {
  at(2);
  Source& copy = launch(run, {1}, 2.5);
  at(2.55);
  copy.finish();
  EXPECT_EQ(amiss_through(8), "4: 1 missed from 2");
}

TEST_F(Moves, ASecondProcessIsMissedLongAfterThoughTheFirstHasFallenSilentSince) {
  at(2);
  Source& copy = launch(run, {1});
  cut_off(copy);
  at(2.55);
  copy.finish();
  at(10.05);
  kill(other);
  at(40.5);
  reconnect(copy);
  EXPECT_EQ(report(34).missed, std::set<WorkerId>{1});
  EXPECT_EQ(report(34).missed_from, first + 2);
  EXPECT_TRUE(report(40).lists(1)) << "the copy's end is older than the death";
}

TEST_F(Moves, AnOlderProcessesWholeWindowDoesNotHideAnothersEvents) {
  at(1.2);
  Source& copy = launch(run, {1});
  at(1.35);
  copy.finish();
  EXPECT_EQ(amiss_through(3), "1: 1 refused");
  EXPECT_GT(report(1).refused_events, 0);
}

TEST_F(Moves, ASuccessorThatOverlapsIsAnalysedAsSoonAsItsForerunnerEnds) {
  at(0.7);
  launch(run, {1});
  at(1.55);
  other.finish();
  EXPECT_EQ(amiss_through(3), "0-1: 1 refused");
  EXPECT_EQ(report(1).analysed.size(), 21);
  EXPECT_LT(sealed_after(1), 0.5) << "it does not wait for its forerunner to return";
}

TEST_F(Moves, WhatASecondProcessHasLostDoesNotMakeTheFirstSilent) {
  at(0.1);
  Source& copy = launch(run, {1});
  at(1.05);
  cut_off(copy);
  at(9.5);
  reconnect(copy);
  EXPECT_EQ(amiss_through(4), "0-4: 1 refused");
}

}  // namespace
}  // namespace holdup::peer
