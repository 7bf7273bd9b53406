// A cluster that has become a fleet: where its reports are, and what they survive.
#include "analysis/open_bugs.hpp"
#include "cluster/protocol.hpp"
#include "peer/fleet_fixture.hpp"
#include "wire/rpc.hpp"

namespace holdup::peer {
namespace {

TEST_F(Fleet, KeepsDigestsInTheLedgerAndBodiesOnThreePeersAndAsksNoQuestions) {
  const auto slices_loaded = [&] {
    std::uint64_t count = 0;
    for (const auto& [address, peer] : peers) {
      const std::vector<Counter> counters = peer.status()->counters;
      count += std::ranges::find(counters, "slices_loaded", &Counter::name)->value;
    }
    return count;
  };
  const std::uint64_t before = slices_loaded();
  stage.world.run_for(3 * kSecond);
  EXPECT_EQ(slices_loaded(), before);
  for (const auto& [job, source] : sources) {
    EXPECT_FALSE(last_receipt(job).has_body());
    EXPECT_EQ(keepers(job).size(), 3);
  }
  check_all();
}

TEST_F(Fleet, AJobSendsItsSlicesInTwoRequestsASecondToEachHolder) {
  std::vector<std::size_t> blobs;
  const auto observer = stage.fabric.observer;
  stage.fabric.observer = [&](const wire::Frame& request) {
    observer(request);
    if (request.type == wire::Put::kType) blobs.push_back(request.blobs.size());
  };
  stage.world.run_for(3 * kSecond);
  stage.fabric.observer = observer;
  EXPECT_EQ(std::ranges::count(blobs, kSlicesPerWindow / 2), 3 * kJobs * 2 * 2);
  EXPECT_EQ(blobs.size(), 3 * kJobs * 3 * 2) << "with its watermarks";
  check_all();
}

TEST_F(Fleet, AReportSurvivesAPowerCutAsItIsCommittedAndTheLossOfADisk) {
  await_report("job0");
  ASSERT_FALSE(last_receipt("job0").has_body());
  for (auto& [address, peer] : peers) peer.cut_power();
  peers.at(keepers("job0").front()).disk.restore({});
  for (auto& [address, peer] : peers) peer.start();
  EXPECT_TRUE(within(30, [&] { return is_on_time() && healthy(); }));
  check_all();
}

TEST_F(Fleet, ReportsGoIntoTheLedgerWholeWhileTooFewKeepersAreThere) {
  const std::vector<wire::Address> away{keepers("job0")[0], keepers("job0")[1]};
  for (const wire::Address& peer : away) {
    peers.at(peer).kill();
    stage.world.run_for(13 * kSecond);
  }
  EXPECT_TRUE(within(2, [&] { return is_on_time(); }));
  EXPECT_TRUE(last_receipt("job0").has_body());
  for (const wire::Address& peer : away) peers.at(peer).start();
  check_all();
}

TEST_F(Fleet, GoesOnWithoutAReportWhoseEveryCopyIsLostButOnlyOnceAllPeersHaveSaidSo) {
  const WindowId lost = await_report("job0");
  const std::vector<wire::Address> had_it = keepers("job0");
  for (const wire::Address& address : had_it) {
    sim::Machine& peer = peers.at(address);
    peer.kill();
    for (const std::string& file : peer.disk.list()) {
      if (file.starts_with("proposals-")) peer.disk.remove(file);
    }
    if (address != had_it.back()) peer.start();
  }
  stage.world.run_for(10 * kSecond);
  EXPECT_EQ(oracle.reports("job0").rbegin()->first, lost);
  peers.at(had_it.back()).start();
  ASSERT_TRUE(within(30, [&] { return is_on_time() && healthy(); }));
  const store::Published& next = oracle.reports("job0").at(lost + 1).published;
  const WindowId survivor = unpack<cluster::Manifest>(next.manifest).surviving_previous;
  EXPECT_EQ(survivor, peers.at(had_it.front()).boot()->reports.runs("job0").front().last);
  EXPECT_THAT(next.report(), testing::Not(testing::HasSubstr(R"("previous":"")")));
}

TEST_F(Fleet, OthersStandInForKeepersThatStayAwayUntilThoseAreBack) {
  for (const char* address : {"f", "g"}) add_peer(address);
  ASSERT_TRUE(within(30, [&] { return oracle.keeping().names("f") && oracle.keeping().names("g") && healthy(); }));
  const cluster::Keeping before = oracle.keeping();
  const std::vector<wire::Address> first = keepers("job0");
  for (const wire::Address& peer : first) {
    const std::size_t count = keepers("job0").size();
    peers.at(peer).kill();
    peers.at(peer).disk.restore({});
    ASSERT_TRUE(within(45, [&] { return keepers("job0").size() == count + 1 && !oracle.keeping().is_moving(); }));
  }
  for (const wire::Address& peer : first) peers.at(peer).start();
  EXPECT_TRUE(within(60, [&] { return oracle.keeping().groups == before.groups && healthy(); }));
  check_all();
}

TEST_F(Fleet, HistoryMovesToNewPeersWhileTheOthersStayReady) {
  for (const char* address : {"f", "g", "h"}) add_peer(address);
  EXPECT_TRUE(within(30, [&] {
    for (const char* address : {"a", "b", "c", "d", "e"}) EXPECT_TRUE(peers.at(address).ready()) << address;
    return oracle.keeping().names("f") && oracle.keeping().names("h") && healthy();
  }));
  EXPECT_TRUE(std::ranges::any_of(sources, [&](const auto& job) { return keepers(job.first).back() >= "f"; }));
  check_all();
}

TEST_F(Fleet, NoticesAHungDiskThatHasNoReportsToSave) {
  for (int i = 1; i < kJobs; ++i) sources.at(fmt::format("job{}", i)).finish();
  stage.world.run_for(30 * kSecond);
  const auto keeps = [&](const auto& peer) { return oracle.keeping().serves(peer.first, "job0"); };
  sim::Machine& hung = std::ranges::find_if_not(peers, keeps)->second;
  sim::Machine& other = std::ranges::find_if(peers, keeps)->second;
  ASSERT_TRUE(healthy());
  hung.boot()->loop.hang_disk_for(20 * kSecond);
  wire::call(other.boot()->network, hung.address, cluster::Copy{}, kSecond);
  EXPECT_TRUE(within(8, [&] { return !hung.ready() && !hazards(*other.status()).empty(); }));
  EXPECT_EQ(hung.status()->why_not_ready, "its disk does not answer");
  EXPECT_TRUE(within(40, [&] { return healthy(); }));
}

TEST_F(Fleet, AsksNoQuestionsAboutASliceThatItFailedToFetch) {
  const wire::Address first = keepers("job0").front();
  for (const auto& [job, source] : sources) stage.fabric.cut(source.address(), first);
  for (auto& [address, peer] : peers) peer.boot()->loop.read_delay = 4 * kSecond;
  int fetches = 0, questions = 0;
  const auto observer = stage.fabric.observer;
  stage.fabric.observer = [&](const wire::Frame& request) {
    observer(request);
    fetches += request.type == cluster::Fetch::kType ? 1 : 0;
    questions += request.type == cluster::Ask::kType ? 1 : 0;
  };
  stage.world.run_for(20 * kSecond);
  stage.fabric.observer = observer;
  EXPECT_GT(fetches, 0);
  EXPECT_EQ(questions, 0);
  for (auto& [address, peer] : peers) peer.boot()->loop.read_delay = 0;
  check_all();
}

TEST_F(Fleet, APeerThatIsBackAMomentLateStillSharesAnOutagesBacklog) {
  for (auto& [address, peer] : peers) peer.kill();
  stage.world.run_for(30 * kSecond);
  const WindowId away = window_at(stage.world.now()) - 10;
  for (const char* address : {"a", "b", "d", "e"}) peers.at(address).start();
  stage.world.run_for(150 * kMillisecond);
  peers.at("c").start();
  stage.world.run_for(kSecond);
  std::size_t seats = 0;
  for (const auto& [key, write] : stage.ledger.contents()) {
    const auto span = key.starts_with("span/") ? unpack<wire::Span>(*write.value) : wire::Span{};
    if (span.first <= away && away <= span.last) seats = span.seats.size();
  }
  EXPECT_EQ(seats, peers.size());
  check_all();
}

// Each call then takes 2 to 4 s, as when every peer's loop has a long queue.
TEST_F(Fleet, GoesOnPublishingWhileEveryCallOutlastsItsUsualTimeout) {
  for (int tenths = 1; tenths <= 10; ++tenths) {
    for (const auto& [address, peer] : peers) stage.fabric.extra_delay[address] = tenths * kSecond / 10;
    stage.world.run_for(2 * kSecond);
  }
  const std::size_t before = oracle.reports("job0").size();
  EXPECT_TRUE(within(60, [&] { return oracle.reports("job0").size() >= before + 3; }));
  stage.fabric.extra_delay.clear();
  EXPECT_TRUE(within(30, [&] { return is_on_time() && healthy(); }));
  check_all();
}

// A peer that steps in for another which is no slower than itself only adds to the load that made both late.
TEST_F(Fleet, AnalysesEachWindowOnceWhenAllPeersAreEquallySlow) {
  const auto total = [&](std::string_view name) {
    std::uint64_t count = 0;
    for (const auto& [address, peer] : peers) {
      const std::vector<Counter> counters = peer.status()->counters;
      count += std::ranges::find(counters, name, &Counter::name)->value;
    }
    return count;
  };
  for (auto& [address, peer] : peers) peer.boot()->loop.analysis_delay = 100 * kSecond;
  stage.world.run_for(10 * kSecond);  // each job has now begun as many windows as it may
  const std::uint64_t begun = total("windows_analysed"), published = total("reports_published");
  stage.world.run_for(20 * kSecond);
  ASSERT_EQ(total("reports_published"), published);
  EXPECT_EQ(total("windows_analysed"), begun);
}

TEST_F(Fleet, OnePeersSlowDiskMakesNoReportLate) {
  const WindowId from = window_at(stage.world.now());
  for (auto& [address, peer] : peers) {
    peer.set_conditions(0, 100 * kMillisecond);
    peer.boot()->loop.read_delay = 4 * kSecond;
    stage.world.run_for(8 * kSecond);
    peer.set_conditions(0, kMillisecond);
    peer.boot()->loop.read_delay = 0;
    stage.world.run_for(5 * kSecond);
  }
  for (const auto& [job, source] : sources) {
    for (WindowId window = from; window < window_at(stage.world.now()) - 3; ++window)
      EXPECT_LT(oracle.reports(job).at(window).published_at - window_start(window + 1), 3 * kSecond) << window - from;
  }
}

TEST_F(Fleet, AWipedPeerIsReadyInSecondsHoweverLongTheHistory) {
  for (auto& [address, peer] : peers) peer.set_conditions(0, 5 * kMillisecond);
  stage.world.run_for(300 * kSecond);
  sim::Machine& wiped = peers.at("a");
  wiped.kill();
  wiped.disk.restore({});
  wiped.start();
  const Nanos began = stage.world.now();
  ASSERT_TRUE(within(60, [&] { return wiped.ready(); }));
  EXPECT_OPEN_BUG(330, stage.world.now() - began, testing::Lt(10 * kSecond));
}

}  // namespace
}  // namespace holdup::peer
