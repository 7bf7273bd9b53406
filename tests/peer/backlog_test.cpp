// What a window costs behind a backlog, counted on a simulated cluster whose peers are busy for 70% of the time.
#include <gtest/gtest-spi.h>

#include "peer/membership.hpp"
#include "peer/ring_fixture.hpp"

namespace holdup::peer {
namespace {

class Backlog : public RingFixture {
 protected:
  // Of all peers together.
  struct Cost {
    std::uint64_t windows = 0, surveys = 0, analyses = 0, hedges = 0, fetches = 0, copies = 0;
  };

  Backlog() { survey_time = 210 * kMillisecond; }  // each peer has ten in three seconds

  Cost cost() {
    Cost all{.windows = total("reports_published"),
             .analyses = total("windows_analysed"),
             .hedges = total("questions_hedged"),
             .fetches = total("segments_fetched"),
             .copies = total("segments_copied")};
    for (auto& [address, peer] : peers) all.surveys += peer.loop.surveys;
    return all;
  }

  // Ends the job, so that no window is left half done.
  Cost final_cost() {
    ending = true;
    world.run_for(10 * kSecond);
    return cost();
  }

  Nanos time_to_catch_up() {
    const Nanos began = world.now();
    while (lag() > 3 * kSecond && world.now() - began < 120 * kSecond) world.run_for(100 * kMillisecond);
    return world.now() - began;
  }

  void pause_all(Nanos duration) {
    for (auto& [address, peer] : peers) peer.loop.pause();
    world.run_for(duration);
    for (auto& [address, peer] : peers) peer.loop.resume();
  }

  // As under a CPU quota, each peer is stopped for part of every 100 ms.
  void throttle(sim::Loop& loop) {
    const Nanos stopped_for = world.random.between(30, world.random.one_in(8) ? 140 : 80) * kMillisecond;
    loop.pause();
    world.after(stopped_for, [&loop] { loop.resume(); });
    world.after(stopped_for + 30 * kMillisecond, [this, &loop] { throttle(loop); });
  }

  // The most that a cluster may spend beyond what its windows need is a few windows' worth, for the upset itself.
  void expect_no_dearer() {
    const Cost spent = final_cost();
    EXPECT_LE(spent.surveys, (spent.windows + 1) * kSlicesPerWindow);
    EXPECT_LE(spent.analyses, spent.windows + 3);
    EXPECT_LE(spent.hedges, kSlicesPerWindow);
    EXPECT_LE(spent.fetches, kWorkers * kSlicesPerWindow);
    EXPECT_LE(spent.copies, kWorkers * kSlicesPerWindow);
  }
};

// With 30% to spare, and nothing that is cheaper in bulk, 20 s take 47 s to make up.
TEST_F(Backlog, ALateWindowCostsNoMoreThanAFreshOne) {
  start_job();
  pause_all(20 * kSecond);
  EXPECT_LT(time_to_catch_up(), 50 * kSecond);
  expect_no_dearer();
}

// An open bug. Reports come in order, so that of a fault's first window waits for all of the backlog.
TEST_F(Backlog, AFaultThatBeginsAsAnOverloadEndsIsReportedInTenSeconds) {
  start_job();
  pause_all(20 * kSecond);
  const Nanos onset = world.now();
  while (world.now() - lag() <= onset && world.now() - onset < 60 * kSecond) world.run_for(100 * kMillisecond);
  const Nanos delay = world.now() - onset;
  EXPECT_LT(delay, 17 * kSecond);  // 21 windows take 14.7 s to decode
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(delay, 10 * kSecond), "delay");
}

TEST_F(Backlog, PeersThatAreAllThrottledDoNotTakeEachOthersWork) {
  start_job();
  for (auto& [address, peer] : peers) throttle(peer.loop);
  pause_all(10 * kSecond);
  world.run_for(40 * kSecond);
  expect_no_dearer();
}

TEST_F(Backlog, LaterWindowsWaitForMemoryAndPushNothingOut) {
  memory.slices = 3 * kMiB;  // four slices being decoded
  for (const char* address : {"a", "b", "c"}) start(address);
  world.run_for(5 * kSecond);
  start_job();
  pause_all(20 * kSecond);
  EXPECT_LT(time_to_catch_up(), 55 * kSecond);
  expect_no_dearer();
}

TEST_F(Backlog, ASegmentIsNotSentAgainAndAgainToPeersThatAreFull) {
  segment_bytes = 20 * kSlicesPerWindow * store::kBlockBytes;
  for (const char* address : {"a", "b", "c"}) start(address);
  world.run_for(5 * kSecond);
  start_job();
  pause_all(30 * kSecond);
  EXPECT_LT(time_to_catch_up(), 90 * kSecond);
  const std::uint64_t turned_away = total("segments_deferred");
  EXPECT_GT(turned_away, 300);
  EXPECT_LT(sent, total("segments_stored") + turned_away / 2);
}

TEST_F(Backlog, APeerThatDecodesFarSlowerThanTheOthersIsPassedOver) {
  start_job();
  for (auto& [address, peer] : peers) peer.loop.survey_time = address == "a" ? 2 * kSecond : 50 * kMillisecond;
  EXPECT_LT(worst_lag_over(60 * kSecond), kWindowLength + 3 * kSecond);
}

// Three peers that are 60% busy are two that are 90% busy, but only if those two share the work.
TEST_F(Backlog, BothSurvivorsTakeOnALostPeersSlices) {
  start_job();
  for (auto& [address, peer] : peers) peer.loop.survey_time = 180 * kMillisecond;
  fabric.set_dark("a", true);
  peers.erase("a");
  EXPECT_LT(worst_lag_over(60 * kSecond), kWindowLength + 3 * kSecond);
  EXPECT_NEAR(peers.at("b").loop.surveys, peers.at("c").loop.surveys, 2 * kSlicesPerWindow);
  fabric.set_dark("a", false);
  start("a");
  peers.at("a").loop.survey_time = 180 * kMillisecond;
  EXPECT_LT(worst_lag_over(30 * kSecond), kWindowLength + 3 * kSecond);
}

// It closes no connections, and is back before a ping has failed.
TEST_F(Backlog, QuestionsThatAPeerLostWithItsPowerArePutAgain) {
  start_job();
  pause_all(5 * kSecond);
  world.run_for(3 * kSecond);
  fabric.set_dark("a", true);
  start("a");
  fabric.set_dark("a", false);
  EXPECT_LT(worst_lag_over(30 * kSecond), kWindowLength + 6 * kSecond);
}

}  // namespace
}  // namespace holdup::peer
