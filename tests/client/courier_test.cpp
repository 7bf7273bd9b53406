#include "client/courier_scene.hpp"

namespace holdup::client::test {
namespace {

using wire::PutStatus;

using testing::HasSubstr;

TEST_F(CourierTest, SendsEachSliceInOnePutToTwoHolders) {
  start_source({"gone", "b"});
  run(30);
  expect_all_acknowledged();
  EXPECT_EQ(cluster.puts, (std::map<wire::Address, int>{{"a", 20}, {"b", 20}, {"c", 20}}));
  ASSERT_EQ(cluster.hellos.size(), 1);
  EXPECT_EQ(cluster.hellos[0].window, window_at(sim::World::kStart));
  EXPECT_EQ(courier->problem(), "");
}

TEST_F(CourierTest, GoesOnWhenItsOnlySeedDies) {
  start_source({"a"});
  run(10);
  peers.erase("a");
  run(100);
  expect_all_acknowledged();
  EXPECT_LT(slowest, 100 * kMillisecond);
}

TEST_F(CourierTest, GoesAroundAPausedPeerAndRemembersIt) {
  start_source();
  run(10);
  peers.at("b").loop.pause();
  run(10);
  EXPECT_LT(std::exchange(slowest, 0), 300 * kMillisecond);
  run(100);
  EXPECT_LT(slowest, 100 * kMillisecond);
  expect_all_acknowledged();
}

TEST_F(CourierTest, GoesAroundAPausedPeerInTimeThoughNoSliceFollows) {
  start_source();
  for (const char* peer : {"a", "b", "c"}) {
    run(30);
    peers.at(peer).loop.pause();
    run(1);
    world.run_for(kSecond);
    EXPECT_TRUE(courier->idle());
    peers.at(peer).loop.resume();
  }
  EXPECT_THAT(slowest, testing::AllOf(testing::Gt(Directory::kSoonestSlow), testing::Lt(250 * kMillisecond)));
}

TEST_F(CourierTest, UsesAPeerAgainWithinHalfASecondOfItsReturn) {
  start_source();
  run(10);
  peers.erase("a");
  peers.erase("b");
  run(50);
  EXPECT_EQ(events[Fate::acknowledged], 9 * kEventsPerSlice);
  start_peer("a");
  world.run_for(500 * kMillisecond);
  EXPECT_TRUE(courier->idle());
  expect_all_acknowledged();
}

// A host without power resets nothing, so the calls that were made to it time out only when it is long back.
TEST(Courier, DoesNotHoldCallsThatAnOutageLostAgainstAPeerThatIsBack) {
  for (const int outage : {5, 19, 30, 45, 60}) {
    for (const int gap : {10, 20, 30}) {
      Scene scene;
      scene.start_source();
      scene.run(10);
      for (const char* peer : {"a", "b", "c", "a", "c", "b"}) {
        scene.fabric.set_dark(peer, true);
        scene.run(outage, 1);
        scene.fabric.set_dark(peer, false);
        scene.run(gap, 1);
      }
      scene.expect_all_acknowledged();
      EXPECT_LT(scene.slowest, 1500 * kMillisecond) << "outages of " << outage << " slices, " << gap << " apart";
    }
  }
}

TEST_F(CourierTest, TriesTheThirdHolderAtOnceWhenOneDeclines) {
  start_source();
  for (const PutStatus status : {PutStatus::retry, PutStatus::absent, PutStatus::sealed, PutStatus::invalid}) {
    cluster.answer = [=](const wire::Address& peer, const auto&) { return peer == "c" ? status : PutStatus::stored; };
    run(20);
  }
  expect_all_acknowledged();
  EXPECT_LT(slowest, 100 * kMillisecond);
}

TEST_F(CourierTest, RefusesOnlyTheSegmentsThatTwoHoldersWillNeverTake) {
  cluster.answer = [](const wire::Address& peer, const segment::Header& header) {
    if (header.key.worker == 0) return PutStatus::invalid;
    if (header.key.worker == 1) return peer == "a" ? PutStatus::stored : PutStatus::sealed;
    return peer == (header.key.worker == 2 ? "b" : "c") ? PutStatus::absent : PutStatus::stored;
  };
  start_source();
  run(9);
  settle();
  EXPECT_EQ(events[Fate::refused], submitted / 2);
  EXPECT_EQ(cluster.durable(2).size() + cluster.durable(3).size(), 18);
}

TEST_F(CourierTest, DoesNotSendWhatIsSealedOrInAHole) {
  cluster.open_from = slice_at(world.now()) + 10;
  cluster.first_window = window_at(world.now()) + 3;
  start_source();
  run(50);
  settle();
  EXPECT_EQ(events[Fate::refused], 30 * kEventsPerSlice);
  EXPECT_EQ(cluster.offered.size(), 20 * kWorkers);
}

TEST_F(CourierTest, SaysHelloAgainWhenItsJobHasBeenForgotten) {
  start_source();
  run(10);
  cluster.stream = 2;
  cluster.hello_status = wire::HelloStatus::retry;
  run(10);
  cluster.hello_status = wire::HelloStatus::filed;
  expect_all_acknowledged();
  EXPECT_EQ(courier->stream(), 2);
}

TEST_F(CourierTest, RefusesEverythingOnceTheClusterHasTurnedItAway) {
  cluster.hello_status = wire::HelloStatus::refused;
  start_source();
  run(10);
  settle();
  EXPECT_EQ(events[Fate::refused], submitted);
  EXPECT_THAT(courier->problem(), HasSubstr("past a limit"));
  EXPECT_THAT(refusals, testing::Contains(courier->problem()));
}

TEST_F(CourierTest, DoesNotHammerAClusterThatIsFull) {
  cluster.answer = [](auto&&...) { return PutStatus::retry; };
  start_source();
  run(300);
  EXPECT_LT(cluster.puts["a"], 150);
  EXPECT_THAT(courier->problem(), HasSubstr("busy or full"));
  cluster.answer = [](auto&&...) { return PutStatus::stored; };
  expect_all_acknowledged();
}

// The first holder has stored the slice, and each of the others in turn is the one that comes to have room for it.
TEST_F(CourierTest, OffersItsOldestSliceToEveryHolderThatIsFull) {
  start_source();
  for (const auto& [first, later] : {std::pair("a", "b"), {"a", "c"}, {"b", "a"}, {"b", "c"}, {"c", "a"}, {"c", "b"}}) {
    const SliceId oldest = slice_at(world.now());
    std::set<wire::Address> roomy{first};
    cluster.answer = [&](const wire::Address& peer, const segment::Header& header) {
      return header.slice <= oldest && roomy.contains(peer) ? PutStatus::stored : PutStatus::retry;
    };
    run(20);
    const std::uint64_t before = events[Fate::acknowledged];
    roomy.insert(later);
    run(20);
    EXPECT_GT(events[Fate::acknowledged], before) << first << later;
    cluster.answer = [](auto&&...) { return PutStatus::stored; };
    expect_all_acknowledged();
  }
}

TEST_F(CourierTest, KeepsToItsBudgetAndLeavesNotesOfWhatItDropped) {
  constexpr std::size_t kBudget = kMiB;
  start_source({"a"}, kBudget);
  run(10);
  world.run_for(kSliceLength);
  peers.clear();
  for (int slice = 0; slice < 200; ++slice) {
    run(1);
    ASSERT_LE(courier->buffered_bytes(), kBudget);
  }
  EXPECT_FALSE(courier->answering());
  for (const wire::Address& address : cluster.peers) start_peer(address);
  settle();

  const std::vector<segment::Segment> segments = cluster.durable(0);
  ASSERT_EQ(segments.size(), 210);
  EXPECT_EQ(segments.back().header.events, kEventsPerSegment);
  const auto notes = std::ranges::count_if(segments, [](const segment::Segment& segment) {
    return segment.opening.activity == segment::Activity::lost &&
           segment.events == std::vector{segment::Event{0, segment::Kind::lost, 0, 0, kEventsPerSegment}};
  });
  EXPECT_GT(notes, 100);
  EXPECT_EQ(notes * kEventsPerSlice, events[Fate::dropped]);
}

TEST_F(CourierTest, GivesUpEvenNotesInALongOutageAndThenCatchesUp) {
  start_source({"a"}, 256 * kKiB);
  run(10);
  peers.clear();
  run(600);
  EXPECT_LE(courier->buffered_bytes(), 256 * kKiB);
  for (const wire::Address& address : cluster.peers) start_peer(address);
  world.run_for(2 * kSecond);
  EXPECT_TRUE(courier->idle());
  settle();
  EXPECT_LT(cluster.durable(0).size(), 200);
  EXPECT_EQ(cluster.durable(0).back().header.events, kEventsPerSegment);
}

// It has a minute's backlog, and a link that carries each slice's two copies in so many ms.
class BehindABacklog : public CourierTest {
 protected:
  void come_back(std::size_t ms_per_slice) {
    start_source();
    run(10);
    const std::size_t slice_bytes = kWorkers * cluster.offered.begin()->second.bytes.size();
    peers.clear();
    run(600);
    uplink.bytes_per_ms = 2 * slice_bytes / ms_per_slice;
    back = window_at(world.now());
    for (const wire::Address& address : cluster.peers) start_peer(address);
  }
  std::ptrdiff_t slices_delivered(WindowId from, WindowId before) const {
    return std::ranges::count_if(cluster.durable(0), [=](const segment::Segment& each) {
      return window_of(each.header.slice) >= from && window_of(each.header.slice) < before;
    });
  }

  WindowId back = 0;
};

TEST_F(BehindABacklog, ThePresentGoesFirstWithAProvisionalWatermark) {
  come_back(20);
  run(50);
  EXPECT_EQ(slices_delivered(back - 2, back + 3), 50);
  EXPECT_EQ(slices_delivered(back - 20, back - 10), 0);
  const auto closes_present = [&](const wire::Statement& each) { return each.provisional && each.closes(back + 2); };
  EXPECT_EQ(std::ranges::count_if(cluster.stated, closes_present), 1);
  expect_all_acknowledged();
}

TEST_F(BehindABacklog, TheBacklogKeepsAllOfAPoorLink) {
  come_back(80);
  run(200);
  EXPECT_GT(slices_delivered(back - 60, back - 10), 200);
  EXPECT_EQ(slices_delivered(back - 10, back + 20), 0);
}

TEST_F(BehindABacklog, AHolderWithNoRoomForThePresentDoesNotHoldTheBacklogUp) {
  come_back(5);
  cluster.answer = [this](const wire::Address&, const segment::Header& header) {
    return window_of(header.slice) < back - 5 ? PutStatus::stored : PutStatus::retry;
  };
  run(80);
  EXPECT_EQ(slices_delivered(back - 55, back - 5), 500);
}

// The time is taken from the job's cores.
TEST_F(CourierTest, CatchesUpInTimeThatIsLinearInItsBacklog) {
  const auto cpu_to_deliver = [](int slices) {
    Scene scene;
    scene.start_source();
    std::vector<Blob> backlog;
    for (int age = slices; age > 0; --age)
      backlog.push_back(segment::encode({.header = {slice_at(scene.world.now()) - age}}));
    scene.courier->submit(std::move(backlog));
    const std::clock_t before = std::clock();
    scene.settle();
    EXPECT_EQ(scene.cluster.offered.size(), slices);
    return std::clock() - before;
  };
  EXPECT_LT(cpu_to_deliver(8000), 4 * 16 * cpu_to_deliver(500));
}

TEST_F(CourierTest, SaysHelloFromTheWindowInWhichItsFirstWorkerOpened) {
  const SliceId opened = first_slice(window_at(world.now())) - 1;
  start_source();
  courier->open({0, 0}, slice_start(opened));
  world.run_for(kSliceLength);
  ASSERT_FALSE(cluster.hellos.empty());
  EXPECT_EQ(cluster.hellos[0].window, window_of(opened));
  courier->submit({segment::encode({.header = {opened}, .events = {{0, segment::Kind::run, 0, 0, 0}}})});
  submitted = 1;
  expect_all_acknowledged();
}

TEST_F(CourierTest, CatchesUpOnALinkThatHasLittleToSpare) {
  start_source();
  run(10);
  const std::size_t need = 2 * kWorkers * cluster.offered.begin()->second.bytes.size() / (kSliceLength / kMillisecond);
  uplink.bytes_per_ms = 0;
  run(40);
  uplink.bytes_per_ms = need * 13 / 10;
  run(300);
  slowest = 0;
  run(10);
  EXPECT_LT(slowest, 300 * kMillisecond);
  expect_all_acknowledged();
}

// A Put that waits there until its time is up is sent again, though it still takes its turn on the link.
TEST_F(CourierTest, QueuesOnAThinLinkOnlyWhatItCanCarryInTime) {
  constexpr std::uint32_t kBusy = 2000;
  start_source();
  run(10, kBusy);
  const std::size_t need = 2 * kWorkers * cluster.offered.begin()->second.bytes.size() / (kSliceLength / kMillisecond);
  uplink.bytes_per_ms = 0;
  run(45, kBusy);
  uplink.bytes_per_ms = need * 13 / 10;
  for (int slice = 0; slice < 50; ++slice) {
    ASSERT_LT(uplink.queued_bytes() / *uplink.bytes_per_ms, 2500) << "ms of the link, at slice " << slice;
    run(1, kBusy);
  }
}

TEST_F(CourierTest, DoesNotTakeOnePausedPeerForASilentCluster) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Scene scene(seed);
    scene.cluster.answers_hellos = false;  // as while the ledger elects a leader
    scene.peers.at("b").loop.pause();
    scene.start_source();
    scene.world.run_for(static_cast<Nanos>(seed) * 50 * kMillisecond);
    scene.courier->open({0, 0}, scene.world.now());
    for (int step = 0; step < 200; ++step) {
      scene.world.run_for(10 * kMillisecond);
      ASSERT_TRUE(scene.courier->answering()) << seed;
    }
  }
}

TEST_F(CourierTest, IsNotStuckAsSoonAsItsHelloIsTurnedAway) {
  cluster.hello_status = wire::HelloStatus::retry;
  start_source();
  world.run_for(10 * kSecond);
  courier->open({0, 0}, world.now());
  for (int step = 0; step < 200; ++step) {
    world.run_for(10 * kMillisecond);
    ASSERT_FALSE(!courier->idle() && courier->stuck());
  }
}

TEST_F(CourierTest, WaitsThreeSecondsForAStalledLedgerToLetItIn) {
  cluster.hello_status = wire::HelloStatus::retry;
  start_source();
  run(1);
  world.run_for(2890 * kMillisecond);
  EXPECT_TRUE(courier->answering());
  EXPECT_FALSE(courier->stuck());
  world.run_for(20 * kMillisecond);
  EXPECT_TRUE(courier->stuck());
  EXPECT_NE(courier->problem(), "");
  cluster.hello_status = wire::HelloStatus::filed;
  expect_all_acknowledged();
}

TEST_F(CourierTest, SaysWhyWhenNoSpanComes) {
  cluster.last_window = window_at(world.now());
  start_source();
  run(50);
  EXPECT_THAT(courier->problem(), HasSubstr("ledger"));
  cluster.last_window += 100;
  expect_all_acknowledged();
  EXPECT_EQ(courier->problem(), "");
}

TEST_F(CourierTest, MayBeDestroyedWithCallsInFlight) {
  start_source();
  run(5);
  courier.reset();
  world.run_for(10 * kSecond);
  EXPECT_EQ(events[Fate::acknowledged], 4 * kEventsPerSlice);
}

TEST(Courier, AccountsForEveryEventUnderRandomFaultsAndRecovers) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Scene scene(seed);
    sim::Random& random = scene.world.random;
    scene.fabric.loss_odds = scene.fabric.break_odds = 20;
    scene.cluster.answer = [&](auto&&...) {
      return random.one_in(5) ? static_cast<PutStatus>(random.below(6)) : PutStatus::stored;
    };
    scene.start_source({"a", "b", "c"}, random.between(40, 400) * kKiB);
    for (int round = 0; round < 12; ++round) {
      const wire::Address& victim = random.pick(scene.cluster.peers);
      if (scene.peers.erase(victim) == 0 || random.one_in(2)) scene.start_peer(victim);
      scene.fabric.extra_delay[random.pick(scene.cluster.peers)] = random.one_in(2) ? 300 * kMillisecond : 0;
      if (random.one_in(12)) scene.cluster.stream = 2;
      scene.run(10);
    }
    scene.fabric.loss_odds = scene.fabric.break_odds = 0;
    scene.fabric.extra_delay.clear();
    for (const wire::Address& address : scene.cluster.peers) scene.start_peer(address);
    scene.cluster.answer = [](auto&&...) { return PutStatus::stored; };
    scene.run(200);
    scene.world.run_for(kSliceLength);
    EXPECT_TRUE(scene.courier->idle());
    const std::uint64_t before = scene.events[Fate::acknowledged];
    scene.run(10);
    scene.courier->close(scene.world.now());
    scene.settle();
    EXPECT_EQ(scene.events[Fate::acknowledged] - before, 10 * kEventsPerSlice);
    EXPECT_THAT(scene.cluster.statements(wire::Statement::Kind::goodbye), testing::Not(testing::IsEmpty()));
  }
}

}  // namespace
}  // namespace holdup::client::test
