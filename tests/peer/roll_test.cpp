#include <gtest/gtest.h>

#include <deque>

#include "peer/membership.hpp"
#include "sim/parts/ledger.hpp"

namespace holdup::peer {
namespace {

class RollTest : public testing::Test {
 protected:
  struct Peer {
    Peer(RollTest& test, const wire::Address& address)
        : loop(test.world),
          network(test.fabric, loop, address),
          ledger(test.world, test.server, test.fabric, loop, address),
          context(address, loop, network, router, ledger) {}
    ~Peer() { loop.stop(); }

    sim::Loop loop;
    sim::Network network;
    wire::Router router{network};
    sim::Ledger ledger;
    cluster::Context context;
    Membership membership{context};
  };

  RollTest() {
    for (const char* address : {"a", "b", "c"}) peers.emplace_back(*this, address);
    world.run_for(3 * kSecond);
  }

  // The first `count` peers run for 10 ms in every 100.
  void starve(std::size_t count, Nanos duration) {
    for (const Nanos end = world.now() + duration; world.now() < end;) {
      for (std::size_t i = 0; i < count; ++i) peers[i].loop.pause();
      world.run_for(90 * kMillisecond);
      for (std::size_t i = 0; i < count; ++i) peers[i].loop.resume();
      world.run_for(10 * kMillisecond);
    }
  }
  std::ptrdiff_t find_near(const wire::Address& address) const {
    return std::ranges::count_if(peers, [&](const Peer& peer) { return peer.context.roll.near(address); });
  }

  sim::World world{1};
  sim::Fabric fabric{world};
  sim::LedgerServer server;
  std::deque<Peer> peers;
};

TEST_F(RollTest, NobodyIsTakenForDeadWhileAllAnswerEverMoreSlowly) {
  for (int step = 1; step <= 60; ++step) {
    for (const char* address : {"a", "b", "c"}) fabric.extra_delay[address] = step * kSecond / 60;
    world.run_for(kSecond / 2);
    for (const char* address : {"b", "c"}) ASSERT_TRUE(peers[0].context.roll.health(address)) << step;
  }
}

TEST_F(RollTest, AllPassOverAStarvedPeerUntilItRecovers) {
  starve(1, kSecond);
  EXPECT_EQ(find_near("a"), 0);
  EXPECT_EQ(find_near("b"), 3);
  world.run_for(kSecond);
  EXPECT_EQ(find_near("a"), 3);
}

TEST_F(RollTest, AStarvedPeerNoticesASilentOne) {
  peers[2].loop.pause();
  starve(1, 5 * kSecond);
  EXPECT_FALSE(peers[0].context.roll.health("c"));
  EXPECT_TRUE(peers[0].context.roll.health("b"));
}

TEST_F(RollTest, NobodyIsPassedOverWhenAllAreStarved) {
  starve(3, 3 * kSecond);
  for (const char* address : {"a", "b", "c"}) EXPECT_EQ(find_near(address), 3) << address;
}

TEST_F(RollTest, AStarvedPeerIsPassedOverThoughTheOthersAreUnderAQuota) {
  for (int period = 0; period < 20; ++period) {
    for (Peer& peer : peers) peer.loop.pause();
    world.run_for(45 * kMillisecond);
    for (const int other : {1, 2}) peers[other].loop.resume();
    world.run_for(52 * kMillisecond);
    peers[0].loop.resume();
    world.run_for(3 * kMillisecond);
  }
  EXPECT_EQ(find_near("a"), 0);
  EXPECT_EQ(find_near("b"), 3);
}

TEST_F(RollTest, NobodyIsPassedOverWhenPeersTakeTurnsAtBeingTheBusiest) {
  starve(3, kSecond);
  starve(1, 3 * kSecond);
  EXPECT_EQ(find_near("a"), 3);
  starve(1, 10 * kSecond);
  EXPECT_EQ(find_near("a"), 0);
}

TEST_F(RollTest, StallsDoNotMakeALinkSeemLossy) {
  for (int time = 0; time < 10; ++time) {
    peers[0].loop.pause();
    world.run_for(200 * kMillisecond);
    peers[0].loop.resume();
    world.run_for(330 * kMillisecond);
    EXPECT_EQ(find_near("a"), 3) << time;
  }
}

TEST_F(RollTest, OnePauseIsNotStarvation) {
  peers[0].loop.pause();
  world.run_for(kSecond);
  EXPECT_EQ(find_near("a"), 1);
  peers[0].loop.resume();
  world.run_for(50 * kMillisecond);
  EXPECT_EQ(find_near("a"), 3);
}

TEST_F(RollTest, APeerWhosePingsAreOftenHeldUpIsPassedOverUnlessAllAre) {
  const auto hold_up_twice = [&](std::initializer_list<const char*> others) {
    for (int time = 0; time < 2; ++time) {
      for (const char* other : others) fabric.cut("a", other);
      world.run_for(350 * kMillisecond);
      for (const char* other : others) fabric.mend("a", other);
      world.run_for(450 * kMillisecond);  // quick pings follow
    }
  };
  const cluster::Roll& roll = peers[0].context.roll;
  hold_up_twice({"b"});
  EXPECT_FALSE(roll.near("b"));
  EXPECT_TRUE(roll.near("c"));
  world.run_for(3 * kSecond);
  EXPECT_TRUE(roll.near("b"));
  hold_up_twice({"b", "c"});
  EXPECT_TRUE(roll.near("b") && roll.near("c"));
}

TEST_F(RollTest, PingsMayTakeLongerOnlyIfAllDo) {
  fabric.extra_delay["a"] = 150 * kMillisecond;
  world.run_for(3 * kSecond);
  EXPECT_EQ(peers[1].context.roll.overdue_after(), 250 * kMillisecond);
  fabric.extra_delay["c"] = 150 * kMillisecond;
  world.run_for(3 * kSecond);
  EXPECT_GT(peers[1].context.roll.overdue_after(), 500 * kMillisecond);
}

TEST_F(RollTest, AStoppedPeersClockDoesNotVoteBesideItsReplacements) {
  peers[2].loop.clock_error = -60 * kSecond;
  world.run_for(20 * kSecond);
  peers[2].loop.pause();
  world.run_for(3 * kSecond);
  peers.emplace_back(*this, "d").loop.clock_error = -60 * kSecond;
  world.run_for(5 * kSecond);
  EXPECT_NEAR(peers[0].context.roll.time().value().now - world.now(), 0, kSliceLength);
}

TEST_F(RollTest, PeersThatRestartLearnTheTimeThoughMostOthersAreDead) {
  for (const char* address : {"d", "e", "f", "g"}) peers.emplace_back(*this, address);
  world.run_for(3 * kSecond);
  peers.clear();
  for (const char* address : {"a", "b", "c"}) peers.emplace_back(*this, address);
  world.run_for(kSecond);
  EXPECT_FALSE(peers[0].context.roll.time()) << "the others may be starting too";
  world.run_for(12 * kSecond);
  EXPECT_TRUE(peers[0].context.roll.time());
}

}  // namespace
}  // namespace holdup::peer
