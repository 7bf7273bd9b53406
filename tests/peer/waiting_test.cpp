// Launches that must wait for a job's generation, on a simulated cluster.

#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

class Waiting : public Lives {
 protected:
  static constexpr Incarnation kStays = 1 << 20, kDies = 2 << 20, kReplaces = 3 << 20;

  wire::Join request_of(Incarnation process, WorkerId worker, int from, int to) const {
    wire::Join request{"job", "1", 2, first + from, 0, world.now(), first + to, {worker}};
    request.process = process;
    return request;
  }

  // Both processes of another launch ask for windows 1 and 2, and are turned away. Then the job ends.
  void ask_beside_a_job(const std::vector<wire::Join>& others = {}) {
    open_job();
    run_to(2 * kSecond + 500 * kMillisecond);
    tell("a", request_of(kStays, 0, 1, 2));
    tell("a", request_of(kDies, 1, 1, 2));
    for (const wire::Join& other : others) tell("a", other);
    world.run_for(200 * kMillisecond);
    deliver(kSteady, 0, 4, true);
    run_to(4 * kSecond);
    ASSERT_EQ(record().phase, cluster::Phase::closed);
  }

  // The cluster is away from the second window to the tenth. A new run asks first, with events from the eighth.
  void begin_a_run_in_an_outage() {
    open_job();
    keep_running({kSteady}, 0, 0);
    world.run_for(200 * kMillisecond);
    pause_all_until(10 * kSecond);
    keep_joining(new_run, 600 * kMillisecond);
  }

  const wire::Join new_run{"job", "2", 1, first + 8, 0, window_start(first + 8), 0, {0}};
};

TEST_F(Waiting, AProcessThatDiesBeforeItGetsInIsListedThoughItsReplacementHadNotBegun) {
  ask_beside_a_job();
  keep_joining(request_of(kStays, 0, 1, 4));
  deliver({0, kStays}, 10, 39);
  wire::Put introduction{record().stream};
  for (int slice = 10; slice < 40; ++slice)
    introduction.blobs.push_back(segment::encode({.header = {first_slice(first) + slice, {1, kReplaces}}}));
  tell_all(introduction);
  run_to(6 * kSecond);
  for (const int window : {1, 2}) EXPECT_EQ(listed(window), Workers{1}) << window;
  EXPECT_EQ(listed(3), Workers{});
}

TEST_F(Waiting, AlsoInTheWindowInWhichItsReplacementBeganToWait) {
  ask_beside_a_job({request_of(kReplaces, 1, 2, 2)});
  keep_joining(request_of(kStays, 0, 1, 4));
  deliver({0, kStays}, 10, 39);
  wire::Put introduction{record().stream};
  for (int slice = 10; slice < 25; ++slice)
    introduction.blobs.push_back(segment::encode({.header = {first_slice(first) + slice, {1, kReplaces}}}));
  tell_all(introduction);
  deliver({1, kReplaces}, 25, 39);
  run_to(6 * kSecond);
  EXPECT_EQ(listed(2), Workers{1});
}

TEST_F(Waiting, ALaunchThatExitsBeforeItGetsInIsMissedIfItsWindowsHaveNoReport) {
  ask_beside_a_job();
  run_to(10 * kSecond);
  keep_joining(request_of(kReplaces, 0, 10, 10));
  keep_running({{0, kReplaces}, {1, kReplaces}}, 10, 12);
  EXPECT_EQ(manifests.at(first + 10).spec.missed, (Workers{0, 1}));
  EXPECT_EQ(manifests.at(first + 11).spec.missed, Workers{});
}

TEST_F(Waiting, SoIsOneWhoseEventsAreAllTooOldForANewGeneration) {
  open_job();
  deliver(kSteady, 0, 4, true);
  run_to(10 * kSecond);
  ASSERT_EQ(record().phase, cluster::Phase::closed);
  tell("a", request_of(kDies, 1, 0, 0));
  world.run_for(100 * kMillisecond);
  keep_joining({"job", "2", 1, first + 10, 0, world.now(), 0, {0}});
  keep_running({{0, kReplaces}}, 10, 17);
  EXPECT_EQ(manifests.at(first + 10).spec.missed, Workers{1});
}

TEST_F(Waiting, ANewRunLetsTheOldOneDeliverWhatAnOutageKeptBack) {
  begin_a_run_in_an_outage();
  deliver(kSteady, 10, 75, true);
  keep_joining(new_run);
  EXPECT_EQ(record().run, "2");
  EXPECT_EQ(record().first, first + 8);
  run_to(20 * kSecond);
  for (int window = 1; window < 8; ++window) EXPECT_EQ(listed(window), Workers{}) << window;
}

TEST_F(Waiting, ButSoonTakesOverIfTheOldOneHasDied) {
  begin_a_run_in_an_outage();
  keep_joining(new_run, 2 * kSecond);
  EXPECT_EQ(record().run, "2");
  EXPECT_EQ(record().first, first + 8);
}

TEST_F(Waiting, AlsoIfItsLastWindowArrivedWithAGap) {
  begin_a_run_in_an_outage();
  deliver(kSteady, 19, 19);
  keep_joining(new_run, 3 * kSecond);
  EXPECT_EQ(record().run, "2");
}

}  // namespace
}  // namespace holdup::peer
