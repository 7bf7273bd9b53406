// What a source asks of a cluster at which thousands of others may be starting, or be refused.
#include "client/courier_scene.hpp"

namespace holdup::client::test {
namespace {

TEST_F(CourierTest, ARefusedJobSeldomAsksAndKeepsNoBacklogUntilItIsAdmitted) {
  cluster.is_full = true;
  start_source();
  run(20);
  int requests = 0;
  fabric.observer = [&](const wire::Frame& /*request*/) { ++requests; };
  run(300);
  EXPECT_LE(requests, 25);
  EXPECT_THAT(refusals, testing::Contains("full"));
  EXPECT_GE(events[Fate::refused], 270 * kEventsPerSlice);

  cluster.is_full = false;
  run(100);
  settle();
  EXPECT_GE(events[Fate::acknowledged], 100 * kEventsPerSlice);
}

TEST_F(CourierTest, ARefusedJobKeepsOneConnectionAndAsksOnlyInItsTurn) {
  cluster.is_full = true;
  cluster.turn_in = 20 * kSecond;
  start_source();
  run(20);
  int requests = 0;
  fabric.observer = [&](const wire::Frame& /*request*/) { ++requests; };
  run(600, 1);
  EXPECT_LE(requests, 7);
  ASSERT_EQ(uplink.connected.size(), 1);

  peers.erase(*uplink.connected.begin());
  cluster.is_full = false;
  run(250, 1);
  EXPECT_NE(courier->stream(), 0);
  EXPECT_GT(events[Fate::acknowledged], 0);
}

TEST_F(CourierTest, AJobThatIsRefusedAtOnceCostsOneHandshake) {
  cluster.is_full = true;
  std::set<wire::Address> called;
  for (auto& [address, peer] : peers) {
    peer.network.serve([&called, address = address, handler = cluster.handler(address)](auto&&... arguments) {
      called.insert(address);
      handler(std::forward<decltype(arguments)>(arguments)...);
    });
  }
  start_source();
  run(100, 1);
  EXPECT_EQ(called.size(), 1);
}

TEST_F(CourierTest, ARefusedSourceDoesNotAwaitItsTurnOnceItsJobHasAPlace) {
  cluster.is_full = true;
  cluster.turn_in = 100 * kSecond;
  start_source();
  run(10, 1);
  cluster.is_full = false;
  cluster.has_place = true;
  run(20, 1);
  EXPECT_NE(courier->stream(), 0);
}

TEST_F(CourierTest, ARefusedJobDoesNotHurryPeersThatHaveBecomeSlow) {
  cluster.is_full = true;
  start_source();
  run(20);
  cluster.is_full = false;
  cluster.hello_status = wire::HelloStatus::retry;
  int requests = 0;
  fabric.observer = [&](const wire::Frame& /*request*/) { ++requests; };
  run(300, 1);
  EXPECT_LE(requests, 25);

  for (auto& [address, peer] : peers) peer.network.serve([](auto&&... /*unanswered*/) {});
  requests = 0;
  run(300, 1);
  EXPECT_LE(requests, 35);
}

TEST_F(CourierTest, ANewJobTriesEverLessOftenWhilePeersAreSilentOrNotReady) {
  int requests = 0;
  fabric.observer = [&](const wire::Frame& /*request*/) { ++requests; };
  const auto requests_late_in_a_minute = [&] {
    run(300, 1);
    requests = 0;
    run(300, 1);
    return requests;
  };
  for (auto& [address, peer] : peers) peer.network.serve([](auto&&... /*unanswered*/) {});
  start_source();
  EXPECT_LE(requests_late_in_a_minute(), 70);

  cluster.hello_status = wire::HelloStatus::retry;
  for (auto& [address, peer] : peers) peer.network.serve(cluster.handler(address));
  EXPECT_LE(requests_late_in_a_minute(), 35);

  cluster.hello_status = wire::HelloStatus::filed;
  run(45, 1);
  EXPECT_NE(courier->stream(), 0);
}

TEST_F(CourierTest, IsNotStuckWhileItIsOnlyInLine) {
  cluster.is_full = cluster.is_in_line = true;
  start_source();
  run(55);
  EXPECT_FALSE(courier->stuck());
  cluster.is_full = false;
  expect_all_acknowledged();
}

TEST_F(CourierTest, DisregardsARefusalThatComesAfterItsAdmission) {
  cluster.answers_hellos = false;
  start_source();
  run(2);
  cluster.answers_hellos = true;
  run(5);
  ASSERT_NE(courier->stream(), 0);
  ASSERT_FALSE(cluster.unanswered.empty());
  const wire::Hello::Reply refusal{.reason = "full", .over_limit = true, .unadmitted = true, .turn_in = 60 * kSecond};
  for (const auto& respond : cluster.unanswered) respond(wire::to_frame(wire::Hello::kType, refusal));
  run(150);
  EXPECT_LT(slowest, kSecond);
  EXPECT_THAT(refusals, testing::IsEmpty());
  expect_all_acknowledged();
}

TEST_F(CourierTest, HangsUpOnSeedsOfAnotherCell) {
  start_peer("seed");
  peers.at("seed").network.serve([this](wire::Role, const wire::Frame& request, const wire::Network::Respond& respond) {
    respond(wire::to_frame(request.type, wire::Locate::Reply{.time = world.now(), .cell = cluster.peers}));
  });
  start_source({"seed"});
  run(30);
  expect_all_acknowledged();
  EXPECT_THAT(uplink.connected, testing::ElementsAre("a", "b", "c"));
}

TEST_F(CourierTest, CallsOnlyAFewOfManySeeds) {
  std::vector<wire::Address> seeds = cluster.peers;
  std::set<wire::Address> called;
  for (int number = 0; number < 27; ++number) {
    const wire::Address address = seeds.emplace_back("seed" + std::to_string(number));
    start_peer(address);
    peers.at(address).network.serve([&called, address, handler = cluster.handler(address)](auto&&... arguments) {
      called.insert(address);
      handler(std::forward<decltype(arguments)>(arguments)...);
    });
  }
  start_source(seeds);
  run(30);
  expect_all_acknowledged();
  EXPECT_LE(called.size(), Caller::kAdvisers);
}

}  // namespace
}  // namespace holdup::client::test
