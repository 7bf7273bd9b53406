// Read errors that strike while windows wait to be sealed, on a simulated cluster.
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

// Worker 1 has ended, so each window waits out the grace.
class ReadErrors : public Pair {
 protected:
  ReadErrors() {
    finish_other();
    at(2.95);
    steady.finish();
    at(3.5);
    kill_peers();
  }

  void let_read(std::initializer_list<const char*> addresses, bool possible) {
    for (const char* address : addresses) peers.at(address).disk.unreadable = !possible;
  }
};

TEST_F(ReadErrors, OnAllPeersCostNoAcknowledgedEvent) {
  let_read({"a", "b", "c"}, false);
  start_peers();
  at(80);
  EXPECT_TRUE(oracle.reports("job").empty());
  let_read({"a", "b", "c"}, true);
  EXPECT_EQ(amiss_through(2), "");
}

TEST_F(ReadErrors, NorOnOnePeerBesideAnothersLostDisk) {
  let_read({"a"}, false);
  peers.at("b").disk.restore({});
  start_peers();
  at(20);
  let_read({"a"}, true);
  EXPECT_EQ(amiss_through(2), "");
}

TEST_F(ReadErrors, ThatNeverPassOnOnePeerHoldReportsUpForAMinuteAtMost) {
  let_read({"a"}, false);
  start_peers();
  at(65);
  EXPECT_TRUE(oracle.reports("job").contains(first + 2));
  EXPECT_EQ(amiss_through(2), "");
}

// The same, but peer a has stayed up, and knows which of its segments of window 1 it cannot read.
class KnownReadErrors : public Pair {
 protected:
  KnownReadErrors() {
    finish_other();
    at(5);
    peers.at("a").disk.unreadable = true;
    for (SliceId slice = first_slice(first + 1); slice < first_slice(first + 2); ++slice)
      peers.at("a").boot()->segments.read(record().stream, slice, std::array{oracle.history("job").lives.front().key});
    EXPECT_GT(peers.at("a").boot()->segments.usage().damaged, 0);
  }
};

TEST_F(KnownReadErrors, ThatHavePassedDoNotCostAHolderItsVote) {
  peers.at("a").disk.unreadable = false;
  peers.at("b").kill();
  EXPECT_EQ(amiss_through(8), "");
}

TEST_F(KnownReadErrors, OfALastCopyAreWaitedOutHoweverLongTheyLast) {
  steady.finish();
  peers.at("c").kill();
  peers.at("c").disk.restore({});
  peers.at("c").start();
  at(70);
  peers.at("a").disk.unreadable = false;
  EXPECT_EQ(amiss_through(2), "");
}

}  // namespace
}  // namespace holdup::peer
