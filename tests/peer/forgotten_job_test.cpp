// A job that the ledger has forgotten lives on only in the peers' reports.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "cluster/protocol.hpp"
#include "cluster/records.hpp"
#include "peer/hazards.hpp"
#include "peer/node_fixture.hpp"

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

  // Commits the job's report of that window as its last, in a generation that is closed.
  void publish(const store::Published& report) {
    const auto commit = [&]() -> wire::Task<> {
      ledger::Transaction transaction;
      const cluster::JobRecord closed{.phase = cluster::Phase::closed};
      transaction.writes.push_back({cluster::keys::job(report.job), pack(closed)});
      transaction.writes.push_back({cluster::keys::head(report.job), pack(report.window)});
      transaction.writes.push_back({cluster::keys::report(report.job, report.window), pack(report)});
      co_await caller.ledger.commit(std::move(transaction));
    };
    wire::Scope scope;
    scope.spawn(commit());
    world.run_for(5 * kSecond);
  }

  // Records the job's end, which is so long ago that the peers forget it at once.
  void forget() {
    publish(history("old", kLast).back());
    ASSERT_FALSE(server.contents().contains(cluster::keys::job("old")));
  }

  void join_at(const wire::Address& peer, const std::string& job) {
    const wire::Join request{job, "", 1, window_at(world.now()), 0, world.now()};
    ask(peer, request, 1500 * kMillisecond);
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
  publish(report("nightly", long_ago, 0));
  publish(report("other", now, 0));
  ASSERT_FALSE(peers.at("a").reports.range("nightly"));
  publish(report("nightly", now, long_ago));
  for (const char* address : {"a", "b", "c"}) EXPECT_EQ(held(address, "nightly"), std::pair(long_ago, now));
}

TEST_F(ForgottenJob, DoesNotKeepANewOneWaitingForADeadPeer) {
  forget();
  peers.erase("c");
  join_at("a", "new");
  EXPECT_EQ(continues_from("new"), 0);
}

}  // namespace
}  // namespace holdup::peer
