// Open bugs in the lives of workers and launches. Each test fails once its bug is fixed.

#include "analysis/open_bugs.hpp"
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

using testing::IsEmpty;
using testing::IsSubsetOf;

class OpenLives : public Lives {
 protected:
  static constexpr Incarnation kOld = 1 << 20, kNew = 2 << 20, kEarlier = 3 << 20;

  // Segments of a life that has recorded nothing yet.
  void deliver_empty(segment::Key key, int from, int to) {
    wire::Put request{record().stream};
    for (int slice = from; slice <= to; ++slice)
      request.blobs.push_back(segment::encode({.header = {first_slice(first) + slice, key}}));
    tell_all(request);
  }
};

// Clocks that differ by a microsecond are enough to put the new life's start before the old one's end.
TEST_F(OpenLives, AWorkerThatMovesAsAWindowClosesIsNoSecondLaunch) {
  join("a", "", 1, 0);
  run_to(950 * kMillisecond);
  deliver({0, kOld}, 0, 9);
  const segment::Segment begun{.header = {first_slice(first) + 9, {0, kNew}},
                               .clock = {.uncertainty = kMillisecond},
                               .events = {{kSliceLength - kMicrosecond, segment::Kind::wait}}};
  tell_all({record().stream, {segment::encode(begun)}});
  run_to(kSecond + 100 * kMillisecond);
  deliver({0, kOld}, 10, 10, true);
  run_to(3 * kSecond);
  ASSERT_TRUE(counts(0, {0, kNew}));
  EXPECT_THAT(listed(0), IsSubsetOf({0}));
  EXPECT_OPEN_BUG(moves, listed(0), IsEmpty());
}

TEST_F(OpenLives, AFinishedWorkerStaysFinishedWhenItsProcessRejoinsAfterTheFirstSeal) {
  open_pair("");
  deliver({0, kOld}, 0, 4, true);
  deliver({1, kOld}, 0, 4, true);
  run_to(10 * kSecond);
  const StreamId closed = record().stream;
  keep_joining({"job", "", 2, first + 10, 0, world.now(), 0, {1}});
  keep_running({{1, kNew}}, 10, 17);
  deliver({1, kNew}, 180, 184, true);
  ASSERT_FALSE(record().is_unsealed());
  wire::Join back{"job", "", 2, first + 19, closed, window_start(first), 0, {1}};
  back.ended = {0};
  keep_joining(back);
  for (int window = 19; window <= 22; ++window) {
    keep_running({{1, kOld + 1}}, window, window);
    say_still_ended(0, window + 1);
  }
  world.run_for(8 * kSecond);
  ASSERT_TRUE(counts(21, {1, kOld + 1}));
  EXPECT_THAT(listed(21), IsSubsetOf({0}));
  EXPECT_OPEN_BUG(pools, listed(21), IsEmpty());
}

// Holders pass news on with the next window that they fence, so older news can follow that of the end.
TEST_F(OpenLives, ALifeThatWasNeverCountedIsNotListedOnceItsEndHasBeenTold) {
  open_job();
  keep_running({kSteady}, 0, 3);
  world.run_for(100 * kMillisecond);
  tell_all({.stream = record().stream, .late = {{0, kNew, first_slice(first + 2) + 5, true}}});
  keep_running({kSteady}, 4, 4);
  world.run_for(100 * kMillisecond);
  ASSERT_EQ(manifests.at(first + 4).spec.missed, Workers{0});
  tell_all({.stream = record().stream, .late = {{0, kNew, first_slice(first + 2)}}});
  keep_running({kSteady}, 5, 12);
  EXPECT_THAT(listed(5), IsSubsetOf({0}));
  EXPECT_OPEN_BUG(news, listed(5), IsEmpty());
}

TEST_F(OpenLives, NorAsRefusedOnceItsProcessHasAbandonedItAndOpenedTheNext) {
  open_job();
  deliver_empty({0, kOld + 1}, 0, 14);
  deliver({0, kOld + 1}, 15, 19);
  run_to(2 * kSecond + 500 * kMillisecond);
  tell_all({.stream = record().stream, .late = {{0, kOld, first_slice(first + 1)}}});
  keep_running({{0, kOld + 1}}, 2, 10);
  EXPECT_THAT(manifests.at(first + 2).spec.refused, IsSubsetOf({0}));
  EXPECT_OPEN_BUG(abandoned, manifests.at(first + 2).spec.refused, IsEmpty());
}

TEST_F(OpenLives, ALossThatWasListedIsNotMissedInTheGenerationAfterARest) {
  open_job();
  deliver({0, kOld}, 0, 4);
  deliver({0, kOld}, 10, 14, true);
  run_to(12 * kSecond);
  ASSERT_EQ(listed(0), Workers{0});
  keep_joining({"job", "1", 1, first + 12, record().stream, window_start(first), 0, {0}});
  tell_all({.stream = record().stream, .late = {{0, kOld, first_slice(first) + 9, false, 4}}});
  keep_running({{0, kOld + 1}}, 12, 13);
  EXPECT_THAT(manifests.at(first + 12).spec.missed, IsSubsetOf({0}));
  EXPECT_OPEN_BUG(rests, manifests.at(first + 12).spec.missed, IsEmpty());
}

// The peer that heard of it and the one that seals learn of each other only through the ledger.
TEST_F(OpenLives, ALaunchIsListedThoughItsPeersCommitIsSlow) {
  open_job();
  keep_running({kSteady}, 0, 1);
  run_to(2 * kSecond + 900 * kMillisecond);
  deliver(kSteady, 20, 29);
  fabric.cut("a", sim::LedgerServer::kAddress);
  join("a", "1", 2, 1);
  run_to(3 * kSecond + 100 * kMillisecond);
  fabric.mend("a", sim::LedgerServer::kAddress);
  run_to(4 * kSecond);
  EXPECT_THAT(listed(2), IsSubsetOf({1}));
  EXPECT_OPEN_BUG(commits, listed(2), testing::ElementsAre(1));
}

TEST_F(OpenLives, ALifeThatGoesOnIsNotListedInAGenerationThatBringsBackItsWorkersEnd) {
  open_with_an_end();
  const StreamId stream = record().stream;
  keep_joining({"job", "2", 2, first + 1, 0, world.now(), 0, {0, 1}}, 3 * kSecond);
  const int window = static_cast<int>(record().first - first);
  for (const WorkerId worker : {0, 1}) deliver({worker, kOld}, 10 * window, 10 * window + 4);
  keep_joining({"job", "1", 2, first + window + 1, stream, window_start(first), 0, {0}}, 12 * kSecond);
  ASSERT_EQ(record().first, first + window + 1);
  for (const WorkerId worker : {0, 1}) deliver({worker, kOld}, 10 * window + 10, 10 * window + 19);
  world.run_for(10 * kSecond);
  ASSERT_TRUE(counts(window + 1, {1, kOld}));
  EXPECT_THAT(listed(window + 1), IsSubsetOf({1}));
  EXPECT_OPEN_BUG(ends, listed(window + 1), IsEmpty());
}

TEST_F(OpenLives, OfTwoRunsThatBeganInOneOutageTheEarlierGetsInFirst) {
  open_job();
  deliver(kSteady, 0, 4, true);
  run_to(kSecond);
  pause_all_until(10 * kSecond);
  const wire::Join earlier{"job", "2", 1, first + 3, 0, window_start(first + 3), first + 6, {0}};
  run_to(10 * kSecond + 500 * kMillisecond);
  tell("a", earlier);
  keep_joining({"job", "3", 1, first + 8, 0, window_start(first + 8), 0, {0}}, 3 * kSecond);
  ask("a", earlier, 100 * kMillisecond);
  EXPECT_THAT(record().run, testing::AnyOf("2", "3"));
  EXPECT_OPEN_BUG(runs, record().run, testing::Eq("2"));
}

// It waits out the grace of the old launch's ended worker, and then that of its own workers which never start.
TEST_F(OpenLives, ARelaunchBehindALaggingJobIsReportedInTenSeconds) {
  open_with_an_end();
  keep_running({kSteady}, 1, 7);
  deliver(kSteady, 80, 89, true);
  run_to(9 * kSecond);
  keep_joining({"job", "1", 3, first + 9, 0, world.now(), 0, {0}}, 8 * kSecond);
  ASSERT_EQ(record().workers, 3);
  deliver({0, kNew}, 90, 99);
  run_to(20 * kSecond);
  EXPECT_OPEN_BUG(graces, reports.contains(first + 9), testing::IsTrue());
  run_to(24 * kSecond);
  EXPECT_EQ(listed(9), (Workers{1, 2}));
}

TEST_F(OpenLives, AReplacementThatHasRecordedNothingIsNotSilent) {
  open_pair();
  keep_running({kSteady, {1, kOld}}, 0, 0);
  for (int window = 1; window <= 12; ++window) {
    keep_running({kSteady}, window, window);
    if (window >= 2) deliver_empty({1, kNew}, 10 * window, 10 * window + 9);
  }
  ASSERT_TRUE(counts(5, {1, kNew}));
  EXPECT_THAT(listed(5), IsSubsetOf({1}));
  EXPECT_OPEN_BUG(idle, listed(5), IsEmpty());
}

// A third process says that it had not begun in window 3. That must not stand for the one that ran the worker last.
TEST_F(OpenLives, AnEarlierProcessesEndDoesNotLetAnIntroductionHideASilence) {
  open_pair();
  keep_running({kSteady, {1, kOld}}, 0, 0);
  keep_running({kSteady}, 1, 1);
  const segment::Segment end{.header = {first_slice(first + 1), {1, kEarlier}},
                             .events = {{.kind = segment::Kind::end}}};
  tell_all({record().stream, {segment::encode(end)}});
  keep_running({kSteady}, 2, 3);
  deliver_empty({1, kNew}, 30, 39);
  keep_running({kSteady}, 4, 12);
  ASSERT_EQ(listed(2), Workers{1});
  EXPECT_THAT(listed(3), IsSubsetOf({1}));
  EXPECT_OPEN_BUG(hidden, listed(3), testing::ElementsAre(1));
}

}  // namespace
}  // namespace holdup::peer
