// Peers that restart take their earlier boots' seats (cluster/seats.hpp).
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

using wire::PutStatus;

class Restarts : public Pair {
 protected:
  void restart(std::initializer_list<const char*> addresses, bool power_fails = false) {
    for (const char* peer : addresses) power_fails ? peers.at(peer).cut_power() : peers.at(peer).kill();
    for (const char* peer : addresses) peers.at(peer).start();
  }
  // The window's seals wait so long on their way to the ledger, if they leave before that time.
  void delay_seals_of(int window, double delay, double until) {
    stage.ledger.holds_up = [=, this](const ledger::Transaction& transaction) {
      const bool seals = transaction.writes.back().key == cluster::keys::manifest("job", first + window);
      return seals && world.now() < window_start(first) + seconds(until) ? seconds(delay) : 0;
    };
  }
  void commit(const std::string& key, const std::optional<std::string>& value) {
    sim::Loop loop(world);
    sim::Ledger ledger(world, stage.ledger, stage.fabric, loop, "caller");
    const auto write = [&]() -> wire::Task<> {
      ledger::Transaction transaction{{}, {{key, value}}};
      co_await ledger.commit(std::move(transaction));
    };
    wire::Scope scope;
    scope.spawn(write());
    world.run_for(kSliceLength);
  }
};

// The parameter is whether the power fails.
class RestartsOfAll : public Restarts, public testing::WithParamInterface<bool> {};

TEST_P(RestartsOfAll, LeaveNoReportPartialOrLate) {
  for (const double time : {2.3, 5.05, 8.95, 12.5}) {
    at(time);
    restart({"a", "b", "c"}, GetParam());
  }
  EXPECT_EQ(amiss_through(18), "");
  for (int window = 1; window <= 18; ++window) EXPECT_LT(published_after(window), 5) << window;
}

TEST_P(RestartsOfAll, KeepTheBacklogOfAnOutage) {
  stage.fabric.blob_time[other.address()] = 20 * kMillisecond;
  at(2.3);
  kill_peers();
  at(47);
  start_peers();
  at(50);
  restart({"a", "b", "c"}, GetParam());
  at(53);
  restart({"a", "b"}, GetParam());
  EXPECT_EQ(amiss_through(70), "");
}

INSTANTIATE_TEST_SUITE_P(, RestartsOfAll, testing::Bool());

TEST_F(Restarts, DoNotMakeSealsWaitForWatermarksThatAreOnlyOnDisk) {
  at(2);
  delay_seals_of(2, 100, 8);
  at(7.9);
  restart({"a", "b", "c"});
  EXPECT_EQ(amiss_through(8), "");
  EXPECT_LT(sealed_after(6), 4);
}

// The first seal lacks a process's events, and is still on its way when the new boots acknowledge them.
TEST_F(Restarts, FailASealThatRestsOnAForgottenFence) {
  at(2.3);
  cut_off(other);
  delay_seals_of(2, 3, 10);
  at(9.5);
  ASSERT_EQ(answer_to_a_segment("a", 2), PutStatus::sealed);
  delay_seals_of(2, 100, 14);
  restart({"a", "b", "c"});
  reconnect(other);
  EXPECT_EQ(amiss_through(15), "");
}

TEST_F(Restarts, ABootTakesNothingUntilItHasEnrolled) {
  finish_other();
  at(2);
  stage.ledger.holds_up = [](const ledger::Transaction& transaction) {
    return transaction.writes.front().key == cluster::keys::peer("a") ? 100 * kSecond : 0;
  };
  restart({"a"});
  at(4);
  EXPECT_EQ(answer_to_a_segment("a", 1), PutStatus::retry);
  stage.ledger.holds_up = nullptr;
}

TEST_F(Restarts, ABootTakesNothingInWindowsForWhichItsPeerWasGivenUp) {
  finish_other();
  at(2);
  peers.at("a").kill();
  peers.at("b").order(Order::give_up, "a");
  at(2.5);
  peers.at("a").start();
  at(4);
  EXPECT_EQ(answer_to_a_segment("a", 1), PutStatus::absent);
}

// Its seals would not compare against `boots`.
TEST_F(Restarts, ABootTakesNothingWhileAPeerOfAnEarlierFormatMayBeSealing) {
  finish_other();
  at(2);
  stage.ledger.holds_up = [](const ledger::Transaction& transaction) {
    return transaction.writes.front().key == cluster::keys::job("job") ? 100 * kSecond : 0;
  };
  commit(cluster::keys::peer("old"), pack(cluster::PeerRecord{.boot = 1, .format = 5}));
  commit(cluster::keys::kFormat, pack(cluster::kFormat));
  restart({"a"});
  at(4);
  EXPECT_EQ(answer_to_a_segment("a", 1), PutStatus::retry);
  stage.ledger.holds_up = nullptr;
  commit(cluster::keys::peer("old"), pack(cluster::PeerRecord{.duty = cluster::Duty::removed}));
}

TEST_F(Restarts, AnUpgradeBesideADeadPeerLeavesNoReportPartial) {
  at(2.3);
  kill_peers();
  commit(cluster::keys::peer("old"), pack(cluster::PeerRecord{.boot = 1, .format = 5}));
  commit(cluster::keys::kFormat, pack(cluster::kFormat));
  start_peers();
  EXPECT_EQ(amiss_through(14), "");
  commit(cluster::keys::peer("old"), pack(cluster::PeerRecord{.duty = cluster::Duty::removed}));
}

TEST_F(Lives, AJobThatBeganInAnOutageKeepsItsBacklogThroughASecondRestartAndThenSurvivesALostPeer) {
  kill_peers();
  at(3);
  const Source& source = launch({"1", 1}, {0});
  cut_off(source);
  at(20);
  start_peers();
  at(23);
  kill_peers();
  start_peers();
  at(26);
  peers.at("c").kill();
  at(28);
  reconnect(source);
  EXPECT_EQ(amiss_through(35), "0-2: no report");
}

}  // namespace
}  // namespace holdup::peer
