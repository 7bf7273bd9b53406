// Peers that lose power one after another, so that the calls lost to one are still out when the next fails.
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

// The parameter is the tenths of a second for which each is away.
class PowerCutsInTurn : public Pair, public testing::WithParamInterface<int> {};

TEST_P(PowerCutsInTurn, HoldNoReportUpForLong) {
  const auto is_ready = [](const auto& each) { return each.second.ready(); };
  at(2.3);
  for (const char* peer : {"a", "b", "c", "a", "b"}) {
    peers.at(peer).cut_power();
    world.run_for(GetParam() * kSecond / 10);
    peers.at(peer).start();
    for (int waited = 0; waited < 100 && !std::ranges::all_of(peers, is_ready); ++waited) world.run_for(kSecond / 10);
  }
  const auto last = static_cast<int>(window_at(world.now()) - first);
  EXPECT_EQ(amiss_through(last), "");
  for (int window = 2; window <= last; ++window) EXPECT_LT(published_after(window), 3) << window;
}

INSTANTIATE_TEST_SUITE_P(, PowerCutsInTurn, testing::Values(15, 19, 24, 30));

TEST_F(Pair, ReportsSayWhichSilenceAnOutageMayHaveCaused) {
  at(2.3);
  pause_peers();
  at(5);
  kill(other);
  at(12.5);
  resume_peers();
  for (int window = 0; window < 16; ++window) {
    const bool tells = report(window).published.report().find(R"("cluster_away":true)") != std::string::npos;
    EXPECT_EQ(tells, window >= 2 && window < 12) << window;
  }
  EXPECT_EQ(amiss_through(15), "2-15: 1 silent");
}

}  // namespace
}  // namespace holdup::peer
