// Two holders are lost for good with a process's last segments, so that no holder can ever tell it their fate.
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

using LostHolders = Pair;

TEST_F(LostHolders, AProcessWithNothingMoreToSendIsListedOnlyUntilTheyAreGivenUp) {
  add_peer("d");
  add_peer("e");
  at(4.05);
  for (const char* peer : {"b", "c"}) peers.at(peer).cut_power();
  at(4.85);
  other.end(1);
  at(20);
  for (const char* peer : {"b", "c"}) {
    peers.at("a").order(Order::give_up, peer);
    world.run_for(kSecond / 2);
  }
  ASSERT_TRUE(report(4).manifest.spec.given_up);
  for (int window = 25; window <= 30; ++window) EXPECT_TRUE(report(window).complete) << window;
}

TEST_F(LostHolders, OneThatWasRemovedIsStillNamedByEveryPeer) {
  add_peer("d");
  add_peer("e");
  at(4.05);
  peers.at("b").cut_power();
  for (const char* peer : {"a", "c", "d", "e"}) {
    peers.at(peer).kill();
    peers.at(peer).start();
  }
  at(20);
  peers.at("a").order(Order::remove, "b");
  at(25);
  for (const char* peer : {"a", "c", "d", "e"}) {
    const Status status = *peers.at(peer).status();
    ASSERT_EQ(status.peers.size(), 4);
    EXPECT_EQ(status.jobs.at(0).waiting_for_peers, std::vector<std::string>{"b"}) << peer;
  }
  peers.at("a").order(Order::give_up, "b");
  at(50);
  EXPECT_TRUE(report(45).complete);
}

}  // namespace
}  // namespace holdup::peer
