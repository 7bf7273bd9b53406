// Workers that end, return, are late or run twice, and jobs that begin out of step, on a simulated cluster.
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

using cluster::kGrace;

TEST_F(Lives, AWorkerThatEndedHasTheGraceToReturn) {
  open_with_an_end();
  keep_running({kSteady}, 1, 6);
  deliver({1, 2}, 12, 19);
  keep_running({kSteady}, 7, 8);
  EXPECT_TRUE(counts(1, {1, 2}));
}

class PausedThenLost : public Lives {
 protected:
  // One peer is away while the first windows wait for a return, and another is lost before they are sealed.
  PausedThenLost() {
    open_with_an_end();
    peers.at("c").loop.pause();
    keep_running({kSteady}, 1, 4);
    peers.at("c").loop.resume();
    keep_running({kSteady}, 5, 5);
    peers.erase("b");
    keep_running({kSteady}, 6, 6);
  }
};

TEST_F(PausedThenLost, TheGraceDoesNotBeginAgain) {
  keep_running({kSteady}, 7, 9);
  EXPECT_TRUE(manifests.contains(first + 2));
}

TEST_F(PausedThenLost, NorIsItCutShort) {
  run_to(2 * kSecond + kGrace - 100 * kMillisecond);
  deliver({1, 2}, 12, 19);
  keep_running({kSteady}, 7, 14);
  EXPECT_TRUE(counts(1, {1, 2}));
}

TEST_F(Lives, StatusDoesNotBlameAnEndedWorker) {
  open_with_an_end();
  keep_running({kSteady}, 1, 3);
  ASSERT_TRUE(manifests.empty());
  for (auto& [address, peer] : peers) {
    const JobState job = peer.node.status().jobs.at(0);
    EXPECT_EQ(job.waiting_for_workers, Workers{});
    EXPECT_TRUE(job.waiting_for_returns);
  }
}

TEST_F(Lives, NoWindowWaitsForAWorkerThatItsProcessSaysIsStillEnded) {
  open_with_an_end();
  say_still_ended(1, 1);
  keep_running({kSteady}, 1, 2);
  say_still_ended(1, 2);
  run_to(3 * kSecond + 500 * kMillisecond);
  EXPECT_TRUE(reports.at(first + 1).at("complete"));
  EXPECT_FALSE(manifests.contains(first + 2));
}

TEST_F(Lives, OneThatReturnsLaterThanTheGraceIsMissedAndThenSilent) {
  open_with_an_end();
  keep_running({kSteady}, 1, 9);
  ASSERT_EQ(record().next, first + 3);
  deliver({1, 2}, 20, 20);
  keep_running({kSteady}, 10, 12);
  EXPECT_EQ(reports.at(first + 3).value("missed", Workers{}), Workers{1});
  EXPECT_FALSE(reports.at(first + 4).contains("missed"));
  for (const int window : {3, 4}) EXPECT_EQ(listed(window), Workers{1});
  EXPECT_FALSE(reports.at(first + 4).at("workers").at(1).contains("ended"));
}

TEST_F(Lives, AnEndFromAnEarlierProcessDoesNotHideALaterOnesDeath) {
  open_with_an_end();
  keep_running({kSteady, {1, 2}}, 1, 1);
  keep_running({kSteady}, 2, 9);
  tell_all(
      {record().stream,
       {segment::encode({.header = {first_slice(first + 9) + 9, {1, 1}}, .events = {{.kind = segment::Kind::end}}})}});
  keep_running({kSteady}, 10, 18);
  for (const int window : {9, 10, 11}) EXPECT_EQ(listed(window), Workers{1}) << window;
}

TEST_F(Lives, OneThatItsSourceHasGivenUpIsSilentInItsOwnWindow) {
  open_with_an_end();
  keep_running({kSteady}, 1, 3);
  tell_all({.stream = record().stream, .late = {{1, 2, first_slice(first + 2), true}}});
  say_still_ended(1, 4);
  run_to(5 * kSecond);
  for (const int window : {1, 2, 3}) EXPECT_EQ(listed(window), window == 2 ? Workers{1} : Workers{}) << window;
}

// Its source counts it as refused, so a refusal need not leave any worker missing.
TEST_F(Lives, ASegmentThatOnlyOneHolderTookIsCounted) {
  open_pair();
  deliver(kSteady, 0, 9);
  deliver({1, 1}, 0, 8);
  tell("a", wire::Put{record().stream,
                      {segment::encode({.header = {first_slice(first) + 9, {1, 1}},
                                        .opening = {.activity = segment::Activity::wait}})}});
  keep_running({kSteady, {1, 1}}, 1, 8);
  EXPECT_TRUE(reports.at(first).at("complete"));
}

TEST_F(Lives, NewsOfAnOpenWindowDoesNotHideThatOfASealedOne) {
  open_with_an_end();
  keep_running({kSteady}, 1, 9);
  ASSERT_EQ(record().next, first + 3);
  tell_all({.stream = record().stream, .late = {{1, 2, first_slice(first + 2)}, {1, 2, first_slice(first + 3)}}});
  keep_running({kSteady}, 10, 12);
  EXPECT_EQ(manifests.at(first + 3).spec.missed, Workers{1});
}

TEST_F(Lives, ACopyOfACountedSegmentThatComesLateChangesNothing) {
  open_with_an_end();
  keep_running({kSteady}, 1, 9);
  deliver({1, 1}, 0, 3);
  keep_running({kSteady}, 10, 12);
  for (const auto& [window, report] : reports) EXPECT_TRUE(report.at("complete") && !report.contains("missed"));
}

TEST_F(Lives, ALateSecondProcessIsAwaitedOnceItHasBeenHeardOf) {
  open_job();
  keep_running({kSteady}, 0, 3);
  world.run_for(100 * kMillisecond);
  tell_all({.stream = record().stream, .late = {{0, 2, first_slice(first + 2)}}});
  for (int window = 4; window <= 14; ++window) {
    keep_running({kSteady}, window, window);
    if (window >= 6) deliver({0, 2}, 10 * (window - 2), 10 * (window - 2) + 9);
  }
  world.run_for(500 * kMillisecond);
  EXPECT_EQ(manifests.at(first + 4).spec.missed, Workers{0});
  for (int window = 4; window <= 12; ++window) EXPECT_TRUE(counts(window, {0, 2})) << window;
}

// The simulation's oracle counts on this: the process may as well have died with the segment on its way.
TEST_F(Lives, OneThatIsHeardOfByASingleLateSegmentIsListedOnce) {
  open_job();
  keep_running({kSteady}, 0, 3);
  world.run_for(100 * kMillisecond);
  deliver({0, 2}, 35, 35);
  keep_running({kSteady}, 4, 12);
  EXPECT_EQ(listed(4), Workers{0});
  EXPECT_EQ(listed(5), Workers{});
}

TEST_F(Lives, ALateStrayIsMissedAndThenAwaited) {
  open_job();
  keep_running({kSteady}, 0, 3);
  for (int window = 4; window <= 8; ++window) {
    world.run_for(100 * kMillisecond);
    tell("a", wire::Join{"job", "1", 2, first + window - 2, 0, world.now(), first + window - 2, {1}});
    keep_running({kSteady}, window, window);
  }
  EXPECT_EQ(manifests.at(first + 4).spec.missed, Workers{1});
  for (const int window : {4, 5}) EXPECT_EQ(manifests.at(first + window).spec.refused, Workers{1});
}

TEST_F(Lives, AStrayIsNotListedBetweenItsAppearances) {
  open_pair();
  for (int window = 0; window <= 2; ++window) {
    run_to(window * kSecond + 600 * kMillisecond);
    if (window != 1) join("a", "1", 3, 2);
    keep_running({kSteady}, window, window);
  }
  deliver({1, 1}, 0, 29);
  run_to(4 * kSecond);
  EXPECT_EQ(manifests.at(first).spec.refused, Workers{2});
  EXPECT_EQ(manifests.at(first + 1).spec.refused, Workers{});
  EXPECT_EQ(manifests.at(first + 2).spec.refused, Workers{2});
}

TEST_F(Lives, ASilentWorkerWhoseSegmentWasRefusedHasTheWholeGraceAgain) {
  open_pair();
  keep_running({kSteady}, 0, 9);
  ASSERT_TRUE(record().silent.has(1));
  const int open = static_cast<int>(record().next - first) + 1;
  world.run_for(500 * kMillisecond);
  deliver({1, 1}, 55, 55);
  keep_running({kSteady}, 10, 13);
  deliver({1, 1}, 10 * open, 10 * open + 9);
  keep_running({kSteady}, 14, 17);
  EXPECT_TRUE(counts(open, {1, 1}));
}

TEST_F(Lives, WindowsThatNoPeerCouldTakeDoNotShortenTheGrace) {
  open_job();
  keep_running({kSteady}, 0, 1);
  peers.clear();
  run_to(20 * kSecond);
  restart_all();
  for (int i = 0; i < 500 && record().next <= first + 2; ++i) world.run_for(kMoment);
  world.run_for(3 * kSecond);
  deliver(kSteady, 100, 109);
  world.run_for(2 * kGrace);
  EXPECT_TRUE(counts(10, kSteady));
}

TEST_F(Lives, AClosingGenerationWaitsForItsWindowToClose) {
  open_job();
  deliver(kSteady, 0, 4, true);
  join("a", "2", 1, 0);
  run_to(kSecond - kMoment);
  ASSERT_EQ(record().phase, cluster::Phase::closing);
  EXPECT_TRUE(manifests.empty());
  run_to(2 * kSecond);
  EXPECT_EQ(listed(0), Workers{0});
}

TEST_F(Lives, AWorkerThatReturnsJustAsItsGenerationClosesLosesNothing) {
  open_job();
  deliver(kSteady, 0, 4, true);
  server.observer = [this, observe = server.observer](const std::vector<ledger::Write>& writes) {
    observe(writes);
    if (!writes.front().key.starts_with("job/")) return;
    const auto job = unpack<cluster::JobRecord>(*writes.front().value);
    if (job.phase == cluster::Phase::closing && job.next == first + 1) server.lagging = {"a", "b", "c"};
  };
  for (int ms = 0; ms < 10'000 && server.lagging.empty(); ++ms) world.run_for(kMillisecond);
  ASSERT_EQ(window_at(world.now()), first + 8);
  deliver({0, 2}, 80, 81);
  world.run_for(kMoment);
  server.lagging.clear();
  wire::Join request{"job", "1", 1, first + 8, record().stream, window_start(first), first + 8, {0}};
  request.process = 2;
  for (int ms = 0; ms < 800 && record().phase == cluster::Phase::closing; ++ms) {
    for (const auto& [address, peer] : peers) tell(address, request);
    world.run_for(kMillisecond);
  }
  run_to(9 * kSecond - kMoment);
  EXPECT_FALSE(manifests.contains(first + 8));
  deliver({0, 2}, 82, 89);
  run_to(16 * kSecond);
  EXPECT_EQ(listed(8), Workers{});
  EXPECT_EQ(reports.at(first + 8).at("events"), 10);
}

TEST_F(Lives, AnUnendedLifeIsListedIntoTheNextGeneration) {
  open_job();
  keep_running({kSteady}, 0, 1);
  run_to(3 * kSecond + 500 * kMillisecond);
  keep_joining({"job", "2", 1, first + 3, 0, world.now(), 0, {0}});
  ASSERT_EQ(record().generation, 2);
  deliver({0, 2}, 30, 49);
  run_to(6 * kSecond);
  EXPECT_EQ(listed(3), Workers{0}) << "the old run may have had events before the new one began";
}

TEST_F(Lives, AWorkerThatMovesToAPromptProcessKeepsTheGraceOfTheOldOne) {
  open_job();
  keep_running({kSteady}, 0, 1);
  run_to(2 * kSecond + 950 * kMillisecond);
  wire::Put introduction{record().stream};
  for (int slice = 0; slice < 5; ++slice) {
    introduction.blobs.push_back(segment::encode({.header = {first_slice(first + 2) + slice, {0, 2}}}));
  }
  tell_all(introduction);
  deliver({0, 2}, 25, 29);
  run_to(5 * kSecond);
  deliver(kSteady, 20, 24, true);
  run_to(10 * kSecond);
  EXPECT_TRUE(counts(2, kSteady));
  EXPECT_EQ(listed(2), Workers{});
}

TEST_F(Lives, TheEndOfASuccessorWhoseEventsCameTooLateEndsTheSilence) {
  open_pair();
  keep_running({kSteady, {1, 1}}, 0, 0);
  keep_running({kSteady}, 1, 11);
  tell_all({.stream = record().stream, .late = {{1, 2, first_slice(first + 5), true}}});
  wire::Put end{record().stream};
  end.blobs.push_back(
      segment::encode({.header = {first_slice(first + 12), {1, 2}}, .events = {{.kind = segment::Kind::end}}}));
  tell_all(end);
  keep_running({kSteady}, 12, 21);
  EXPECT_EQ(listed(13), Workers{});
}

TEST_F(Lives, ALifeIsMissedThoughItsWindowIsLongGoneAndOthersHaveEndedSince) {
  open_with_an_end();
  keep_running({kSteady}, 1, 4);
  deliver(kSteady, 50, 50, true);
  keep_running({{0, 2}}, 5, 30);
  ASSERT_FALSE(server.contents().contains(cluster::keys::manifest("job", first + 2)));
  const WindowId next = record().next;
  tell_all({.stream = record().stream, .late = {{1, 2, first_slice(first + 2), true}}});
  keep_running({{0, 2}}, 31, 33);
  EXPECT_EQ(manifests.at(next).spec.missed, Workers{1});
}

TEST_F(Lives, AWorkerThatWillReturnToItsProcessIsNotRunningThereMeanwhile) {
  constexpr Incarnation kOne = 1 << 20, kOther = 2 << 20;
  open_pair("");
  keep_running({kSteady, {1, kOne}}, 0, 0);
  run_to(kSecond + 950 * kMillisecond);
  deliver({1, kOne}, 10, 10, true);
  deliver({1, kOther}, 12, 19);
  wire::Put introduction{record().stream};
  for (int slice = 11; slice < 20; ++slice) {
    introduction.blobs.push_back(segment::encode({.header = {first_slice(first) + slice, {1, kOne + 1}}}));
  }
  tell_all(introduction);
  keep_running({kSteady}, 1, 1);
  world.run_for(500 * kMillisecond);
  EXPECT_EQ(manifests.at(first + 1).spec.refused, Workers{});
}

TEST_F(Lives, ASuccessorThatIsShutOutIsNotAwaitedForTheSlicesThatGotIn) {
  join("a", "", 1, 0);
  run_to(500 * kMillisecond);
  deliver(kSteady, 0, 10, true);
  deliver({0, 2}, 7, 11);
  run_to(kSecond + 500 * kMillisecond);
  ASSERT_TRUE(record().shuts_out(0, 2));
  deliver({0, 2}, 12, 19);
  run_to(2 * kSecond + 500 * kMillisecond);
  EXPECT_FALSE(record().shuts_out(0, 2));
}

TEST_F(Lives, ASuccessorThatIsShutOutDoesNotWaitForItsForerunnerToReturn) {
  launch_twice();
  deliver(kSteady, 10, 15, true);
  deliver({0, 2}, 10, 19);
  run_to(2 * kSecond + 500 * kMillisecond);
  EXPECT_FALSE(record().shuts_out(0, 2));
}

class Heirs : public Lives {
 protected:
  // Who is listed in the window of the old run's end, if the new one's sources say that they were idle for so long.
  Workers listed_beside(const std::vector<int>& idle_slices) {
    open_job();
    deliver(kSteady, 0, 4, true);
    run_to(700 * kMillisecond);
    for (const bool closed : {false, true}) {
      for (std::uint32_t source = 0; source < idle_slices.size(); ++source) {
        const SliceId idle_before = first_slice(first) + (closed ? idle_slices[source] : 0);
        tell("a", wire::Join{"job", "2", 2, first, 0, world.now(), first, {source % 2}, idle_before, source + 1});
      }
      world.run_for(450 * kMillisecond);
    }
    run_to(3 * kSecond);
    return listed(0);
  }
};

TEST_F(Heirs, OneWithNoEventsInTheOldRunsLastWindowIsNotListed) { EXPECT_EQ(listed_beside({10, 11}), Workers{}); }
TEST_F(Heirs, OneWithEventsInItIs) { EXPECT_EQ(listed_beside({10, 9}), (Workers{0, 1})); }
TEST_F(Heirs, SoIsOneOfWhichAProcessHasNotSpoken) { EXPECT_EQ(listed_beside({10}), (Workers{0, 1})); }
TEST_F(Heirs, AnIdleProcessDoesNotSpeakForAnother) { EXPECT_EQ(listed_beside({8, 10, 10}), (Workers{0, 1})); }

TEST_F(Lives, AProcessIsNotListedForTheTimeBeforeItBegan) {
  launch_twice();
  wire::Put request{record().stream};
  request.blobs.push_back(segment::encode({.header = {first_slice(first + 1), {0, 3}}}));
  tell_all(request);
  keep_running({kSteady}, 1, 3);
  EXPECT_EQ(manifests.at(first + 1).spec.refused, Workers{});
}

TEST_F(Lives, AFinishedWorkerStaysFinishedWhenItsRunComesBack) {
  open_with_an_end();
  const StreamId stream = record().stream;
  run_to(75 * kSecond);
  ASSERT_EQ(record().phase, cluster::Phase::closed);
  keep_joining({"job", "1", 2, first + 75, stream, window_start(first), 0, {0}});
  keep_running({kSteady}, 75, 83);
  EXPECT_EQ(listed(76), Workers{});
  EXPECT_TRUE(reports.at(first + 76).at("workers").at(1).at("ended"));
}

TEST_F(Lives, AProcessThatStayedInAClosedGenerationStillSpeaksForItsEndedWorker) {
  open_with_an_end();
  const StreamId stream = record().stream;
  run_to(75 * kSecond);
  keep_joining({"job", "1", 2, first + 75, stream, window_start(first), 0, {0}});
  tell_all({.stream = stream, .ended = {first_slice(first + 76), {1}, "job"}});
  keep_running({kSteady}, 75, 76);
  EXPECT_TRUE(manifests.contains(first + 75));
}

TEST_F(Lives, AJobThatHasDiedAmongManySoonStopsCostingReports) {
  open_job();
  for (int other = 0; other < 20; ++other) {
    tell("a", wire::Join{"dead" + std::to_string(other), "1", 1, first, 0, world.now(), first, {0}});
  }
  keep_running({kSteady}, 0, 1);
  run_to(75 * kSecond);
  int jobs = 0, whole_minutes = 0;
  for (const auto& [key, stored] : server.contents()) {
    if (!key.starts_with("job/")) continue;
    ++jobs;
    whole_minutes += unpack<cluster::JobRecord>(*stored.value).sealed >= first + 15;
  }
  EXPECT_EQ(jobs, 21);
  EXPECT_LE(whole_minutes, 16);
}

TEST_F(Lives, AJobThatHasDiedAloneIsReportedForAMinute) {
  open_job();
  keep_running({kSteady}, 0, 1);
  run_to(75 * kSecond);
  EXPECT_EQ(reports.size(), 62U);
}

TEST_F(Lives, AProcessThatRestedThroughManyGenerationsBringsBackTheirEnds) {
  open_pair();
  const StreamId rested_in = record().stream;
  deliver({1, 1}, 0, 4, true);
  deliver(kSteady, 0, 4, true);
  for (int task = 1; task <= 5; ++task) {
    run_to(task * 10 * kSecond);
    keep_joining({"job", "1", 2, first + task * 10, record().stream, window_start(first), 0, {0}});
    deliver({0, static_cast<Incarnation>(task + 1)}, task * 100, task * 100 + 4, true);
  }
  run_to(60 * kSecond);
  ASSERT_EQ(record().generation, 6);
  keep_joining({"job", "1", 2, first + 60, rested_in, window_start(first), 0, {1}});
  EXPECT_TRUE(record().left.has(0));
}

TEST_F(Lives, ARelaunchDoesNotInheritEnds) {
  open_with_an_end();
  run_to(75 * kSecond);
  keep_joining({"job", "1", 2, first + 75, 0, world.now(), 0, {0}});
  keep_running({kSteady}, 75, 83);
  EXPECT_EQ(listed(76), Workers{1});
}

TEST_F(Lives, AReplacedRunComesBackThoughHalfOfItHasFinished) {
  open_with_an_end();
  const StreamId stream = record().stream;
  keep_joining({"job", "stray", 1, first + 1, 0, world.now(), 0, {0}}, 2 * kSecond);
  ASSERT_EQ(record().run, "stray");
  deliver({0, 9}, 10, 15, true);
  keep_joining({"job", "1", 2, first + 1, stream, window_start(first), 0, {0}}, 5 * kSecond);
  EXPECT_EQ(record().run, "1");
  EXPECT_TRUE(record().left.has(1));
}

TEST_F(Lives, ARunThatWasUsedBeforeKeepsItsBacklog) {
  open_job();
  deliver(kSteady, 0, 4, true);
  keep_joining({"job", "2", 1, first + 1, 0, world.now(), 0, {0}}, 2 * kSecond);
  deliver({0, 2}, 10, 15, true);
  run_to(30 * kSecond);
  const auto reply = ask("a", wire::Join{"job", "1", 1, first + 15, 0, world.now(), first + 30, {0}}, kMoment);
  EXPECT_LE(reply.value().open_from, first_slice(first + 15));
}

TEST_F(Lives, AGenerationBeginsAsFarBackAsSourcesBuffer) {
  run_to(310 * kSecond);
  keep_joining({"job", "1", 1, first + 20, 0, window_start(first + 20), 0, {0}});
  deliver(kSteady, 200, 209);
  world.run_for(kSecond);
  EXPECT_TRUE(counts(20, kSteady));
}

TEST_F(Lives, AFirstProcessThatLagsDoesNotStopTheGrace) {
  run_to(3 * kSecond);
  keep_joining({"job", "1", 2, first, 0, world.now(), 0, {0}});
  for (int slice = 0; slice < 78; ++slice) {
    run_to(3200 * kMillisecond + slice * kSliceLength);
    deliver(kSteady, slice, slice);
  }
  EXPECT_TRUE(reports.contains(first)) << "ten seconds after its close";
}

TEST_F(Lives, TheFirstProcessToJoinDoesNotCutOffThoseThatBeganEarlier) {
  run_to(3 * kSecond);
  join("a", "1", 2, 1);
  run_to(5 * kSecond);
  keep_joining({"job", "1", 2, first, 0, window_start(first), 0, {0}});
  deliver(kSteady, 0, 39);
  run_to(14 * kSecond);
  for (int window = 0; window <= 3; ++window) EXPECT_TRUE(counts(window, kSteady)) << window;
}

}  // namespace
}  // namespace holdup::peer
