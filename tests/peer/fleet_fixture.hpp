#pragma once

#include <gmock/gmock.h>

#include "cluster/mirror.hpp"
#include "peer/hazards.hpp"
#include "sim/source.hpp"

namespace holdup::peer {

// Five simulated peers with enough jobs to be a fleet.
class Fleet : public testing::Test {
 protected:
  static constexpr int kJobs = 4;

  explicit Fleet(std::size_t fleet_above = kJobs - 1) : fleet_above(fleet_above) {
    for (const char* address : {"a", "b", "c", "d", "e"}) add_peer(address);
    EXPECT_TRUE(within(10, [&] { return healthy(); }));
    for (int i = 0; i < kJobs; ++i) {
      const std::string job = fmt::format("job{}", i);
      const client::Courier::Options options{job, "1", 1, {"a", "b", "c", "d", "e"}};
      sources.try_emplace(job, stage, oracle.history(job), job, options, std::vector<WorkerId>{0}, 0);
    }
    EXPECT_TRUE(within(20, [&] { return is_on_time() && healthy(); }));
  }

  void add_peer(const wire::Address& address) {
    peers.try_emplace(address, stage, address, sim::Machine::Settings{.fleet_above = fleet_above})
        .first->second.start();
  }
  bool within(int seconds, const std::function<bool()>& holds) {
    for (int tenths = 0; tenths < 10 * seconds && !holds(); ++tenths) stage.world.run_for(kSecond / 10);
    return holds();
  }
  bool healthy() {
    return std::ranges::all_of(peers, [](const auto& peer) { return hazards(*peer.second.status()).empty(); });
  }
  bool is_on_time() {
    return std::ranges::all_of(
        sources, [&](const auto& job) { return oracle.reports(job.first).contains(window_at(stage.world.now()) - 1); });
  }
  bool has_its_share() {
    return std::ranges::all_of(peers, [&](const auto& peer) { return oracle.check_archive(peer.second); });
  }
  std::vector<wire::Address> keepers(const std::string& job) const { return oracle.keeping().group_of(job).serving; }
  cluster::Receipt last_receipt(const std::string& job) {
    const std::string key = cluster::keys::report(job, oracle.reports(job).rbegin()->first);
    return unpack<cluster::Receipt>(*stage.ledger.contents().at(key).value);
  }
  // Stops just as the job's next report is committed.
  WindowId await_report(const std::string& job) {
    for (const std::size_t count = oracle.reports(job).size(); oracle.reports(job).size() == count;)
      stage.world.run_for(100 * kMicrosecond);
    return oracle.reports(job).rbegin()->first;
  }
  void check_all() {
    sources.clear();
    EXPECT_TRUE(within(30, [&] { return oracle.caught_up() && has_its_share(); }));
    oracle.check_reports();
  }

  const std::size_t fleet_above;
  sim::Stage stage{1, std::getenv("HOLDUP_NARRATE") != nullptr};
  sim::Oracle oracle{stage};
  std::map<wire::Address, sim::Machine> peers;
  std::map<std::string, sim::Source> sources;
};

}  // namespace holdup::peer
