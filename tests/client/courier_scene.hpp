// A courier and three fake peers, in simulated time.
#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "client/delivery/courier.hpp"
#include "client/fake_cluster.hpp"
#include "sim/parts/network.hpp"

namespace holdup::client::test {

inline constexpr WorkerId kWorkers = 4;
inline constexpr std::uint32_t kEventsPerSegment = 500;
inline constexpr std::uint64_t kEventsPerSlice = kWorkers * kEventsPerSegment;

// A link that the source's connections share evenly, each sending its frames in order. Small ones overtake.
class Uplink : public wire::Network {
 public:
  Uplink(wire::Loop& loop, wire::Network& beyond) : loop_(loop), beyond_(beyond) {}

  void call(const wire::Address& to, wire::Frame request, Nanos timeout, Respond respond) override {
    connected.insert(to);
    if (!bytes_per_ms || request.blobs.empty())
      return beyond_.call(to, std::move(request), timeout, std::move(respond));
    std::size_t bytes = 0;
    for (const Blob& blob : request.blobs) bytes += blob.size();
    queues_[to].push_back({bytes, [=, this] { beyond_.call(to, request, timeout, respond); }});
    if (!std::exchange(sending_, true)) send();
  }
  void hang_up(const wire::Address& to) override { connected.erase(to); }
  void serve(Handler /*handler*/) override {}

  std::size_t queued_bytes() const {
    std::size_t bytes = 0;
    for (const auto& [to, queue] : queues_) {
      for (const auto& [left, deliver] : queue) bytes += left;
    }
    return bytes;
  }

  std::optional<std::size_t> bytes_per_ms;
  std::set<wire::Address> connected;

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
    Courier::Options options{"job", "run", kWorkers, std::move(seeds), budget_bytes, on_settled};
    options.on_refusal = [this](const std::string& reason) { refusals.push_back(reason); };
    courier.emplace(loop, uplink, std::move(options));
  }

  void run(int slices, std::uint32_t events_per_segment = kEventsPerSegment) {
    for (; slices > 0; --slices) {
      for (WorkerId worker = 0; worker < kWorkers && submitted == 0; ++worker) courier->open({worker}, world.now());
      segment::Segment segment{.header = {slice_at(world.now())}};
      for (std::uint32_t i = 0; i < events_per_segment; ++i) {
        segment.events.push_back({i, segment::Kind::run, 0, 0, world.random.next()});
      }
      world.run_for(kSliceLength);
      std::vector<Blob> batch;
      for (WorkerId worker = 0; worker < kWorkers; ++worker) {
        segment.header.key.worker = worker;
        batch.push_back(segment::encode(segment));
      }
      submitted += std::uint64_t{kWorkers} * events_per_segment;
      courier->submit(std::move(batch));
      courier->cut_through(segment.header.slice + 1);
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
  FakeCluster cluster;
  std::map<wire::Address, Peer> peers;
  sim::Loop loop{world};
  sim::Network network{fabric, loop, "source"};
  Uplink uplink{loop, network};
  std::optional<Courier> courier;
  std::uint64_t submitted = 0;
  std::map<Fate, std::uint64_t> events;
  std::vector<std::string> refusals;
  Nanos slowest = 0;  // from a slice's end to an acknowledgement
};

struct CourierTest : testing::Test, Scene {};

}  // namespace holdup::client::test
