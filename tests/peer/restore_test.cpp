// A restore is one event, which waits for every peer that anyone can name.
#include "peer/fleet_fixture.hpp"
#include "peer/lineage.hpp"

namespace holdup::peer {
namespace {

class Restore : public Fleet {
 protected:
  using Addresses = std::vector<wire::Address>;

  explicit Restore(std::size_t most_jobs = Node::kFleetAbove) : Fleet(most_jobs) {}

  void copy(const Addresses& addresses) {
    for (const wire::Address& address : addresses) {
      copies[address] = peers.at(address).disk.image();
      for (const auto& held : peers.at(address).boot()->reports.jobs()) copied[held.job] = held.last;
    }
    stage.world.run_for(8 * kSecond);
  }
  void copy_with_the_ledger(const Addresses& addresses) {
    old_ledger = stage.ledger.copy();
    copy(addresses);
  }
  void add_sixth_peer() {
    add_peer("f");
    ASSERT_TRUE(within(30, [&] { return healthy(); }));
    stage.world.run_for(3 * kSecond);
  }
  // The peers that have copies are left stopped.
  void put_copies_back(bool says_so = true) {
    for (const auto& [address, image] : copies) peers.at(address).kill();
    ++stage.ledger.outages;
    stage.world.run_for(10 * kSecond);
    for (const auto& [address, image] : copies) peers.at(address).disk.restore(image);
    stage.ledger = old_ledger;
    if (says_so) stage.ledger.mark_restored();
  }
  // etcd takes a moment to elect a leader.
  void start(const Addresses& addresses) {
    ++stage.ledger.outages;
    for (const wire::Address& address : addresses) {
      peers.at(address).kill();
      peers.at(address).start();
    }
    stage.world.run_for(2 * kSecond);
    --stage.ledger.outages;
  }
  void expect_a_wait_for(const Addresses& late) {
    stage.world.run_for(20 * kSecond);
    EXPECT_EQ(peers.at("a").status()->awaited_backups, late);
    start(late);
    expect_the_copied_reports();
  }
  void expect_the_copied_reports() {
    ASSERT_TRUE(within(60, [&] { return healthy(); }));
    for (const auto& [job, last] : copied) {
      for (const auto& [window, report] : oracle.reports(job)) {
        if (window > last) break;
        ASSERT_TRUE(pack(peers.at("a").boot()->reports.read(job, window, 1).at(0)) == pack(report.published)) << job;
      }
    }
  }

  std::map<wire::Address, sim::Disk::Image> copies;
  std::map<std::string, WindowId> copied;  // each job's last report in the latest copy
  sim::LedgerServer old_ledger;
};

TEST_F(Restore, IsOverInTheLedgerBeforeHealthyIsSaid) {
  for (auto& [job, source] : sources) source.finish();  // or windows that wait would be a hazard too
  stage.world.run_for(30 * kSecond);
  copy_with_the_ledger({"a", "b", "c", "d", "e"});
  put_copies_back();
  stage.ledger.holds_up = [](const ledger::Transaction& transaction) {
    const bool ends_it = std::ranges::count(transaction.writes, ledger::kRestoredKey, &ledger::Write::key) > 0;
    return ends_it ? 1000 * kSecond : 0;
  };
  sources.clear();
  start({"a", "b", "c", "d", "e"});
  EXPECT_FALSE(within(60, [&] { return hazards(*peers.at("a").status()).empty(); }));
  stage.ledger.holds_up = nullptr;
  ASSERT_TRUE(within(60, [&] { return healthy(); }));
  EXPECT_FALSE(stage.ledger.contents().contains(ledger::kRestoredKey));
}

class RestoreSaidOrNot : public Restore, public testing::WithParamInterface<bool> {};

TEST_P(RestoreSaidOrNot, WaitsForAPeerThatOnlyALaterCopyNames) {
  copy_with_the_ledger({"a", "b", "c", "d"});
  add_sixth_peer();
  copy({"e"});
  copy({"f"});
  sources.clear();
  put_copies_back(GetParam());
  start({"a", "b", "c", "d", "e"});
  expect_a_wait_for({"f"});
}

TEST_P(RestoreSaidOrNot, WaitsForAPeerThatOnlyARunningJobNames) {
  copy_with_the_ledger({"a", "b", "c", "d", "e"});
  add_sixth_peer();
  copy({"f"});
  put_copies_back(GetParam());
  start({"a", "b", "c", "d", "e"});
  expect_a_wait_for({"f"});
}

TEST_P(RestoreSaidOrNot, WaitsForLatePeersWhileAJobRuns) {
  copy_with_the_ledger({"a", "b", "c"});
  copy({"d", "e"});
  put_copies_back(GetParam());
  start({"a", "b", "c"});
  expect_a_wait_for({"d", "e"});
}

TEST_P(RestoreSaidOrNot, WaitsForPeersThatStillRunAndHaveNotNoticed) {
  copy_with_the_ledger({"a", "b", "c"});
  for (const auto& held : peers.at("d").boot()->reports.jobs()) copied[held.job] = held.last;
  sources.clear();
  for (const char* survivor : {"d", "e"}) stage.fabric.cut(survivor, sim::LedgerServer::kAddress);
  put_copies_back(GetParam());
  start({"a", "b", "c"});
  stage.world.run_for(20 * kSecond);
  for (const char* survivor : {"d", "e"}) stage.fabric.mend(survivor, sim::LedgerServer::kAddress);
  expect_a_wait_for({"d", "e"});
}

INSTANTIATE_TEST_SUITE_P(ByTheCommand, RestoreSaidOrNot, testing::Bool());

TEST_F(Restore, WaitsForACopyWhoseReportsCannotBeReadYet) {
  const auto run_to_the_end = [&] {
    stage.world.run_for(5 * kSecond);
    for (auto& [job, source] : sources) source.finish();
    stage.world.run_for(20 * kSecond);
    sources.clear();
  };
  run_to_the_end();
  copy_with_the_ledger({"a", "b", "c", "d"});
  const client::Courier::Options options{"job0", "2", 1, {"a", "b", "c"}};
  sources.try_emplace("job0", stage, oracle.history("job0"), "again", options, std::vector<WorkerId>{0}, 0);
  run_to_the_end();
  copy({"e"});
  put_copies_back();
  sim::Disk& disk = peers.at("e").disk;
  std::ranges::copy_if(disk.list(), std::back_inserter(disk.unreadable_files),
                       [](const std::string& name) { return name.starts_with("reports"); });
  start({"a", "b", "c", "d", "e"});
  stage.world.run_for(20 * kSecond);
  EXPECT_EQ(peers.at("a").status()->awaited_backups, Addresses{"e"});
  disk.unreadable_files.clear();
  expect_the_copied_reports();
}

// Between the copies an elastic job begins, another gains a process, and a third ends.
TEST_F(Restore, GoesOnWithTheRosterOfTheLastReport) {
  const auto launch = [&](const std::string& job, WorkerId worker) {
    const client::Courier::Options options{job, "r", 0, {"a", "b", "c"}};
    const std::string address = fmt::format("{}-{}", job, worker);
    sources.try_emplace(address, stage, oracle.history(job), address, options, std::vector{worker}, 0);
  };
  launch("grown", 0);
  stage.world.run_for(10 * kSecond);
  copy_with_the_ledger({"a", "b", "c", "d"});
  for (const WorkerId worker : {0, 1}) launch("new", worker);
  launch("grown", 1);
  sources.at("job0").finish();
  stage.world.run_for(30 * kSecond);
  copy({"e"});
  put_copies_back();
  for (const char* unheard : {"new-1", "grown-1", "job0"}) sources.erase(unheard);
  start({"a", "b", "c", "d", "e"});
  expect_the_copied_reports();
  stage.world.run_for(30 * kSecond);

  const auto later = [&](const std::string& job) {
    return peers.at("a").boot()->reports.read(job, copied.at(job) + 1, SIZE_MAX);
  };
  EXPECT_TRUE(later("job0").empty());
  for (const char* job : {"new", "grown"}) {
    ASSERT_GT(later(job).size(), 30) << job;
    for (const store::Published& report : later(job))
      ASSERT_THAT(unpack<cluster::Manifest>(report.manifest).spec.silent, testing::Contains(1)) << job;
    EXPECT_THAT(unpack<cluster::Manifest>(later(job).back().manifest).spec.silent, testing::ElementsAre(1)) << job;
  }
}

TEST_F(Restore, GoesOnWithTheObjectivesOfTheLastReport) {
  copy_with_the_ledger({"a", "b", "c", "d"});
  const auto order = [&]() -> wire::Task<> {
    co_await peers.at("a").boot()->node.update_objectives("job0", "latency=2s");
  };
  wire::Scope scope;
  scope.spawn(order());
  stage.world.run_for(5 * kSecond);
  copy({"e"});
  put_copies_back();
  start({"a", "b", "c", "d", "e"});
  expect_the_copied_reports();
  EXPECT_EQ(stage.ledger.contents().at(cluster::keys::objectives("job0")).value, pack(std::string("latency=2s")));
}

TEST_F(Restore, IsNotBegunByAPowerCut) {
  for (auto& [address, peer] : peers) peer.cut_power();
  stage.world.run_for(10 * kSecond);
  start({"a", "b", "c", "d"});
  EXPECT_FALSE(within(10, [&] { return stage.ledger.contents().contains(ledger::kRestoredKey); }));
  start({"e"});
  EXPECT_TRUE(within(30, [&] { return is_on_time(); }));
  EXPECT_FALSE(stage.ledger.contents().contains(cluster::keys::kRestoredThrough));
}

TEST_F(Restore, IsNeverHealthyBesideAnotherHistoryThatNobodyCouldName) {
  copy_with_the_ledger({"a", "b", "c", "d", "e"});
  add_sixth_peer();
  copy({"f"});
  sources.clear();
  put_copies_back();
  start({"a", "b", "c", "d", "e"});
  ASSERT_TRUE(within(90, [&] { return hazards(*peers.at("a").status()).empty(); }));
  stage.world.run_for(30 * kSecond);
  // It cannot enrol at once.
  stage.ledger.holds_up = [](const ledger::Transaction&) { return 1000 * kSecond; };
  peers.at("f").start();
  stage.world.run_for(2 * kSecond);
  stage.ledger.holds_up = nullptr;
  stage.world.run_for(20 * kSecond);
  EXPECT_THAT(hazards(*peers.at("a").status()), testing::Contains(testing::HasSubstr("has lost writes")));
}

class RestoreOfAFleet : public Restore {
 protected:
  RestoreOfAFleet() : Restore(kJobs - 1) {}
};

TEST_F(RestoreOfAFleet, GoesOnFromTheLastReportThatSurvives) {
  const Addresses earlier = keepers("job0");
  Addresses later;
  for (const auto& [address, peer] : peers) {
    if (std::ranges::count(earlier, address) == 0) later.push_back(address);
  }
  stage.world.run_for(10 * kSecond);
  copy(earlier);
  stage.world.run_for(15 * kSecond);
  const WindowId head = oracle.reports("job0").rbegin()->first;
  copy_with_the_ledger(later);
  put_copies_back();
  start({"a", "b", "c", "d", "e"});
  ASSERT_TRUE(within(90, [&] { return healthy() && peers.at("a").status()->job("job0")->published > head + 20; }));

  const std::vector<store::Published> held = peers.at(earlier.front()).boot()->reports.read("job0", 0, SIZE_MAX);
  const auto next = std::ranges::upper_bound(held, head, {}, &store::Published::window);
  ASSERT_TRUE(next != held.begin() && next != held.end());
  EXPECT_EQ(next->previous, head) << "the ledger's head is never wound back";
  ASSERT_LT(std::prev(next)->window, head);
  const std::string survivor = std::prev(next)->report();
  const std::string digest = survivor.substr(survivor.rfind(R"("digest":")") + std::strlen(R"("digest":")"), 16);
  EXPECT_THAT(next->report(), testing::HasSubstr(R"("previous":")" + digest));
  EXPECT_TRUE(follows_on(oracle.reports("job0").at(head).published, *next)) << "if that one turns up after all";
}

}  // namespace
}  // namespace holdup::peer
