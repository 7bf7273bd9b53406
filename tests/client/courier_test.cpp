#include "client/courier.hpp"

#include <gmock/gmock.h>

#include <deque>

#include "client/fake_cluster.hpp"
#include "sim/parts/network.hpp"

namespace holdup::client {
namespace {

using testing::HasSubstr;
using wire::PutStatus;

constexpr WorkerId kWorkers = 4;
constexpr std::uint32_t kEventsPerSegment = 500;
constexpr std::uint64_t kEventsPerSlice = kWorkers * kEventsPerSegment;

// A link that the source's connections share evenly, each sending its frames in order. Small ones overtake.
class Uplink : public wire::Network {
 public:
  Uplink(wire::Loop& loop, wire::Network& beyond) : loop_(loop), beyond_(beyond) {}

  void call(const wire::Address& to, wire::Frame request, Nanos timeout, Respond respond) override {
    if (!bytes_per_ms || request.blobs.empty())
      return beyond_.call(to, std::move(request), timeout, std::move(respond));
    std::size_t bytes = 0;
    for (const Blob& blob : request.blobs) bytes += blob.size();
    queues_[to].push_back({bytes, [=, this] { beyond_.call(to, request, timeout, respond); }});
    if (!std::exchange(sending_, true)) send();
  }
  void serve(Handler /*handler*/) override {}

  std::optional<std::size_t> bytes_per_ms;

 private:
  void send() {
    std::erase_if(queues_, [](const auto& queue) { return queue.second.empty(); });
    for (auto& [to, queue] : queues_) {
      auto& [left, deliver] = queue.front();
      left -= std::min(left, *bytes_per_ms / queues_.size());
      if (left > 0) continue;
      deliver();
      queue.pop_front();
    }
    loop_.after(kMillisecond, [this] { send(); });
  }

  wire::Loop& loop_;
  wire::Network& beyond_;
  std::map<wire::Address, std::deque<std::pair<std::size_t, std::function<void()>>>> queues_;
  bool sending_ = false;
};

// A source that submits a slice of every worker as it ends, and three fake peers.
class Scene {
 public:
  struct Peer {
    Peer(Scene& scene, const wire::Address& address) : loop(scene.world), network(scene.fabric, loop, address) {
      network.serve(scene.cluster.handler(address));
    }
    sim::Loop loop;
    sim::Network network;
  };

  explicit Scene(std::uint64_t seed = 1) : world(seed) {
    cluster.time = [this] { return world.now(); };
    cluster.peers = {"a", "b", "c"};
    for (const wire::Address& address : cluster.peers) start_peer(address);
  }

  void start_peer(const wire::Address& address) { peers.try_emplace(address, *this, address); }

  void start_source(std::vector<wire::Address> seeds = {"a", "b", "c"}, std::size_t budget_bytes = 64 * kMiB) {
    const auto on_settled = [this](const segment::Header& header, Fate fate) {
      events[fate] += header.events;
      if (fate != Fate::acknowledged) return;
      slowest = std::max(slowest, world.now() - slice_start(header.slice + 1));
      const auto copies = [&](StreamId stream) {
        const auto copy = cluster.offered.find({stream, header.slice, header.key});
        return copy == cluster.offered.end() ? 0 : copy->second.holders.size();
      };
      EXPECT_GE(std::max(copies(1), copies(2)), 2);
    };
    courier.emplace(loop, uplink, Courier::Options{"job", "run", kWorkers, std::move(seeds), budget_bytes, on_settled});
  }

  void run(int slices) {
    for (; slices > 0; --slices) {
      segment::Segment segment{.header = {slice_at(world.now())}};
      for (std::uint32_t i = 0; i < kEventsPerSegment; ++i) {
        segment.events.push_back({i, segment::Kind::run, 0, 0, world.random.next()});
      }
      world.run_for(kSliceLength);
      std::vector<Blob> batch;
      for (WorkerId worker = 0; worker < kWorkers; ++worker) {
        segment.header.key.worker = worker;
        batch.push_back(segment::encode(segment));
      }
      submitted += kEventsPerSlice;
      courier->submit(std::move(batch));
    }
  }

  // Every event meets exactly one fate.
  void settle() {
    world.run_for(20 * kSecond);
    EXPECT_TRUE(courier->idle());
    EXPECT_EQ(courier->buffered_bytes(), 0);
    EXPECT_EQ(events[Fate::acknowledged] + events[Fate::dropped] + events[Fate::refused], submitted);
    EXPECT_EQ(cluster.rewritten, 0);
  }

  void expect_all_acknowledged() {
    settle();
    EXPECT_EQ(events[Fate::acknowledged], submitted);
  }

  sim::World world;
  sim::Fabric fabric{world};
  test::FakeCluster cluster;
  std::map<wire::Address, Peer> peers;
  sim::Loop loop{world};
  sim::Network network{fabric, loop, "source"};
  Uplink uplink{loop, network};
  std::optional<Courier> courier;
  std::uint64_t submitted = 0;
  std::map<Fate, std::uint64_t> events;
  Nanos slowest = 0;  // from a slice's end to an acknowledgement
};

struct CourierTest : testing::Test, Scene {};

TEST_F(CourierTest, SendsEachSliceInTheFormatOfItsSpan) {
  cluster.segment_format = 1;
  start_source();
  run(30);
  const SliceId upgraded = slice_at(world.now());
  cluster.segment_format = 2;
  run(30);
  expect_all_acknowledged();
  for (const auto& [id, copy] : cluster.offered) {
    const SliceId slice = segment::verify(copy.bytes.view()).slice;
    if (slice >= upgraded - 1 && slice < upgraded + kSlicesPerWindow) continue;
    EXPECT_EQ(copy.bytes.view()[3], slice < upgraded ? 1 : 2);
  }
}

TEST_F(CourierTest, SendsEachSliceInOnePutToTwoHolders) {
  start_source({"gone", "b"});
  run(30);
  expect_all_acknowledged();
  EXPECT_EQ(cluster.puts, (std::map<wire::Address, int>{{"a", 20}, {"b", 20}, {"c", 20}}));
  EXPECT_EQ(cluster.joins.size(), 1);
  EXPECT_EQ(cluster.joins[0].first_window, window_at(sim::World::kStart));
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

TEST_F(CourierTest, JoinsAgainWhenItsGenerationCloses) {
  start_source();
  run(10);
  cluster.stream = 2;
  cluster.join_status = wire::JoinStatus::retry;
  run(10);
  cluster.join_status = wire::JoinStatus::joined;
  expect_all_acknowledged();
  EXPECT_EQ(cluster.joins.back().closed, 1);
  EXPECT_EQ(courier->stream(), 2);
}

TEST_F(CourierTest, RefusesEverythingOnceTheClusterHasTurnedItAway) {
  cluster.join_status = wire::JoinStatus::refused;
  start_source();
  run(10);
  settle();
  EXPECT_EQ(events[Fate::refused], submitted);
  EXPECT_THAT(courier->problem(), HasSubstr("a later run"));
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

TEST_F(CourierTest, FillsInTheOpenSlicesBeforeAWorkersFirst) {
  const SliceId first = slice_at(world.now());
  cluster.open_from = first - 15;
  start_source();
  courier->introduce({0, 0}, {"w"}, first);
  run(1);
  expect_all_acknowledged();
  const std::vector<segment::Segment> segments = cluster.durable(0);
  ASSERT_EQ(segments.size(), 16);
  EXPECT_EQ(segments[0].header.slice, first - 15);
  EXPECT_EQ(segments[0].opening.activity, segment::Activity::unborn);
  EXPECT_EQ(segments[0].names.worker, "w");
}

TEST_F(CourierTest, JoinsFromTheWindowInWhichItsFirstWorkerOpened) {
  const SliceId opened = first_slice(window_at(world.now())) - 1;
  start_source();
  courier->introduce({0, 0}, {"w"}, opened);
  world.run_for(kSliceLength);
  ASSERT_FALSE(cluster.joins.empty());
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

TEST_F(CourierTest, DoesNotTakeOnePausedPeerForASilentCluster) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Scene scene(seed);
    scene.cluster.answers_joins = false;  // as while the ledger elects a leader
    scene.peers.at("b").loop.pause();
    scene.start_source();
    scene.world.run_for(static_cast<Nanos>(seed) * 50 * kMillisecond);
    scene.courier->introduce({0, 0}, {}, slice_at(scene.world.now()));
    for (int step = 0; step < 200; ++step) {
      scene.world.run_for(10 * kMillisecond);
      ASSERT_TRUE(scene.courier->answering()) << seed;
    }
  }
}

TEST_F(CourierTest, IsNotStuckAsSoonAsItsIntroductionsAreTurnedAway) {
  cluster.open_from = slice_at(world.now()) - 5;
  cluster.answer = [](auto&&...) { return PutStatus::retry; };
  world.run_for(10 * kSecond);
  start_source();
  courier->introduce({0, 0}, {}, slice_at(world.now()));
  for (int step = 0; step < 200; ++step) {
    world.run_for(10 * kMillisecond);
    ASSERT_FALSE(!courier->idle() && courier->stuck());
  }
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

// A worker that ends in the present slice.
struct Ending : CourierTest {
  static constexpr segment::Key kKey{0, 5};

  Ending() {
    start_source();
    courier->introduce(kKey, {"w"}, ended_in);
    world.run_for(kSliceLength);
  }
  void end() {
    courier->submit({segment::encode({.header = {ended_in, kKey}, .events = {{0, segment::Kind::end, 0, 0, 0}}})});
  }
  void keep_up(int slices) {
    for (; slices > 0; --slices) {
      world.run_for(kSliceLength);
      courier->cut_through(slice_at(world.now()));
    }
  }
  void seal_its_slice() {
    cluster.answer = [this](const auto&, const segment::Header& header) {
      return header.slice <= ended_in ? PutStatus::sealed : PutStatus::stored;
    };
  }
  auto stored_ends() const {
    return std::ranges::count_if(cluster.durable(0), [](const auto& segment) { return segment.header.final; });
  }

  const SliceId ended_in = slice_at(world.now());
};

TEST_F(Ending, IsRepeatedUntilItIsAcknowledged) {
  cluster.answer = [](auto&&...) { return PutStatus::sealed; };
  end();
  keep_up(10);
  EXPECT_FALSE(courier->idle());
  seal_its_slice();
  keep_up(30);
  EXPECT_TRUE(courier->idle());
  EXPECT_EQ(stored_ends(), 1);
  EXPECT_EQ(cluster.rewritten, 0);
}

TEST_F(Ending, IsNotRepeatedOnceTheWorkerIsBack) {
  seal_its_slice();
  end();
  courier->introduce({0, 6}, {}, ended_in + 1, ended_in + 1);
  keep_up(30);
  EXPECT_EQ(stored_ends(), 0);
  EXPECT_THAT(cluster.words, testing::IsEmpty());
}

TEST_F(Ending, AloneNeverBeginsAGeneration) {
  seal_its_slice();
  end();
  world.run_for(kSliceLength);
  cluster.stream = 2;
  keep_up(30);
  EXPECT_EQ(cluster.joins.size(), 1);
  EXPECT_TRUE(courier->idle());
}

TEST_F(Ending, IsVouchedForInEachLaterWindow) {
  end();
  keep_up(35);
  std::set<WindowId> windows;
  for (const wire::Put& word : cluster.words) {
    EXPECT_EQ(word.ended.workers, std::vector<WorkerId>{0});
    if (word.ended.before > ended_in) windows.insert(window_of(word.ended.before));
  }
  EXPECT_GE(windows.size(), 3);
  EXPECT_LE(cluster.words.size(), 3 * 5);
}

TEST_F(Ending, OfALaterLifeThatIsRefusedAtALimitIsToldAsLost) {
  end();
  keep_up(1);
  cluster.answer = [](auto&&...) { return PutStatus::invalid; };
  courier->introduce({0, 6}, {}, ended_in + 1, ended_in + 1);
  courier->submit({segment::encode({.header = {ended_in + 1, {0, 6}}, .events = {{0, segment::Kind::end, 0, 0, 0}}})});
  keep_up(5);
  const auto tells = [&](const wire::Put& word) { return !word.late.empty() && word.late[0].slice == ended_in + 1; };
  EXPECT_TRUE(std::ranges::any_of(cluster.words, tells));
  EXPECT_TRUE(courier->idle());
}

TEST_F(CourierTest, TellsOfWhatItGaveUpUnsent) {
  const SliceId first = slice_at(world.now());
  cluster.open_from = first + 100;
  start_source();
  run(5);
  settle();
  ASSERT_FALSE(cluster.words.empty());
  ASSERT_EQ(cluster.words.back().late.size(), kWorkers);
  EXPECT_EQ(cluster.words.back().late.front().slice, first + 4);
}

TEST_F(CourierTest, TellsOfWhatRestartedHoldersCouldNotTake) {
  cluster.answer = [](auto&&...) { return PutStatus::absent; };
  start_source();
  run(5);
  world.run_for(kSecond);
  ASSERT_FALSE(cluster.words.empty());
  EXPECT_EQ(cluster.words.back().late.size(), kWorkers);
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
    scene.settle();
    const std::uint64_t before = scene.events[Fate::acknowledged];
    scene.run(10);
    scene.settle();
    EXPECT_EQ(scene.events[Fate::acknowledged] - before, 10 * kEventsPerSlice);
  }
}

}  // namespace
}  // namespace holdup::client
