// Launches that are heard of just as a window is sealed, on a simulated cluster.
#include "cluster/manifest.hpp"
#include "peer/node_fixture.hpp"
#include "segment/cutter.hpp"

namespace holdup::peer {
namespace {

class Launches : public NodeFixture {
 protected:
  static constexpr Nanos kMoment = 30 * kMillisecond;

  Launches() {
    server.observer = [this](const std::vector<ledger::Write>& writes) {
      for (const ledger::Write& write : writes) {
        if (!write.value || !write.key.starts_with("manifest/")) continue;
        const auto manifest = unpack<cluster::Manifest>(*write.value);
        manifests[manifest.spec.window] = manifest;
      }
    };
    run_to(0);
  }

  // Times are from the start of the job's first window.
  void run_to(Nanos time) { world.run_for(window_start(first) + time - world.now()); }

  template <class Request>
  void tell(const wire::Address& peer, Request request) {
    caller.network.call(peer, wire::to_frame(Request::kType, std::move(request)), kSecond, [](const wire::Frame&) {});
  }

  // Only once, as a source asks again too late for a window that is about to close.
  void join(const wire::Address& peer, const std::string& run, std::uint32_t workers, WorkerId hosted) {
    const WindowId now = window_at(world.now());
    tell(peer, wire::Join{"job", run, workers, now, 0, world.now() + joins_++, now, {hosted}});
  }

  cluster::JobRecord record() const {
    return unpack<cluster::JobRecord>(*server.contents().at(cluster::keys::job("job")).value);
  }

  // Gives every peer the segments of the slices from `from` to `to`, inclusive, counted from the first window.
  void deliver(segment::Key key, int from, int to, bool ends = false) {
    wire::Put request{record().stream};
    for (int slice = from; slice <= to; ++slice) {
      const auto op_names = [](segment::OpId) -> std::string_view { return ""; };
      const SliceId id = first_slice(first) + slice;
      segment::Cutter cutter(key, {}, id, op_names, [&](Blob cut) { request.blobs.push_back(std::move(cut)); });
      cutter.add(slice_start(id), segment::Kind::wait, 0, 0, 0);
      if (ends && slice == to) {
        cutter.add(slice_start(id), segment::Kind::end, 0, 0, 0);
      } else {
        cutter.advance(slice_start(id + 1));
      }
    }
    for (const auto& [address, peer] : peers) tell(address, request);
  }

  void open_job() {
    join("a", "1", 1, 0);
    run_to(500 * kMillisecond);
  }

  // Two launches with no run, of which the second is refused from the second window on.
  void launch_twice() {
    join("a", "", 1, 0);
    run_to(500 * kMillisecond);
    deliver({0, 1}, 0, 9);
    deliver({0, 2}, 1, 9);
    run_to(kSecond + 500 * kMillisecond);
    ASSERT_TRUE(record().shuts_out(0, 2));
  }

  void pause_all_until(Nanos time) {
    for (auto& [address, peer] : peers) peer.loop.pause();
    run_to(time);
    for (auto& [address, peer] : peers) peer.loop.resume();
  }

  void restart_all() {
    for (const char* address : {"a", "b", "c"}) start(address);
  }

  const WindowId first = window_at(world.now()) + 1;
  std::map<WindowId, cluster::Manifest> manifests;

 private:
  Nanos joins_ = 0;
};

TEST_F(Launches, AJoinThatLosesARaceIsNotForgotten) {
  join("a", "1", 1, 0);
  join("a", "2", 1, 0);
  world.run_for(kMoment);
  // Whichever came first, the other is on record.
  EXPECT_TRUE(record().run == "1" ? record().heir.run == "2"
                                  : server.contents().contains(cluster::keys::rivals("job")));
}

TEST_F(Launches, EveryPeerRecordsARivalBeforeItsWindowIsSealed) {
  open_job();
  deliver({0, 1}, 0, 9);
  run_to(kSecond - kMoment);
  join("a", "1", 5, 1);
  join("b", "1", 5, 1);
  run_to(kSecond - kMoment / 2);
  join("a", "1", 6, 2);
  join("b", "1", 7, 3);
  join("c", "1", 8, 4);
  run_to(2 * kSecond);
  EXPECT_EQ(manifests.at(first).spec.refused, (std::vector<WorkerId>{1, 2, 3, 4}));
}

TEST_F(Launches, OneThatIsLikeTheRetiredLaunchIsListedByTheNext) {
  join("a", "", 2, 0);
  run_to(500 * kMillisecond);
  join("a", "heir", 1, 0);
  run_to(kSecond - 3 * kMoment);
  ASSERT_EQ(record().phase, cluster::Phase::closed);
  join("a", "", 2, 1);
  world.run_for(kMoment);
  join("a", "heir", 1, 0);
  world.run_for(kMoment);
  deliver({0, 1}, 0, 9);
  run_to(2 * kSecond);
  EXPECT_EQ(manifests.at(first).spec.refused, std::vector<WorkerId>{1});
}

TEST_F(Launches, AWindowWaitsForBothCopiesOfAWorker) {
  open_job();
  deliver({0, 1}, 0, 9);
  deliver({0, 2}, 0, 8);
  run_to(kSecond + 100 * kMillisecond);
  deliver({0, 2}, 9, 9);
  run_to(2 * kSecond);
  EXPECT_EQ(manifests.at(first).slice(first_slice(first) + 9).keys.size(), 2);
}

TEST_F(Launches, AnEndedJobsLastWindowIsSealedSoonAndItsGenerationClosedLater) {
  open_job();
  deliver({0, 1}, 0, 4, true);
  run_to(kSecond + 500 * kMillisecond);
  EXPECT_TRUE(manifests.contains(first));
  run_to(3 * kSecond - kMoment);
  EXPECT_EQ(record().phase, cluster::Phase::open) << "its workers may yet come back";
  run_to(3 * kSecond + 500 * kMillisecond);
  EXPECT_EQ(record().phase, cluster::Phase::closed);
  EXPECT_EQ(manifests.size(), 1);
}

TEST_F(Launches, WhileAPeerIsAwayAnEndedJobsLastWindowWaitsForALateJoin) {
  open_job();
  deliver({0, 1}, 0, 4, true);
  world.run_for(kMoment);
  peers.erase("c");
  run_to(2 * kSecond + 500 * kMillisecond);
  tell("a", wire::Join{"job", "2", 1, first, 0, world.now(), first + 2, {0}});
  run_to(5 * kSecond);
  EXPECT_EQ(manifests.at(first).spec.refused, std::vector<WorkerId>{0});
}

TEST_F(Launches, AStrayIsListedThoughItIsHeardAfterTheJobWhenAnOutageEnds) {
  open_job();
  deliver({0, 1}, 0, 19);
  join("a", "1", 2, 1);
  run_to(kSecond + 500 * kMillisecond);
  pause_all_until(5 * kSecond);
  run_to(6 * kSecond);
  tell("a", wire::Join{"job", "1", 2, first + 1, 0, world.now(), first + 6, {1}});
  run_to(9 * kSecond);
  EXPECT_EQ(manifests.at(first + 1).spec.refused, std::vector<WorkerId>{1});
}

TEST_F(Launches, AStrayThatIsHeardOfDoesNotKeepReportsLate) {
  open_job();
  deliver({0, 1}, 0, 19);
  join("a", "1", 2, 1);
  run_to(kSecond + 500 * kMillisecond);
  join("a", "1", 2, 1);
  world.run_for(kMoment);
  pause_all_until(5 * kSecond);
  run_to(6 * kSecond);
  EXPECT_TRUE(manifests.contains(first + 1));
}

TEST_F(Launches, ASecondLaunchIsListedThoughItsRefusalsWereLostOrLate) {
  launch_twice();
  deliver({0, 1}, 10, 19);
  pause_all_until(5 * kSecond);
  run_to(6 * kSecond);
  deliver({0, 2}, 20, 29);
  run_to(9 * kSecond);
  EXPECT_EQ(manifests.at(first + 1).spec.refused, std::vector<WorkerId>{0});
}

TEST_F(Launches, ASecondLaunchStaysOutThroughWindowsThatNoPeerCouldTake) {
  launch_twice();
  restart_all();
  while (record().next <= first + 2) world.run_for(kMoment);
  EXPECT_TRUE(record().shuts_out(0, 2));
  world.run_for(10 * kSecond);
  EXPECT_FALSE(record().shuts_out(0, 2)) << "the first launch has stayed silent";
}

TEST_F(Launches, AStrayDoesNotTakeTheJobBeforeItsSourcesCanBeHeard) {
  open_job();
  join("a", "1", 2, 1);
  world.run_for(kMoment);
  restart_all();
  while (record().next == first && record().successor == 0) {
    world.run_for(kMoment);
    if (world.now() > window_start(first) + 1500 * kMillisecond) deliver({0, 1}, 0, 0);
  }
  EXPECT_EQ(record().successor, 0);
}

}  // namespace
}  // namespace holdup::peer
