// Peers that lose 45% of their time in irregular stops, as to a hypervisor.
#include <cmath>

#include "analysis/open_bugs.hpp"
#include "peer/ring_fixture.hpp"

namespace holdup::peer {
namespace {

class StarvedPeers : public RingFixture {
 protected:
  static constexpr CpuUse kRoomy{.cores = 4, .busy = 1, .own = 1, .loop = 0.3};

  struct Delays {
    Nanos median = 0, worst = 0;
  };

  void run_with(const CpuUse& use) {
    for (const char* address : {"a", "b", "c"}) {
      measure_cpu = [&its = uses[address] = use] { return its; };
      start(address);
      world.run_for(3 * kSecond);
    }
    start_job();
  }

  void starve(const wire::Address& peer) {
    if (!starving) return;
    const auto draw = static_cast<double>(world.random.below(1000)) / 1000;
    peers.at(peer).loop.pause();
    world.after(static_cast<Nanos>(5 * kMillisecond * std::pow(40, draw)), [this, peer] {
      peers.at(peer).loop.resume();
      world.after(world.random.between(0, 130 * kMillisecond), [this, peer] { starve(peer); });
    });
  }

  // From each window's close until c has its report.
  Delays delays_over(std::size_t windows) {
    std::vector<Nanos> delays;
    const auto published = [this] { return peers.at("c").node.status().jobs.at(0).published; };
    for (WindowId window = window_at(world.now()); delays.size() < windows; ++window) {
      EXPECT_TRUE(run_until([&] { return published() >= window; }, 10 * kSecond));
      delays.push_back(world.now() - window_start(window + 1));
    }
    std::ranges::sort(delays);
    return {delays[windows / 2], delays.back()};
  }

  std::uint64_t count_at(const wire::Address& peer, std::string_view name) {
    const std::vector<Counter> counters = peers.at(peer).node.status().counters;
    return std::ranges::find(counters, name, &Counter::name)->value;
  }
  std::uint64_t work_at(const wire::Address& peer) {
    return count_at(peer, "windows_sealed") + count_at(peer, "windows_analysed") + count_at(peer, "slices_loaded");
  }
  std::set<wire::Address> starved() { return peers.at("c").node.starved_peers(); }

  std::map<wire::Address, CpuUse> uses;
  bool starving = true;
};

TEST_F(StarvedPeers, OneHoldsUpNoReport) {
  run_with(kRoomy);
  const Delays healthy = delays_over(100);
  starve("a");
  world.run_for(10 * kSecond);
  const std::uint64_t work = work_at("a"), stored = count_at("a", "segments_stored");
  const Delays delays = delays_over(100);
  EXPECT_LE(delays.median, healthy.median + 10 * kMillisecond);
  EXPECT_LE(delays.worst, healthy.worst + 100 * kMillisecond);
  EXPECT_EQ(work_at("a"), work);
  EXPECT_EQ(count_at("a", "segments_stored"), stored);
}

TEST_F(StarvedPeers, OneGetsItsWorkBackOnceItHasRecovered) {
  run_with(kRoomy);
  starve("a");
  world.run_for(10 * kSecond);
  ASSERT_EQ(starved(), std::set<wire::Address>{"a"});
  starving = false;
  const std::uint64_t work = work_at("a"), stored = count_at("a", "segments_stored");
  world.run_for(45 * kSecond);
  EXPECT_GT(work_at("a"), work);
  EXPECT_GT(count_at("a", "segments_stored"), stored);
}

TEST_F(StarvedPeers, TwoLeaveTheAnalysisToTheThird) {
  run_with(kRoomy);
  starve("a");
  starve("b");
  world.run_for(10 * kSecond);
  const std::uint64_t work = work_at("a") + work_at("b"), fetched = count_at("c", "segments_fetched");
  EXPECT_LT(delays_over(100).worst, kSecond);
  EXPECT_EQ(work_at("a") + work_at("b"), work);
  EXPECT_EQ(count_at("c", "segments_fetched"), fetched);
}

TEST_F(StarvedPeers, TheBetterOfTwoTakesTheSecondCopies) {
  run_with(kRoomy);
  uses["a"].stolen = 2;
  uses["b"].stolen = 0.8;
  world.run_for(15 * kSecond);
  ASSERT_EQ(starved().size(), 2);
  const std::uint64_t stored = count_at("a", "segments_stored");
  world.run_for(10 * kSecond);
  EXPECT_EQ(count_at("a", "segments_stored"), stored);
}

TEST_F(StarvedPeers, TwoGoOnGivingWayThoughTheThirdSeemsSlowToThem) {
  run_with(kRoomy);
  for (const char* address : {"a", "b"}) uses[address].stolen = 2;
  world.run_for(10 * kSecond);
  for (const char* address : {"a", "b"}) fabric.cut(address, "c");
  const auto gives_way = [this] { return peers.at("a").node.starved_peers().contains("a"); };
  EXPECT_FALSE(run_until([&] { return !gives_way(); }, 600 * kMillisecond));
}

TEST_F(StarvedPeers, TwoTakeTheirWorkBackFromAThirdWhoseDiskHangs) {
  run_with(kRoomy);
  starve("a");
  starve("b");
  world.run_for(10 * kSecond);
  peers.at("c").loop.hang_disk_for(30 * kSecond);
  const auto published = [this] { return peers.at("a").node.status().jobs.at(0).published; };
  for (WindowId window = window_at(world.now()), end = window + 20; window < end; ++window) {
    ASSERT_TRUE(run_until([&] { return published() >= window; }, 10 * kSecond));
    EXPECT_LT(world.now() - window_start(window + 1), 3 * kSecond);
  }
}

TEST_F(StarvedPeers, TwoThatHardlyRunStillGiveReportsInTime) {
  run_with(kRoomy);
  Nanos worst = 0;
  for (int turn = 0; turn < 15; ++turn) {
    for (const char* address : {"a", "b"}) peers.at(address).loop.pause();
    worst = std::max(worst, worst_lag_over(2 * kSecond));
    for (const char* address : {"a", "b"}) peers.at(address).loop.resume();
    world.run_for(2 * kMillisecond);
  }
  EXPECT_OPEN_BUG(2160, worst, testing::Lt(10 * kSecond));
}

TEST_F(StarvedPeers, NoWorkMovesWhenAllAreStarved) {
  run_with(kRoomy);
  for (const char* address : {"a", "b", "c"}) starve(address);
  world.run_for(10 * kSecond);
  EXPECT_FALSE(run_until([this] { return !starved().empty(); }, 100 * kSecond));
}

TEST_F(StarvedPeers, NoWorkMovesToPeersWhoseCoresAreFull) {
  run_with({.cores = 4, .busy = 3.9, .own = 2, .loop = 0.3});
  uses["a"].stolen = 1.8;
  EXPECT_FALSE(run_until([this] { return !starved().empty(); }, 20 * kSecond));
}

TEST_F(StarvedPeers, NoWorkMovesToPeersWhoseLoopsAreFull) {
  run_with({.cores = 4, .busy = 2.8, .own = 1, .loop = 0.9});
  uses["a"].stolen = 1.8;
  EXPECT_FALSE(run_until([this] { return !starved().empty(); }, 20 * kSecond));
}

TEST_F(StarvedPeers, StopsTooShortForATimerAreKnownFromTheKernel) {
  run_with(kRoomy);
  for (const auto& [address, stolen] : std::map<wire::Address, double>{{"a", 1.8}, {"b", 0.12}, {"c", 0.24}}) {
    uses[address].stolen = stolen;
    uses[address].busy += stolen;
  }
  world.run_for(6 * kSecond);
  EXPECT_EQ(starved(), std::set<wire::Address>{"a"});
}

TEST_F(StarvedPeers, OtherProgramsStarveAPeerOnlyOnceItsCoresAreFull) {
  run_with(kRoomy);
  uses["a"].busy = 3;
  world.run_for(10 * kSecond);
  EXPECT_TRUE(starved().empty());
  uses["a"].busy = 4;
  world.run_for(6 * kSecond);
  EXPECT_EQ(starved(), std::set<wire::Address>{"a"});
}

TEST_F(StarvedPeers, NobodyGivesWayToANewcomerForALossThatAllOnceHad) {
  run_with({.cores = 4, .busy = 4, .own = 1, .loop = 0.3});
  for (auto& [address, use] : uses) use = kRoomy;
  world.run_for(15 * kSecond);
  start("c");
  EXPECT_FALSE(run_until([this] { return !starved().empty(); }, 20 * kSecond));
}

TEST_F(StarvedPeers, ALoopThatIsLateForItsOwnWorkIsNotStarved) {
  loop_time = [this] { return world.now(); };
  run_with(kRoomy);
  for (int time = 0; time < 100; ++time) {
    peers.at("a").loop.pause();
    world.run_for(100 * kMillisecond);
    peers.at("a").loop.resume();
    world.run_for(150 * kMillisecond);
  }
  EXPECT_TRUE(starved().empty());
}

}  // namespace
}  // namespace holdup::peer
