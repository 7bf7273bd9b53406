// Which peers new spans name, on a simulated cluster.
#include "peer/launch_fixture.hpp"

namespace holdup::peer {
namespace {

// A fourth peer is cut off, and at once given up.
class GivenUp : public Launches {
 protected:
  GivenUp() {
    start("d");
    run_to(3 * kSecond);
    for (const wire::Address& other : others) fabric.cut("d", other);
    const auto give_up = [&]() -> wire::Task<> { co_await peers.at("a").node.administer(Order::give_up, "d"); };
    wire::Scope scope;
    scope.spawn(give_up());
    world.run_for(kMoment);
  }

  WindowId last_seated() const {
    WindowId last = 0;
    for (const auto& [key, entry] : server.contents()) {
      if (!key.starts_with("span/")) continue;
      const auto span = unpack<wire::Span>(*entry.value);
      if (std::ranges::count(span.seats, "d", &wire::Seat::peer) > 0) last = std::max(last, span.last);
    }
    return last;
  }

  const std::vector<wire::Address> others{"a", "b", "c", sim::LedgerServer::kAddress};
};

TEST_F(GivenUp, APeerIsNotSeatedOnWhatWasHeardBeforeAPause) {
  pause_all_until(13 * kSecond);
  run_to(20 * kSecond);
  const auto record = unpack<cluster::PeerRecord>(*server.contents().at(cluster::keys::peer("d")).value);
  EXPECT_LE(last_seated(), record.given_up_through);
}

TEST_F(GivenUp, APeerIsSeatedAgainIfItComesBackWithoutARestart) {
  run_to(13 * kSecond);
  for (const wire::Address& other : others) fabric.mend("d", other);
  run_to(20 * kSecond);
  EXPECT_GE(last_seated(), first + 20);
}

}  // namespace
}  // namespace holdup::peer
