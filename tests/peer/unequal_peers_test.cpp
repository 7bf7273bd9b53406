// Chores among peers with unequal room. None may shorten the history, or end with Healthy and single copies.
#include "peer/margin.hpp"
#include "peer/stores_fixture.hpp"

namespace holdup::peer {
namespace {

class UnequalPeers : public StoresFixture {
 protected:
  bool fills(const wire::Address& peer, int percent) {
    const auto is_so_full = [&] {
      const store::SegmentStore::Usage usage = peers.at(peer).segments.usage();
      return 100 * usage.live_bytes > percent * usage.allowed_bytes;
    };
    return run_until(is_so_full, 120 * kSecond);
  }
  // It answers pings for a while before it has read the ledger.
  void restart_slowly(const wire::Address& peer) {
    segment_bytes = peers.at(peer).segments.usage().budget_bytes;
    fabric.cut(peer, sim::LedgerServer::kAddress);
    restart_with_its_disk(peer);
    world.run_for(2 * kSecond);
    fabric.mend(peer, sim::LedgerServer::kAddress);
  }
  void remove(const wire::Address& peer) {
    const auto order = [&]() -> wire::Task<> { co_await peers.at("a").node.administer(Order::remove, peer); };
    wire::Scope scope;
    scope.spawn(order());
    world.run_for(kSecond);
  }
  WindowId history() { return published() - std::max(floor(), peers.at("a").reports.range("job")->first); }
};

TEST_F(UnequalPeers, ARestartDoesNotLetASmallPeerRaiseTheFloor) {
  run_on({{"a", 100}, {"b", 100}, {"c", 20}});
  ASSERT_TRUE(fills("a", 72));
  const WindowId before = history();
  restart_slowly("b");
  EXPECT_GE(history(), before);
}

TEST_F(UnequalPeers, AnAbsenceDoesNotLetTwoSmallPeersRaiseTheFloor) {
  run_on({{"a", 400}, {"b", 400}, {"c", 24}, {"d", 24}});
  world.run_for(40 * kSecond);
  peers.erase("b");
  world.run_for(50 * kSecond);
  EXPECT_EQ(floor(), 0);
  EXPECT_LT(lag(), 3 * kSecond);
}

TEST_F(UnequalPeers, SmallPeersMakeRoomOnceNoLargerOneIsLeft) {
  run_on({{"a", 24}, {"b", 400}, {"c", 24}, {"d", 400}});
  for (const char* large : {"b", "d"}) {
    peers.erase(large);
    world.run_for(20 * kSecond);
  }
  world.run_for(60 * kSecond);
  EXPECT_LT(worst_lag_over(20 * kSecond), 3 * kSecond);
}

TEST_F(UnequalPeers, OneWithLessMemoryShedsAndLeavesTheFloor) {
  segment_bytes = 200 * kWindowBytes;
  segment_memory.max_segments = 800;
  start("c");
  segment_memory = {};
  run_on({{"a", 200}, {"b", 200}});
  EXPECT_TRUE(fills("a", 75));
  EXPECT_EQ(floor(), 0);
  EXPECT_GT(shed_by("c"), 0);
}

TEST_F(UnequalPeers, AReplacementAtANewAddressGetsWhatOnlyOnePeerCouldKeep) {
  run_on({{"a", 400}, {"b", 400}, {"c", 20}});
  world.run_for(30 * kSecond);
  ending = true;
  world.run_for(20 * kSecond);
  peers.erase("b");
  world.run_for(120 * kSecond);  // repair comes to rest
  segment_bytes = 400 * kWindowBytes;
  start("d");
  world.run_for(3 * kSecond);
  remove("b");
  ASSERT_TRUE(run_until([&] { return healthy(); }, 30 * kSecond));
  EXPECT_EQ(floor(), 0);
  EXPECT_EQ(fewest_copies("job", 0, published(), {"a", "c", "d"}), 2);
}

TEST_F(UnequalPeers, NoFurtherLossIsSaidToBeSafeWhileEventsHaveOneCopy) {
  run_on({{"a", 400}, {"b", 400}, {"c", 20}, {"d", 20}});
  world.run_for(50 * kSecond);
  ending = true;
  world.run_for(20 * kSecond);
  peers.erase("b");
  world.run_for(5 * kSecond);
  EXPECT_FALSE(run_until([&] { return margin_of(peers.at("a").node.status()).peers > 0; }, 40 * kSecond));
  EXPECT_EQ(fewest_copies("job", floor(), published(), {"a", "c", "d"}), 1);
}

}  // namespace
}  // namespace holdup::peer
