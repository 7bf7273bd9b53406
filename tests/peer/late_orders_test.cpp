// An order that a peer could not confirm may still reach the ledger, after the user has given another.
#include "cluster/records.hpp"
#include "peer/ring_fixture.hpp"

namespace holdup::peer {
namespace {

class LateObjectives : public RingFixture, public testing::WithParamInterface<std::string> {
 protected:
  LateObjectives() { start_job(); }

  // The objectives that then hold, or nothing if the peer fails. Without a text it only asks.
  std::optional<std::string> order(const wire::Address& peer, const std::optional<std::string>& text) {
    std::optional<std::string> holding;
    bool has_ended = false;
    const auto give = [&]() -> wire::Task<> {
      try {
        const ObjectiveTexts texts = co_await peers.at(peer).node.update_objectives("job", text);
        holding = texts.ordered;
      } catch (const Error&) {
        holding.reset();
      }
      has_ended = true;
    };
    wire::Scope scope;
    scope.spawn(give());
    EXPECT_TRUE(run_until([&] { return has_ended; }, 10 * kSecond));
    return holding;
  }
};

TEST_P(LateObjectives, DoNotUndoAnOrderThatWasConfirmed) {
  server.holds_up = [](const ledger::Transaction& transaction) {
    const bool is_order = !transaction.writes.empty() && transaction.writes[0].key == cluster::keys::objectives("job");
    return is_order ? 8 * kSecond : 0;
  };
  ASSERT_EQ(order("a", "latency=1s"), std::nullopt);
  server.holds_up = nullptr;
  ASSERT_EQ(order("b", GetParam()), GetParam());
  world.run_for(10 * kSecond);
  EXPECT_EQ(order("c", std::nullopt), GetParam());
}

INSTANTIATE_TEST_SUITE_P(SetOrCleared, LateObjectives, testing::Values("latency=2s", ""));

class LateAcceptance : public RingFixture {};

TEST_F(LateAcceptance, AcceptsNoPaceLongAfterTheOrder) {
  start_job();
  const std::string key = cluster::keys::acceptance("job");
  server.holds_up = [&](const ledger::Transaction& transaction) {
    return std::ranges::count(transaction.writes, key, &ledger::Write::key) > 0 ? 20 * kSecond : 0;
  };
  bool has_failed = false;
  const auto give = [&]() -> wire::Task<> {
    try {
      co_await peers.at("a").node.accept_pace("job");
    } catch (const Error&) {
      has_failed = true;
    }
  };
  wire::Scope scope;
  scope.spawn(give());
  ASSERT_TRUE(run_until([&] { return has_failed; }, 10 * kSecond));
  EXPECT_FALSE(run_until([&] { return server.contents().contains(key); }, 30 * kSecond));
}

}  // namespace
}  // namespace holdup::peer
