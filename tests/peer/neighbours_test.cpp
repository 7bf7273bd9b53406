// A job whose reports do not come, beside one whose reports do.
#include "cluster/retention.hpp"
#include "peer/lives_fixture.hpp"

namespace holdup::peer {
namespace {

class StalledNeighbour : public Lives {
 protected:
  static constexpr std::uint32_t kWorkers = 20;

  StalledNeighbour() {
    kill_peers();
    for (auto& [address, peer] : peers) peer.settings.segment_bytes = 8 * kMiB;
    start_peers();
    at(5);
    start("job", kWorkers);
    stage.ledger.holds_up = [](const ledger::Transaction& transaction) {
      return transaction.writes.front().key == cluster::keys::head("stalled") ? 1000 * kSecond : 0;
    };
  }

  void TearDown() override {
    stage.ledger.holds_up = nullptr;
    world.run_for(20 * kSecond);
    const sim::Reports& reports = oracle.reports("stalled");
    EXPECT_GT(reports.rbegin()->first, window_at(world.now()) - 3);
    EXPECT_TRUE(std::ranges::all_of(reports, [](const auto& each) { return each.second.complete; }));
    Lives::TearDown();
  }

  void start(const std::string& job, std::uint32_t count) {
    Workers workers;
    while (workers.size() < count) workers.push_back(workers.size());
    launch({"run", count}, workers, 0, job);
  }
  WindowId windows_kept() const {
    const auto retention = unpack<cluster::Retention>(*stage.ledger.contents().at(cluster::keys::kRetention).value);
    return window_at(world.now()) - std::max(retention.floor_of(record().stream), first);
  }
};

TEST_F(StalledNeighbour, ThatIsTinyCostsAJobNeitherEventsNorHistory) {
  start("stalled", 1);
  at(120);
  EXPECT_EQ(amiss_through(118), "0-4: no report");
  EXPECT_GT(windows_kept(), 60);
}

TEST_F(StalledNeighbour, OfTheSameSizeLeavesAJobAboutHalfOfTheStore) {
  start("stalled", kWorkers);
  at(120);
  EXPECT_EQ(amiss_through(118), "0-4: no report");
  EXPECT_GT(windows_kept(), 40);
}

using StartingNeighbours = Lives;

TEST_F(StartingNeighbours, DoNotKeepWindowsFromBeingPlanned) {
  launch({"run", 1}, {0});
  stage.ledger.holds_up = [](const ledger::Transaction&) { return 100 * kMillisecond; };
  for (int started = 0; started < 60; ++started) {
    launch({"run", 1}, {0}, 0, fmt::format("neighbour{}", started));
    world.run_for(50 * kMillisecond);
    ASSERT_GE(stage.quorums.rbegin()->first, window_at(world.now())) << started;
  }
  stage.ledger.holds_up = nullptr;
}

}  // namespace
}  // namespace holdup::peer
