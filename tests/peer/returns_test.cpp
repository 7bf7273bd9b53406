// Workers that come back, move or are replaced, and news of what they lost, on a simulated cluster.

#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

constexpr Incarnation kOne = 1 << 20, kOther = 2 << 20, kThird = 3 << 20;

class Returns : public Lives {
 protected:
  // Says for the slices from `from` to `to` that the life begins in `birth`.
  void introduce(segment::Key key, int from, int to, int birth) {
    wire::Put request{record().stream};
    for (int slice = from; slice <= to; ++slice) {
      request.blobs.push_back(segment::encode({.header = {first_slice(first) + slice, key}}));
      request.begins_in.push_back(birth - slice);
    }
    tell_all(request);
  }

  Workers missed() const {
    Workers workers;
    for (const auto& [window, manifest] : manifests)
      std::ranges::copy(manifest.spec.missed, std::back_inserter(workers));
    return workers;
  }
};

TEST_F(Returns, AWorkerLacksNothingBeforeItsReturnThoughFewOfItsIntroductionsCame) {
  open_with_an_end();
  keep_running({kSteady}, 1, 2);
  introduce({1, 2}, 10, 13, 35);
  keep_running({kSteady}, 3, 11);
  EXPECT_EQ(listed(1), Workers{});
  EXPECT_EQ(listed(2), Workers{});
  EXPECT_EQ(listed(3), Workers{1});
}

TEST_F(Returns, NorIfTheyBeginInTheWindowOfItsEnd) {
  open_with_an_end();
  introduce({1, 2}, 5, 9, 35);
  keep_running({kSteady}, 1, 11);
  EXPECT_EQ(listed(1), Workers{});
  EXPECT_EQ(listed(3), Workers{1});
}

TEST_F(Returns, AGenerationThatClosedYoungSaysSoAtOnce) {
  open_job();
  deliver(kSteady, 0, 4, true);
  for (const int window : {1, 2}) {
    run_to(window * kSecond);
    say_still_ended(0, window);
  }
  run_to(2 * kSecond + 500 * kMillisecond);
  ASSERT_EQ(record().phase, cluster::Phase::closed);
  const wire::Put request{record().stream, {segment::encode({.header = {first_slice(first + 2), {0, 2}}})}};
  EXPECT_EQ(ask("a", request, kMoment).value().statuses, std::vector{wire::PutStatus::closed});
}

TEST_F(Returns, ALifeWhoseFirstSlicesWereLostIsListed) {
  open_with_an_end();
  keep_running({kSteady}, 1, 1);
  wire::Put unheard{record().stream};
  unheard.blobs.push_back(segment::encode(
      {.header = {first_slice(first + 1) + 9, {1, 2}}, .opening = {.activity = segment::Activity::wait}}));
  tell_all(unheard);
  keep_running({kSteady}, 2, 8);
  EXPECT_EQ(listed(1), Workers{1});
}

TEST_F(Returns, AWorkerMayMoveManyTimesInAWindow) {
  join("a", "", 1, 0);
  run_to(950 * kMillisecond);
  deliver({0, kOne}, 0, 3, true);
  deliver({0, kOther}, 3, 6, true);
  deliver({0, kOne + 1}, 6, 9, true);
  deliver({0, kOther + 1}, 9, 9);
  run_to(kSecond + 950 * kMillisecond);
  deliver({0, kOther + 1}, 10, 19);
  introduce({0, kOne + 2}, 10, 19, 22);
  run_to(3 * kSecond);
  for (const int window : {0, 1}) EXPECT_EQ(listed(window), Workers{}) << window;
}

TEST_F(Returns, AnOwnersWholeWindowDoesNotHideAnotherProcessesRefusedEvents) {
  launch_twice();
  deliver({0, 1}, 10, 10, true);
  deliver({0, kOther}, 12, 13, true);
  run_to(2 * kSecond + 500 * kMillisecond);
  EXPECT_EQ(listed(1), Workers{0});
}

TEST_F(Returns, ARelaunchOwesTheWorkersThatHadEndedInTheProcessesThatItReplaces) {
  join("a", "", 3, 0);
  run_to(950 * kMillisecond);
  deliver({0, kOne}, 0, 9);
  deliver({1, kOne}, 0, 4, true);
  deliver({2, kOther}, 0, 4, true);
  run_to(2 * kSecond);
  keep_running({{0, kThird}}, 2, 11);
  EXPECT_EQ(listed(4), Workers{1});
}

TEST_F(Returns, AProcessThatRestedIsNoRelaunchWhenItOpensAnotherWorker) {
  open_pair("");
  deliver({0, kOne}, 0, 4, true);
  deliver({1, kOne}, 0, 4, true);
  run_to(10 * kSecond);
  keep_joining({"job", "", 2, first + 10, record().stream, window_start(first), 0, {1}});
  deliver({1, kOne + 1}, 100, 104, true);
  keep_running({{0, kOne + 1}}, 11, 20);
  EXPECT_EQ(listed(12), Workers{});
}

TEST_F(Returns, NorIfANewProcessWasTheFirstToJoinAfterTheRest) {
  open_pair("");
  deliver({0, kOne}, 0, 4, true);
  deliver({1, kOne}, 0, 4, true);
  run_to(10 * kSecond);
  const StreamId closed = record().stream;
  keep_joining({"job", "", 2, first + 10, 0, world.now(), 0, {1}});
  keep_joining({"job", "", 2, first + 10, closed, window_start(first), 0, {1}});
  deliver({1, kOther}, 100, 104, true);
  keep_running({{1, kOne + 1}}, 11, 20);
  EXPECT_EQ(listed(12), Workers{});
}

TEST_F(Returns, OneThatAsksWhileTheJobClosesForAnotherLaunchIsListed) {
  open_pair();
  deliver(kSteady, 0, 9);
  deliver({1, 1}, 0, 4, true);
  join("a", "2", 1, 0);
  run_to(900 * kMillisecond);
  join("a", "1", 2, 1);
  run_to(2 * kSecond);
  EXPECT_EQ(listed(0), (Workers{0, 1}));
}

TEST_F(Returns, AFirstRivalThatIsRecordedWhileTheSealIsOnItsWayIsListed) {
  open_job();
  keep_running({kSteady}, 0, 0);
  run_to(kSecond + 900 * kMillisecond);
  deliver(kSteady, 10, 19);
  server.lagging = {"a", "b", "c"};
  join("a", "1", 2, 1);
  run_to(2 * kSecond + 300 * kMillisecond);
  server.lagging.clear();
  run_to(4 * kSecond);
  EXPECT_EQ(listed(1), Workers{1});
}

TEST_F(Returns, AnEarlierWindowsLossIsMissedThoughTheLastOneListsIt) {
  open_with_an_end();
  keep_running({kSteady}, 1, 9);
  ASSERT_EQ(record().next, first + 3);
  tell_all({.stream = record().stream, .late = {{1, 2, first_slice(first + 3), true, kSlicesPerWindow}}});
  keep_running({kSteady}, 10, 12);
  EXPECT_EQ(listed(3), Workers{1});
  EXPECT_EQ(missed(), Workers{1});
}

TEST_F(Returns, ASecondProcessIsMissedLongAfterThoughTheFirstHasFallenSilentSince) {
  open_pair();
  keep_running({kSteady, {1, kOne}}, 0, 9);
  keep_running({kSteady}, 10, 40);
  tell_all({.stream = record().stream, .late = {{1, kOther, first_slice(first + 2)}}});
  keep_running({kSteady}, 41, 48);
  EXPECT_EQ(missed(), Workers{1});
}

TEST_F(Returns, ASecondProcessesLostSliceIsMissedThoughItsIntroductionsWereCounted) {
  open_job();
  introduce({0, kOther}, 0, 8, 9);
  keep_running({kSteady}, 0, 1);
  deliver({0, kOther}, 9, 9, true);
  keep_running({kSteady}, 2, 3);
  EXPECT_EQ(missed(), Workers{0});
}

TEST_F(Returns, AWorkerThatIsOpenedMoreOftenThanTheLimitIsListed) {
  open_job();
  deliver(kSteady, 0, 8, true);
  wire::Put request{record().stream};
  for (Incarnation life = 2; life < 24'010; ++life) {
    request.blobs.push_back(
        segment::encode({.header = {first_slice(first) + 9, {0, life}}, .events = {{1, segment::Kind::end}}}));
  }
  tell_all(request);
  run_to(10 * kSecond);
  EXPECT_EQ(manifests.at(first).spec.silent, Workers{0});
}

TEST_F(Returns, TheEndOfASuccessorWhoseEventsWereDroppedEndsTheSilence) {
  open_with_an_end();
  keep_running({kSteady}, 1, 2);
  introduce({1, kOther}, 10, 21, 22);
  tell_all({.stream = record().stream, .late = {{1, kOther, first_slice(first + 2) + 5, true, 3}}});
  tell_all(
      {record().stream,
       {segment::encode({.header = {first_slice(first + 3), {1, kOther}}, .events = {{.kind = segment::Kind::end}}})}});
  keep_running({kSteady}, 3, 12);
  EXPECT_EQ(listed(2), Workers{1});
  EXPECT_EQ(listed(4), Workers{});
}

TEST_F(Returns, ARetryThatEndsInTheSliceOfAnAbandonedLifeEndsItsWorker) {
  open_pair("");
  deliver({0, kOne}, 0, 9);
  deliver({1, kOne}, 4, 4);
  deliver({1, kOne + 1}, 4, 4, true);
  keep_running({{0, kOne}}, 1, 10);
  EXPECT_EQ(listed(1), Workers{});
}

TEST_F(Returns, ARetryThatIsAbandonedInTheSliceOfAnEndDoesNot) {
  open_pair("");
  deliver({0, kOne}, 0, 9);
  deliver({1, kOne}, 0, 4, true);
  deliver({1, kOne + 1}, 4, 4);
  keep_running({{0, kOne}}, 1, 10);
  EXPECT_EQ(manifests.at(first + 1).spec.silent, Workers{1});
}

class EmptyLife : public Returns {
 protected:
  // Another process opens worker 1, and ends it in the next window with no event.
  Workers listed_after_it() {
    keep_running({kSteady}, 1, 2);
    introduce({1, kOther}, 10, 31, 25);
    const segment::Segment end{.header = {first_slice(first + 3) + 2, {1, kOther}},
                               .events = {{.kind = segment::Kind::end}}};
    tell_all({record().stream, {segment::encode(end)}});
    keep_running({kSteady}, 3, 12);
    return listed(4);
  }
};

TEST_F(EmptyLife, EndsAWorkerThatHadEndedInAnotherProcess) {
  open_with_an_end();
  EXPECT_EQ(listed_after_it(), Workers{});
}

TEST_F(EmptyLife, EndsAWorkerThatHadCrashedInAnotherProcess) {
  open_pair();
  deliver(kSteady, 0, 9);
  deliver({1, 1}, 0, 4);
  EXPECT_EQ(listed_after_it(), Workers{});
}

TEST_F(EmptyLife, EndsAWorkerInTheSliceAfterItsEndInAnotherProcess) {
  open_pair();
  deliver(kSteady, 0, 9);
  deliver({1, kThird}, 0, 4, true);
  introduce({1, kOther}, 0, 4, 5);
  tell_all(
      {record().stream,
       {segment::encode({.header = {first_slice(first) + 5, {1, kOther}}, .events = {{.kind = segment::Kind::end}}})}});
  keep_running({kSteady}, 1, 10);
  EXPECT_EQ(listed(2), Workers{});
}

TEST_F(Returns, AFloodOfOneWorkersLostLivesDoesNotHideAnothers) {
  open_with_an_end();
  keep_running({kSteady}, 1, 3);
  wire::Put news{record().stream};
  for (Incarnation life = 2; life < 100; ++life) news.late.push_back({0, life, first_slice(first + 2), true});
  news.late.push_back({1, 2, first_slice(first + 2), true});
  tell_all(news);
  keep_running({kSteady}, 4, 10);
  EXPECT_EQ(listed(2), (Workers{0, 1}));
}

TEST_F(Returns, NorDoesItListAnotherWhoseSegmentWasGivenUpAndYetArrived) {
  open_pair();
  wire::Put news{record().stream};
  for (Incarnation life = 2; life < 100; ++life) news.late.push_back({0, life, first_slice(first), true});
  news.late.push_back({1, 1, first_slice(first)});
  tell_all(news);
  keep_running({kSteady, {1, 1}}, 0, 1);
  EXPECT_EQ(listed(0), Workers{0});
}

TEST_F(Returns, AReplacedRunThatIsLateComesBackInPlaceOfADeadStray) {
  open_job();
  const StreamId stream = record().stream;
  keep_joining({"job", "stray", 1, first, 0, world.now(), 0, {0}}, 2 * kSecond);
  ASSERT_EQ(record().run, "stray");
  for (int second = 12; second < 20 && record().run != "1"; ++second) {
    run_to(second * kSecond);
    const WindowId late = first + second - 5;
    tell("a", wire::Join{"job", "1", 1, late, stream, window_start(first), late, {0}});
  }
  EXPECT_EQ(record().run, "1");
}

TEST_F(Returns, AReplacedRunComesBackThoughMostOfItFinishedWhileItWasAway) {
  join("a", "1", 3, 0);
  run_to(500 * kMillisecond);
  const StreamId stream = record().stream;
  keep_joining({"job", "stray", 1, first, 0, world.now(), 0, {0}}, 2 * kSecond);
  ASSERT_EQ(record().run, "stray");
  wire::Join request{"job", "1", 3, first + 1, stream, window_start(first), 0, {0}};
  request.ended = {1, 2};
  keep_joining(request, 12 * kSecond);
  EXPECT_EQ(record().run, "1");
}

TEST_F(Returns, AnUnendedLifeIsListedIntoAGenerationThatBringsBackItsWorkersEnd) {
  open_with_an_end();
  const StreamId stream = record().stream;
  keep_joining({"job", "2", 2, first + 1, 0, world.now(), 0, {0, 1}}, 3 * kSecond);
  ASSERT_EQ(record().run, "2");
  const int window = static_cast<int>(record().first - first);
  for (const WorkerId worker : {0, 1}) deliver({worker, kOther}, 10 * window, 10 * window + 4);
  keep_joining({"job", "1", 2, first + window + 1, stream, window_start(first), 0, {0}}, 12 * kSecond);
  ASSERT_EQ(record().run, "1");
  ASSERT_EQ(record().first, first + window + 1);
  world.run_for(10 * kSecond);
  ASSERT_EQ(listed(window), (Workers{0, 1}));
  ASSERT_FALSE(listed(window + 1).empty());
  EXPECT_EQ(listed(window + 1).back(), 1);
}

TEST_F(Returns, ALaunchIsNotListedAfterAnOutageForWindowsBeforeItWasShutOut) {
  launch_twice();
  pause_all_until(4 * kSecond);
  world.run_for(500 * kMillisecond);
  deliver({0, 1}, 10, 39);
  segment::Segment refused{.header = {first_slice(first + 3), {0, kOther}}, .events = {{.kind = segment::Kind::wait}}};
  tell_all({.stream = record().stream, .blobs = {segment::encode(refused)}, .shut_out_since = refused.header.slice});
  run_to(10 * kSecond);
  EXPECT_EQ(manifests.at(first + 1).spec.refused, Workers{});
  EXPECT_EQ(manifests.at(first + 2).spec.refused, Workers{});
  EXPECT_EQ(manifests.at(first + 3).spec.refused, Workers{0});
}

TEST_F(Returns, ALaunchIsNotListedAfterAnOutageForAWindowThatHasAllItsEvents) {
  join("a", "", 1, 0);
  run_to(500 * kMillisecond);
  deliver({0, kOne}, 0, 9);
  deliver({0, kOther}, 1, 19);
  run_to(kSecond + 500 * kMillisecond);
  ASSERT_TRUE(record().shuts_out(0, kOther));
  pause_all_until(4 * kSecond);
  world.run_for(500 * kMillisecond);
  segment::Segment refused{.header = {first_slice(first + 2), {0, kOther}}, .events = {{.kind = segment::Kind::wait}}};
  tell_all(
      {.stream = record().stream, .blobs = {segment::encode(refused)}, .shut_out_since = refused.header.slice - 1});
  run_to(13 * kSecond);
  EXPECT_EQ(manifests.at(first + 1).spec.refused, Workers{});
  EXPECT_EQ(manifests.at(first + 2).spec.refused, Workers{0});
}

TEST_F(Returns, WhatASecondLaunchSaysItHasLostDoesNotMakeTheFirstSilent) {
  launch_twice();
  deliver({0, 1}, 10, 19);
  tell_all({.stream = record().stream, .late = {{0, 2, first_slice(first + 1) + 2, true, 2}}});
  run_to(10 * kSecond);
  EXPECT_EQ(manifests.at(first + 1).spec.refused, Workers{0});
  EXPECT_EQ(manifests.at(first + 1).spec.silent, Workers{});
}

TEST_F(Returns, NewsIsPassedOnByPeersThatDoNotHoldItsWindow) {
  open_with_an_end();
  keep_running({kSteady}, 1, 1);
  for (const char* address : {"d", "e"}) start(address);
  keep_running({kSteady}, 2, 5);
  for (const char* address : {"d", "e"})
    tell(address, wire::Put{.stream = record().stream, .late = {{1, 2, first_slice(first + 1), true}}});
  keep_running({kSteady}, 6, 13);
  EXPECT_EQ(missed(), Workers{1});
}

TEST_F(Returns, ALateStrayIsMissedInTheNextGenerationHoweverMuchLater) {
  open_job();
  deliver(kSteady, 0, 4, true);
  run_to(7800 * kMillisecond);
  tell("a", wire::Join{"job", "1", 2, first, 0, world.now(), first, {1}});
  run_to(20 * kSecond);
  keep_joining({"job", "2", 2, first + 20, 0, world.now(), 0, {0, 1}});
  keep_running({{0, kOne}, {1, kOne}}, 20, 21);
  EXPECT_EQ(missed(), Workers{1});
}

class BriefRun : public Returns {
 protected:
  // These processes ask for a run while the last is closing. The last gets in and ends, and another run follows.
  Workers listed_after_asking(const std::vector<Incarnation>& processes) {
    open_job();
    deliver(kSteady, 0, 4, true);
    run_to(kSecond);
    wire::Join request{"job", "2", 1, first + 1, 0, world.now(), first + 1, {0}};
    for (const Incarnation process : processes) {
      request.process = process;
      keep_joining(request, 100 * kMillisecond);
    }
    request.process = processes.back();
    keep_joining(request);
    deliver({0, processes.back()}, 10, 16, true);
    run_to(2 * kSecond);
    join("a", "3", 1, 0);
    run_to(4 * kSecond);
    return listed(1);
  }
};

TEST_F(BriefRun, ThatWaitedAndGotInIsNotListed) { EXPECT_EQ(listed_after_asking({kOne, kOne}), Workers{}); }
TEST_F(BriefRun, DoesNotHideAProcessThatNeverGotIn) {
  EXPECT_EQ(listed_after_asking({kOne, kOther, kOne}), Workers{0});
}

TEST_F(Returns, APeerThatRestartsBeforeAnyJobIsNotReadyWhileWindowsNameItsOldBoot) {
  start("b");
  run_to(900 * kMillisecond);
  EXPECT_FALSE(peers.at("b").node.status().ready);
  run_to(4 * kSecond);
  EXPECT_TRUE(peers.at("b").node.status().ready);
}

}  // namespace
}  // namespace holdup::peer
