// A job that the ledger has forgotten lives on only in the peers' reports.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster/protocol.hpp"
#include "cluster/records.hpp"
#include "cluster/source_table.hpp"
#include "peer/hazards.hpp"
#include "peer/node_fixture.hpp"
#include "segment/envelope.hpp"

namespace holdup::peer {
namespace {

class ForgottenJob : public NodeFixture {
 protected:
  static constexpr WindowId kLast = 300;  // more than one reply holds

  static store::Published report(const std::string& job, WindowId window, WindowId previous) {
    const std::string link = previous == 0 ? "" : std::to_string(previous);
    const std::string text = fmt::format(R"({{"previous":"{}","digest":"{}"}})", link, window);
    const cluster::Manifest manifest{{.job = job, .generation = 1}};
    return {job, window, previous, store::Published::compress(text), pack(manifest)};
  }

  static std::vector<store::Published> history(const std::string& job, WindowId last) {
    std::vector<store::Published> reports;
    for (WindowId window = 1; window <= last; ++window) {
      reports.push_back(report(job, window, window - 1));
    }
    return reports;
  }

  void give(std::initializer_list<const char*> addresses, const std::vector<store::Published>& reports) {
    for (const char* address : addresses) peers.at(address).reports.append(reports);
  }

  // Commits each as its job's last, and the job as closed.
  void publish(const std::vector<store::Published>& reports, Nanos then = 5 * kSecond) {
    const auto commit = [&](const store::Published& report) -> wire::Task<> {
      ledger::Transaction transaction;
      const cluster::JobRecord closed{
          .next = report.window + 1, .last = report.window, .decided = report.window, .sealed = report.window};
      const cluster::SourceTable nobody{.generation = 1, .runs = {{.launch = {"", 1}}}};
      transaction.writes.push_back({cluster::keys::job(report.job), pack(closed)});
      transaction.writes.push_back({cluster::keys::sources(report.job), pack(nobody)});
      transaction.writes.push_back({cluster::keys::head(report.job), pack(report.window)});
      transaction.writes.push_back({cluster::keys::report(report.job, report.window), pack(report)});
      co_await caller.ledger.commit(std::move(transaction));
    };
    wire::Scope scope;
    for (const store::Published& report : reports) scope.spawn(commit(report));
    world.run_for(then);
  }

  // Records the job's end, which is so long ago that the peers forget it at once.
  void forget() {
    publish({history("old", kLast).back()});
    ASSERT_FALSE(server.contents().contains(cluster::keys::job("old")));
  }

  void join_at(const wire::Address& peer, const std::string& job) {
    const WindowId now = window_at(world.now());
    const wire::Statement hello{.source = 1,
                                .launch = {"", 1},
                                .began = world.now(),
                                .window = now,
                                .unacknowledged_from = now,
                                .deadline = now + wire::kHelloWindows,
                                .lives = {{.began = world.now(), .until = world.now()}}};
    ask(peer, wire::Hello{job, {segment::enclose(hello.window, pack(hello))}}, 1500 * kMillisecond);
  }

  // What the job's new generation follows on from; nothing if it has not been registered.
  std::optional<WindowId> continues_from(const std::string& job) const {
    const auto found = server.contents().find(cluster::keys::job(job));
    if (found == server.contents().end()) return std::nullopt;
    return unpack<cluster::JobRecord>(*found->second.value).sealed;
  }

  std::pair<WindowId, WindowId> held(const wire::Address& peer, const std::string& job) const {
    const auto range = peers.at(peer).reports.range(job).value_or(store::ReportStore::Range{});
    return {range.first, range.last};
  }
};

TEST_F(ForgottenJob, DeletionsThatTheLedgerDoesNotConfirmAreCounted) {
  const auto failures = [this] {
    std::uint64_t sum = 0;
    for (auto& [address, peer] : peers) {
      const std::vector<Counter> counters = peer.node.status().counters;
      sum += std::ranges::find(counters, "deletions_failed", &Counter::name)->value;
    }
    return sum;
  };
  const std::uint64_t before = failures();
  server.holds_up = [](const ledger::Transaction& transaction) {
    return transaction.writes.empty() || transaction.writes[0].value ? 0 : 60 * kSecond;
  };
  publish({history("old", kLast).back()}, 20 * kSecond);
  EXPECT_GT(failures(), before);
}

TEST_F(ForgottenJob, GoesOnAfterTwoDisksAreLostInTurnAndTheThirdPeerFails) {
  give({"a", "b", "c"}, history("old", kLast));
  forget();
  for (const char* address : {"a", "b"}) {
    start(address);
    world.run_for(6 * kSecond);
    ASSERT_TRUE(peers.at(address).node.status().ready);
    EXPECT_EQ(held(address, "old"), std::pair(WindowId{1}, kLast));
  }
  peers.erase("c");
  join_at("a", "old");
  EXPECT_EQ(continues_from("old"), kLast);
}

TEST_F(ForgottenJob, IsFetchedByAPeerThatWasPausedWhileItEnded) {
  give({"a"}, history("old", 10));
  peers.at("a").loop.pause();
  give({"b", "c"}, history("old", kLast));
  forget();
  peers.at("a").loop.resume();
  world.run_for(3 * kSecond);
  EXPECT_EQ(held("a", "old"), std::pair(WindowId{1}, kLast));
}

TEST_F(ForgottenJob, IsWholeOnThePeersThatStayBeforeTheOnlyOneThatHadItAllIsDrained) {
  const std::vector<store::Published> reports = history("old", kLast);
  give({"a", "b", "c"}, {reports.back()});
  forget();
  for (auto& [address, peer] : peers) peer.loop.disk_delay = 400 * kMillisecond;
  start("d");
  give({"d"}, reports);
  world.run_for(2 * kSecond);
  drain("d");
  ASSERT_TRUE(run_until([&] { return drained("d"); }, 60 * kSecond));
  for (const char* staying : {"a", "b", "c"}) EXPECT_EQ(held(staying, "old"), std::pair(WindowId{1}, kLast));
}

TEST_F(ForgottenJob, ThatOnlyAHungDiskStillListsHoldsUpNeitherARestartNorItsDrain) {
  retention.windows = 100;
  start("d");
  give({"a", "b", "c", "d"}, {report("later", 2 * kLast, 0)});
  publish({report("later", 2 * kLast, 0)});
  for (const char* address : {"a", "b", "c"}) restart_with_its_disk(address);
  peers.at("d").loop.hang_disk_for(3600 * kSecond);
  peers.at("d").passes_probe = false;
  give({"d"}, history("old", kLast));
  world.run_for(15 * kSecond);
  restart_with_its_disk("a");
  EXPECT_TRUE(run_until([&] { return peers.at("a").node.status().ready; }, 30 * kSecond));
  drain("d");
  EXPECT_TRUE(run_until([&] { return drained("d"); }, 30 * kSecond));
}

TEST_F(ForgottenJob, IsFetchedFromADiskThatWorksThoughAHungOneListsItFirst) {
  give({"a", "b", "c"}, history("old", kLast));
  forget();
  peers.at("a").loop.hang_disk_for(3600 * kSecond);
  peers.at("a").passes_probe = false;
  start("d");
  world.run_for(5 * kSecond);
  drain("a");
  ASSERT_TRUE(run_until([&] { return drained("a"); }, 60 * kSecond));
  EXPECT_EQ(held("d", "old"), std::pair(WindowId{1}, kLast));
}

TEST_F(ForgottenJob, IsFetchedAmongMoreThanOneReplyLists) {
  for (int job = 0; job < 1100; ++job) give({"b", "c"}, history(std::to_string(job), 1));
  forget();
  start("a");
  world.run_for(20 * kSecond);
  EXPECT_EQ(peers.at("a").reports.jobs().size(), 1100 + 1);
}

TEST_F(ForgottenJob, WaitsWhileThePeerThatItAsksLacksItsReportsAndIsCutOff) {
  give({"a", "b", "c"}, history("old", kLast));
  forget();
  const auto connect_a = [&](bool possible) {
    for (const char* other : {"b", "c"}) possible ? fabric.mend("a", other) : fabric.cut("a", other);
  };
  start("a");
  peers.at("a").loop.disk_delay = 300 * kMillisecond;  // it learns the time before it has saved anything
  world.run_for(100 * kMillisecond);
  connect_a(false);
  join_at("a", "old");
  EXPECT_EQ(continues_from("old"), std::nullopt);
  peers.at("a").loop.disk_delay = kMillisecond;
  connect_a(true);
  world.run_for(kSecond);
  join_at("a", "old");
  EXPECT_EQ(continues_from("old"), kLast);
}

TEST_F(ForgottenJob, IsNotTakenFromAPeerOfAnotherLedger) {
  give({"a", "b", "c"}, history("old", kLast));
  start("d");
  forget();
  other_server.number = server.number + 1;
  start("d", &other_server);
  world.run_for(kSecond);
  give({"d"}, history("theirs", 10));
  start("a");
  world.run_for(30 * kSecond);
  EXPECT_EQ(held("a", "old"), std::pair(WindowId{1}, kLast));
  EXPECT_FALSE(peers.at("a").reports.range("theirs"));
  EXPECT_THAT(hazards(peers.at("a").node.status()),
              testing::ElementsAre("peer d is left out: its directory belongs to another cluster"));
}

TEST_F(ForgottenJob, OneThatIsRememberedRunsAgainWithTheReportThatItFollowsOnFrom) {
  retention.windows = 100;
  for (const char* address : {"a", "b", "c"}) start(address);
  const WindowId now = window_at(world.now()), long_ago = now - 1000;
  publish({report("nightly", long_ago, 0)});
  publish({report("other", now, 0)});
  ASSERT_FALSE(peers.at("a").reports.range("nightly"));
  publish({report("nightly", now, long_ago)});
  for (const char* address : {"a", "b", "c"}) EXPECT_EQ(held(address, "nightly"), std::pair(long_ago, now));
}

TEST_F(ForgottenJob, WaitsForTheOnlyPeerThatHasItsReportsBesideAnEmptiedOne) {
  give({"a", "b"}, history("old", kLast));
  peers.at("c").loop.pause();
  forget();
  peers.at("b").loop.pause();
  start("a");
  peers.at("c").loop.resume();
  world.run_for(3 * kSecond);
  join_at("c", "old");
  EXPECT_EQ(continues_from("old"), std::nullopt);
  peers.at("b").loop.resume();
  world.run_for(3 * kSecond);
  join_at("c", "old");
  EXPECT_EQ(continues_from("old"), kLast);
}

TEST_F(ForgottenJob, WaitsForPeersThatWereGivenUpAndHaveReturned) {
  for (const char* address : {"b", "c"}) {
    const auto give_up = [&]() -> wire::Task<> { co_await peers.at("a").node.administer(Order::give_up, address); };
    wire::Scope scope;
    scope.spawn(give_up());
    world.run_for(kSecond);
    start(address);
    world.run_for(10 * kSecond);
  }
  give({"a", "b", "c"}, history("old", kLast));
  forget();
  for (const char* address : {"b", "c"}) peers.at(address).loop.pause();
  start("a");
  world.run_for(10 * kSecond);
  EXPECT_FALSE(peers.at("a").node.status().current);
}

// Many jobs that run, whose reports the ledger drops within seconds.
class ManyJobs : public ForgottenJob {
 protected:
  void run_for(int seconds) {
    for (; seconds > 0; --seconds) {
      const WindowId window = window_at(world.now());
      std::vector<store::Published> reports(50);
      for (std::size_t job = 0; job < reports.size(); ++job) reports[job] = report(std::to_string(job), window, last_);
      last_ = window;
      peers.at("c").loop.hang_disk_for(disk_stall);
      publish(reports, kSecond);
    }
  }

  void expect_to_catch_up(const std::function<void(bool slow)>& hinder) {
    run_for(5);
    start("c");
    hinder(true);
    run_for(30);
    for (int second = 0; second < 10; ++second) {
      run_for(1);
      ASSERT_TRUE(peers.at("c").node.status().current) << second;
    }
    hinder(false);
    world.run_for(10 * kSecond);
    EXPECT_EQ(held("c", "7"), held("a", "7"));
  }

  Nanos disk_stall = 0;  // of c, every second

 private:
  WindowId last_ = 0;
};

TEST_F(ManyJobs, APeerOnALongLinkCatchesUp) {
  expect_to_catch_up([&](bool slow) { fabric.extra_delay["c"] = slow ? 40 * kMillisecond : 0; });
}

TEST_F(ManyJobs, APeerWithASlowDiskCatchesUp) {
  expect_to_catch_up([&](bool slow) { disk_stall = slow ? 1200 * kMillisecond : 0; });
}

TEST_F(ForgottenJob, DoesNotKeepANewOneWaitingForADeadPeer) {
  forget();
  peers.erase("c");
  join_at("a", "new");
  EXPECT_EQ(continues_from("new"), 0);
}

}  // namespace
}  // namespace holdup::peer
