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
