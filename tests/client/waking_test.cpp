// When the library's thread wakes, and the rings that let it sleep.
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "client/local_peers.hpp"
#include "client/shipper.hpp"
#include "sim/parts/network.hpp"

namespace holdup::client::test {
namespace {

// Notes the timers that are set through it.
class WatchedLoop final : public wire::Loop {
 public:
  struct Timer {
    Nanos set_at = 0, delay = 0;  // on the wall clock
  };
  explicit WatchedLoop(wire::Loop& real) : real_(real) {}

  Nanos now() const override { return real_.now(); }
  Nanos wall() const override { return real_.wall(); }
  std::uint64_t random() override { return real_.random(); }
  void post(Callback callback) override { real_.post(std::move(callback)); }
  void after(Nanos delay, Callback callback) override {
    if (watching) timers.push_back({wall(), delay});
    if (watching && on_timer) on_timer(delay);
    real_.after(delay, std::move(callback));
  }
  void offload(wire::Lane lane, StreamId stream, Callback work, Callback done) override {
    real_.offload(lane, stream, std::move(work), std::move(done));
  }

  std::atomic<bool> watching = true;
  std::vector<Timer> timers;
  std::function<void(Nanos delay)> on_timer;

 private:
  wire::Loop& real_;
};

TEST(Alarm, RingsOnceAtTheSoonestTimeAskedForAndNeverAfterItIsGone) {
  sim::World world(1);
  sim::Loop loop(world);
  std::vector<Nanos> rings;
  std::optional<Alarm> alarm(std::in_place, loop, [&] { rings.push_back(world.now() - sim::World::kStart); });
  for (const Nanos seconds : {3, 1, 2}) alarm->ring_within(seconds * kSecond);
  world.run_for(2 * kSecond);
  alarm->ring_within(2 * kSecond);
  world.run_for(3 * kSecond);
  alarm->ring_within(kSecond);
  alarm.reset();
  world.run_for(2 * kSecond);
  EXPECT_THAT(rings, testing::ElementsAre(kSecond, 4 * kSecond));
}

TEST(Waking, ACourierWithNothingAmissWakesOnlyToCutAndToAskTheTime) {
  sim::World world(1);
  sim::Fabric fabric(world);
  sim::Loop loop(world);
  FakeCluster cluster{.time = [&] { return world.now(); }, .peers = {"a", "b", "c"}};
  std::list<sim::Loop> peer_loops;
  std::list<sim::Network> peers;
  for (const wire::Address& peer : cluster.peers) {
    peers.emplace_back(fabric, peer_loops.emplace_back(world), peer).serve(cluster.handler(peer));
  }
  WatchedLoop watched(loop);
  sim::Network network(fabric, loop, "source");
  Courier courier(watched, network, {"job", "run", 1, cluster.peers});
  const auto timers_in_ten_seconds = [&] {
    watched.timers.clear();
    for (int slice = 0; slice < 100; ++slice) {
      courier.submit({segment::encode({.header = {slice_at(world.now()) - 1}})});
      courier.cut_through(slice_at(world.now()));
      world.run_for(kSliceLength);
    }
    return watched.timers.size();
  };
  world.run_for(kBeatPhase);
  timers_in_ten_seconds();
  EXPECT_LE(timers_in_ten_seconds(), 120);
  EXPECT_TRUE(courier.idle());
  peers.pop_back();
  EXPECT_GE(timers_in_ten_seconds(), 450);
}

// A real shipper whose clock is 50 ms behind the cluster's. Its hello is never filed, so from then on its courier sets
// only short timers, and a long one is the shipper's.
class Sleeping : public LocalPeers {
 protected:
  static constexpr Nanos kOffset = 50 * kMillisecond;

  Sleeping() {
    cluster.time = [] { return wall_clock() + kOffset; };
    cluster.hello_status = wire::HelloStatus::retry;
    loop.watching = false;
    for (const wire::Address& address : cluster.peers) {
      const auto serve = [this, handler = cluster.handler(address)](wire::Role role, wire::Frame request,
                                                                    auto respond) {
        if (request.type == wire::Hello::kType) loop.watching = true;
        handler(role, std::move(request), std::move(respond));
      };
      peers.emplace_back(serve, std::nullopt, address);
    }
  }
  ~Sleeping() override { peers.clear(); }

  // Runs until `done`, which is asked every millisecond.
  void run(Roster& roster, const std::function<bool(Shipper&)>& done) {
    Shipper shipper(loop, runtime.network(), roster, {{"job", "run", 8, cluster.peers}});
    const Nanos deadline = loop.now() + kPatientMs * kMillisecond;
    std::function<void()> check = [&] {
      EXPECT_LT(loop.now(), deadline);
      HasFailure() || done(shipper) ? runtime.stop() : runtime.loop().after(kMillisecond, check);
    };
    runtime.loop().post(check);
    runtime.run();
  }
  static void record(Worker& worker, Nanos time, std::size_t events) {
    for (; events > 0; --events) worker.record({.time = time, .kind = segment::Kind::output});
  }
  bool asleep() const {
    return std::ranges::any_of(loop.timers,
                               [&](const auto& timer) { return timer.set_at + timer.delay > loop.wall() + 2 * kBeat; });
  }
  Nanos longest_timer() const { return std::ranges::max(loop.timers, {}, &WatchedLoop::Timer::delay).delay; }
  void expect_every_beat(Roster& roster) {
    run(roster, [&](Shipper&) { return loop.timers.size() > 100; });
    EXPECT_LE(longest_timer(), kBeat);
  }

  wire::Runtime runtime{std::nullopt};
  WatchedLoop loop{runtime.loop()};
};

TEST_F(Sleeping, LastsUntilTheFirstBeatAtWhichTheClustersSliceMayBeCut) {
  Roster roster(8, 0);
  for (WorkerId id = 0; id < 4; ++id) roster.open_worker(id, {});
  run(roster, [&](Shipper&) {
    return std::ranges::any_of(loop.timers, [](const auto& timer) {
      const Nanos after_slice = (timer.set_at + timer.delay + kOffset) % kSliceLength;
      return timer.delay > 4 * kBeat && after_slice >= kCutDelay && after_slice < kCutDelay + kBeat;
    });
  });
}

TEST_F(Sleeping, EndsForANewWorker) {
  Roster roster(8, 0);
  roster.open_worker(0, {});
  run(roster, [&](Shipper& shipper) {
    if (!asleep()) return false;
    loop.timers.clear();
    shipper.expect_arrival();
    return true;
  });
  EXPECT_THAT(loop.timers, testing::ElementsAre(testing::Field(&WatchedLoop::Timer::delay, testing::Le(kBeat))));
}

TEST_F(Sleeping, EndsForClosing) {
  Roster roster(8, 0);
  roster.open_worker(0, {});
  run(roster, [&](Shipper& shipper) {
    if (!asleep()) return false;
    shipper.finish({roster.clock().now()}, [] {});
    return true;
  });
  EXPECT_EQ(loop.timers.back().delay, 0);
}

TEST_F(Sleeping, IsNoLongerThanTheRoomLeftInARingLastsABurst) {
  Roster roster(8, 0);
  Worker& worker = *roster.open_worker(0, {});
  int sleeps = 0;
  loop.on_timer = [&](Nanos delay) {
    if (delay <= kBeat) return;
    ++sleeps;
    EXPECT_GE(worker.ring.capacity() - worker.ring.waiting(), 2'500'000 * delay / kSecond);
  };
  // So many in a slice is a pace that allows sleep, but they all come at its start, and are still there after the cut.
  SliceId filled = 0;
  run(roster, [&](Shipper&) {
    const Nanos now = roster.clock().now();
    const SliceId slice = slice_at(now + kOffset);
    if (sleeps > 0 && slice >= filled + 2) {
      record(worker, now, kRoomyRingEvents / 10);
      filled = slice;
    }
    return sleeps > 5;
  });
}

TEST_F(Sleeping, IsNotForAWorkerThatHasBurst) {
  Roster roster(8, 0);
  Worker& worker = *roster.open_worker(0, {});
  run(roster, [&](Shipper&) {
    if (worker.ring.head() > 0) return loop.timers.size() > 100;
    if (!asleep()) return false;
    record(worker, roster.clock().now(), kRoomyRingEvents / 4);
    loop.timers.clear();
    return false;
  });
  EXPECT_LE(longest_timer(), kBeat);
}

TEST_F(Sleeping, IsNotForAWorkerWithTheUsualRing) {
  Roster roster(8, 0);
  for (WorkerId id = 0; id < 5; ++id) roster.open_worker(id, {});
  expect_every_beat(roster);
}

TEST_F(Sleeping, IsNotForARingWhoseSizeTheJobChose) {
  Roster roster(8, kRoomyRingEvents);
  roster.open_worker(0, {});
  expect_every_beat(roster);
}

TEST_F(Sleeping, IsNotForARelay) {
  Roster roster(8, 0);
  roster.open_worker(0, {});
  roster.open_relay();
  expect_every_beat(roster);
}

TEST(Roster, GivesFourWorkersAtATimeRingsThatHoldASliceOfTwoMillionEventsASecond) {
  Roster roster(8, 0);
  const auto holds_slice = [](Worker* worker) { return worker->room() > 2'000'000 * kLongestSleep / kSecond; };
  std::vector<Worker*> workers;
  for (WorkerId id = 0; id < 4; ++id) EXPECT_TRUE(holds_slice(workers.emplace_back(roster.open_worker(id, {}))));
  EXPECT_THROW(roster.open_worker(0, {}), Error);
  roster.retire(workers[0]);
  EXPECT_TRUE(holds_slice(roster.open_worker(4, {})));
  EXPECT_FALSE(holds_slice(roster.open_worker(5, {})));
}

TEST(PackedRecord, KeepsEveryFieldAndTheOrderOfAbsurdTimes) {
  for (const Nanos start : {Nanos{1}, 4'000'000'000 * kSecond}) {
    const Nanos origin = origin_for(start), year = 365 * 86'400 * kSecond;
    const auto repacked = [&](const Record& record) {
      return unpack_record(pack_record(packable(record.time, origin) - origin, record), origin);
    };
    const auto fields = [](const Record& r) { return std::tuple(r.time, r.value, r.label, r.peer, r.kind, r.note); };
    for (const Record& record : {Record{start + 18 * year, UINT64_MAX, UINT32_MAX, 7, segment::Kind::end},
                                 Record{start - 18 * year, 1, 2, UINT32_MAX, segment::Kind::run},
                                 Record{.time = start, .value = 3, .note = Record::Note::overflow},
                                 Record{.time = start, .label = 4, .note = Record::Note::clock}}) {
      EXPECT_EQ(fields(repacked(record)), fields(record));
    }
    EXPECT_GT(repacked({.time = INT64_MAX}).time, start + 18 * year);
    EXPECT_LT(repacked({.time = INT64_MIN}).time, start - 18 * year);
  }
}

}  // namespace
}  // namespace holdup::client::test
