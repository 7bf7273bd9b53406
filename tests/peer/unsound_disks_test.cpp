// Disks that fail, hang or cannot be read while their peers run on, beside shedding, drains and repair.
#include "peer/stores_fixture.hpp"
#include "store/samples.hpp"

namespace holdup::peer {
namespace {

class UnsoundDisks : public StoresFixture {
 protected:
  void fail_disk_of(const wire::Address& peer) {
    peers.at(peer).disk.failing_syncs = INT_MAX;
    peers.at(peer).disk.unreadable = true;
  }

  void run_until_only_a_failed_disk_has_old_reports() {
    run_on({{"a", 200}, {"b", 200}, {"c", 200}, {"d", 200}});
    fail_disk_of("d");
    EXPECT_THROW(peers.at("d").reports.read("job", 0, 1), Error);
    world.run_for(40 * kSecond);
    ASSERT_GT(peers.at("a").reports.range("job")->first, peers.at("d").reports.range("job")->last);
  }

  // Of an old segment, which the tests put on the disks that they choose.
  std::ptrdiff_t copies_among(const std::set<wire::Address>& some) {
    return std::ranges::count_if(some, [&](auto& peer) { return store::test::holds(peers.at(peer).segments, item); });
  }

  const store::SegmentStore::Item item = store::test::item(10, 0);
};

TEST_F(UnsoundDisks, NothingIsShedOnTheWordOfOneThatHasFailed) {
  run_on({{"a", 200}, {"b", 200}, {"c", 30}});
  const WindowId last = published();
  fail_disk_of("b");
  ASSERT_TRUE(run_until([&] { return shed_by("c") > last; }, 60 * kSecond));
  EXPECT_EQ(fewest_copies("job", 0, last, {"a"}), 1);
}

TEST_F(UnsoundDisks, NorOfOneThatHangs) {
  run_on({{"a", 200}, {"b", 200}, {"c", 30}});
  const WindowId last = published();
  peers.at("b").loop.hang_disk_for(60 * kSecond);
  ASSERT_TRUE(run_until([&] { return shed_by("c") > last; }, 50 * kSecond));
  EXPECT_EQ(fewest_copies("job", 0, last, {"a"}), 1);
}

TEST_F(UnsoundDisks, APeerIsNotDrainedOntoOneThatHasFailed) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}, {"d", 200}, {"e", 200}});
  for (const char* peer : {"b", "d"}) peers.at(peer).segments.append({&item, 1});
  peers.at("b").disk.failing_syncs = INT_MAX;
  world.run_for(kSecond);
  peers.at("b").disk.failing_syncs = 0;
  drain("d");
  ASSERT_TRUE(run_until([&] { return drained("d"); }, 60 * kSecond));
  EXPECT_EQ(copies_among({"a", "c", "e"}), 2);
}

TEST_F(UnsoundDisks, ADrainEndsBesideOneThatIsFull) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}, {"d", 200}});
  const WindowId last = published();
  peers.at("b").disk.capacity_bytes = 0;
  world.run_for(5 * kSecond);
  restart_with_its_disk("c");
  world.run_for(10 * kSecond);
  drain("d");
  ASSERT_TRUE(run_until([&] { return drained("d"); }, 40 * kSecond));
  EXPECT_EQ(fewest_copies("job", 0, last, {"a", "b", "c"}), 2);
}

TEST_F(UnsoundDisks, OneThatHangsOrIsFullGetsNoSeat) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}, {"d", 200}, {"e", 200}});
  peers.at("b").disk.capacity_bytes = 0;
  peers.at("c").loop.hang_disk_for(60 * kSecond);
  world.run_for(10 * kSecond);
  const auto latest = std::prev(server.contents().lower_bound("span0"));
  for (const wire::Seat& seat : unpack<wire::Span>(*latest->second.value).seats)
    EXPECT_TRUE(seat.peer != "b" && seat.peer != "c") << seat.peer;
}

TEST_F(UnsoundDisks, ADrainIsDoneAgainWhenOneThatItCountedOnFails) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}, {"d", 200}, {"e", 200}});
  for (const char* peer : {"a", "b", "d"}) peers.at(peer).segments.append({&item, 1});
  drain("d");
  ASSERT_TRUE(run_until([&] { return drained("d"); }, 60 * kSecond));
  fail_disk_of("b");
  ASSERT_TRUE(run_until([&] { return !drained("d"); }, 2 * kSecond));
  ASSERT_TRUE(run_until([&] { return copies_among({"a", "c", "e"}) == 2; }, 10 * kSecond));
}

TEST_F(UnsoundDisks, AReplacementThatRestartsIsNotReadyUntilItIsFilled) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}});
  world.run_for(60 * kSecond);
  ending = true;
  world.run_for(20 * kSecond);
  start("b");
  peers.at("b").loop.disk_delay = 100 * kMillisecond;
  ASSERT_TRUE(run_until([&] { return peers.at("b").reports.range("job").has_value(); }, 10 * kSecond));
  restart_with_its_disk("b");
  peers.at("b").loop.disk_delay = 100 * kMillisecond;
  ASSERT_TRUE(run_until([&] { return peers.at("b").node.status().ready; }, 120 * kSecond));
  EXPECT_EQ(fewest_copies("job", 0, published(), {"a", "b", "c"}), 2);

  restart_with_its_disk("b");
  const auto waits_for_copies = [&] { return peers.at("b").node.status().why_not_ready.starts_with("it began with"); };
  peers.at("b").node.note_pins({0});
  EXPECT_FALSE(run_until(waits_for_copies, 10 * kSecond));
}

TEST_F(UnsoundDisks, PeersAreNotDrainedOfWhatOnlyTheyHaveAndCannotRead) {
  run_on({{"a", 400}, {"b", 400}, {"c", 400}, {"d", 400}, {"e", 400}});
  for (const char* peer : {"d", "e"}) {
    peers.at(peer).segments.append({&item, 1});
    peers.at(peer).segments.await_from(item.stream, item.header.slice + 1);
    peers.at(peer).disk.unreadable = true;
    drain(peer);
  }
  EXPECT_FALSE(run_until([&] { return drained("d") || drained("e"); }, 90 * kSecond));
  for (const char* peer : {"d", "e"}) peers.at(peer).disk.unreadable = false;
  ASSERT_TRUE(run_until([&] { return drained("d") && drained("e"); }, 120 * kSecond));
  EXPECT_EQ(copies_among({"a", "b", "c"}), 2);
}

TEST_F(UnsoundDisks, NorOfLogsThatTheyHaveNotReadSinceTheyStarted) {
  run_on({{"a", 400}, {"b", 400}, {"c", 400}, {"d", 400}});
  sim::Disk other(world.random);
  store::SegmentStore(other, kGiB).append({&item, 1});
  kept_files = other.image();
  unreadable_files = other.list();
  start("d");
  world.run_for(3 * kSecond);
  drain("d");
  EXPECT_FALSE(run_until([&] { return drained("d"); }, 60 * kSecond));
  peers.at("d").disk.unreadable_files.clear();
  ASSERT_TRUE(run_until([&] { return drained("d"); }, 120 * kSecond));
  EXPECT_EQ(copies_among({"a", "b", "c"}), 2);
}

TEST_F(UnsoundDisks, APeerThatCannotReadIsDrainedIfOthersHaveAllOfIt) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}, {"d", 200}});
  peers.at("d").disk.unreadable_files = peers.at("d").disk.list();
  std::erase_if(peers.at("d").disk.unreadable_files, [](auto& file) { return !file.starts_with("segments-"); });
  drain("d");
  ASSERT_TRUE(run_until([&] { return drained("d"); }, 60 * kSecond));
  ASSERT_GT(peers.at("d").segments.usage().damaged, 0);
  EXPECT_EQ(fewest_copies("job", 0, published(), {"a", "b", "c"}), 2);
}

TEST_F(UnsoundDisks, OneThatHasFailedIsDrainedIfOthersHaveItsReports) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}, {"d", 200}});
  fail_disk_of("d");
  EXPECT_THROW(peers.at("d").reports.read("job", 0, 1), Error);
  world.run_for(3 * kSecond);
  drain("d");
  EXPECT_TRUE(run_until([&] { return drained("d"); }, 30 * kSecond));
}

TEST_F(UnsoundDisks, OneThatHasFailedIsDrainedOnceItsReportsHaveAgedOut) {
  retention = {.bytes = 64 * kKiB, .windows = 15};
  ASSERT_NO_FATAL_FAILURE(run_until_only_a_failed_disk_has_old_reports());
  drain("d");
  EXPECT_TRUE(run_until([&] { return drained("d"); }, 30 * kSecond));
}

TEST_F(UnsoundDisks, OneThatHasFailedIsDrainedOnceFullBudgetsHaveLetItsReportsGo) {
  retention.bytes = 16 * kKiB;
  ASSERT_NO_FATAL_FAILURE(run_until_only_a_failed_disk_has_old_reports());
  drain("d");
  EXPECT_TRUE(run_until([&] { return drained("d"); }, 30 * kSecond));
}

TEST_F(UnsoundDisks, OneThatHasFailedIsDrainedThoughThoseFullPeersHaveRestartedInAnIdleCluster) {
  retention.bytes = 16 * kKiB;
  ASSERT_NO_FATAL_FAILURE(run_until_only_a_failed_disk_has_old_reports());
  ending = true;
  world.run_for(20 * kSecond);
  for (const char* peer : {"a", "b", "c"}) restart_with_its_disk(peer);
  drain("d");
  EXPECT_TRUE(run_until([&] { return drained("d"); }, 90 * kSecond));
}

TEST_F(UnsoundDisks, OneThatHasFailedIsDrainedOntoAPeerThatJoinedAnIdleCluster) {
  retention.bytes = 16 * kKiB;
  run_on({{"a", 200}, {"b", 200}, {"c", 200}});
  fail_disk_of("c");
  EXPECT_THROW(peers.at("c").reports.read("job", 0, 1), Error);
  world.run_for(40 * kSecond);
  ending = true;
  world.run_for(30 * kSecond);
  ASSERT_GT(peers.at("a").reports.range("job")->first, peers.at("c").reports.range("job")->last);
  start("d");
  world.run_for(10 * kSecond);
  drain("c");
  EXPECT_TRUE(run_until([&] { return drained("c"); }, 60 * kSecond));
}

TEST_F(UnsoundDisks, OneThatHangsIsDrainedThoughItsOwnPinsNeverReport) {
  retention.bytes = 16 * kKiB;
  run_on({{"a", 200}, {"b", 200}, {"c", 200}, {"d", 200}});
  peers.at("d").node.note_pins({0});
  peers.at("d").loop.hang_disk_for(3600 * kSecond);
  world.run_for(40 * kSecond);
  restart_with_its_disk("a");
  drain("d");
  EXPECT_TRUE(run_until([&] { return drained("d"); }, 60 * kSecond));
  EXPECT_EQ(fewest_copies("job", 0, published(), {"a", "b", "c"}), 2);
}

TEST_F(UnsoundDisks, ADrainWaitsForThePinsOnTheWordOfThePeersThatStay) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}, {"d", 200}});
  for (const char* peer : {"a", "b", "c"}) peers.at(peer).node.note_pins({0});
  drain("d");
  EXPECT_FALSE(run_until([&] { return drained("d"); }, 30 * kSecond));
  EXPECT_EQ(peers.at("b").node.status().peers.back().drain_awaits, "its pinned incidents are being copied");
  for (const char* peer : {"a", "b", "c"}) peers.at(peer).node.note_pins({peers.at(peer).node.status().lineup});
  EXPECT_TRUE(run_until([&] { return drained("d"); }, 2 * kSecond));
}

TEST_F(UnsoundDisks, OneThatHasFailedIsNotDrainedOfReportsThatOthersWouldKeep) {
  start("d");
  retention.bytes = 16 * kKiB;
  run_on({{"a", 200}, {"b", 200}, {"c", 200}});
  world.run_for(40 * kSecond);
  ASSERT_GT(peers.at("a").reports.range("job")->first, peers.at("d").reports.range("job")->first);
  fail_disk_of("d");
  EXPECT_THROW(peers.at("d").reports.read("job", 0, 1), Error);
  retention = {};
  restart_with_its_disk("a");
  drain("d");
  EXPECT_FALSE(run_until([&] { return drained("d"); }, 90 * kSecond));
  EXPECT_TRUE(peers.at("d").node.status().peers.back().draining);
}

TEST_F(UnsoundDisks, OneThatFailsInAnIdleClusterIsNotHealthyUntilItWorks) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}, {"d", 200}});
  ending = true;
  world.run_for(30 * kSecond);
  for (const char* peer : {"b", "d"}) peers.at(peer).segments.append({&item, 1});
  fail_disk_of("d");
  EXPECT_THROW(peers.at("d").reports.read("job", 0, 1), Error);
  world.run_for(3 * kSecond);
  EXPECT_FALSE(run_until([&] { return healthy(); }, 90 * kSecond));
  EXPECT_FALSE(peers.at("d").reports.damage().at(0).abandoned);
  EXPECT_EQ(copies_among({"a", "b", "c"}), 2);
  peers.at("d").disk.failing_syncs = 0;
  peers.at("d").disk.unreadable = false;
  EXPECT_TRUE(run_until([&] { return healthy(); }, 60 * kSecond));
}

TEST_F(UnsoundDisks, OneThatOnlyTheProbeFindsFailedHoldsNoCopies) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}, {"d", 200}});
  ending = true;
  world.run_for(30 * kSecond);
  for (const char* peer : {"b", "d"}) peers.at(peer).segments.append({&item, 1});
  peers.at("d").passes_probe = false;
  world.run_for(kSecond);
  EXPECT_FALSE(run_until([&] { return healthy(); }, 30 * kSecond));
  EXPECT_TRUE(peers.at("a").node.status().peers.back().disk_failed);
  EXPECT_EQ(copies_among({"a", "b", "c"}), 2);
  peers.at("d").passes_probe = true;
  EXPECT_TRUE(run_until([&] { return healthy(); }, 30 * kSecond));
}

TEST_F(UnsoundDisks, ADrainEndsThoughAllSyncsAreSlow) {
  run_on({{"a", 400}, {"b", 400}, {"c", 400}, {"d", 400}});
  world.run_for(60 * kSecond);
  for (auto& [address, peer] : peers) peer.loop.disk_delay = 100 * kMillisecond;
  drain("d");
  EXPECT_TRUE(run_until([&] { return drained("d"); }, 60 * kSecond));
}

TEST_F(UnsoundDisks, ReportsThatWereSetAsideAreTakenBackIfNoOtherPeerHasThem) {
  retention.bytes = 16 * kKiB;
  start("c");
  retention = {};
  run_on({{"a", 200}, {"b", 200}});
  const WindowId first = peers.at("a").reports.range("job")->first;
  world.run_for(30 * kSecond);
  ASSERT_GT(peers.at("c").reports.range("job")->first, first);
  for (const char* peer : {"a", "b"}) {
    unreadable_files = peers.at(peer).disk.list();
    std::erase_if(unreadable_files, [](const std::string& file) { return !file.starts_with("reports-"); });
    unreadable_files.push_back("unreadable" + unreadable_files.at(0).substr(std::strlen("reports")));
    restart_with_its_disk(peer);
  }
  world.run_for(20 * kSecond);
  ASSERT_GT(peers.at("a").reports.range("job").value().first, first);
  peers.at("a").disk.unreadable_files.clear();
  world.run_for(20 * kSecond);
  for (const char* peer : {"a", "b"}) EXPECT_EQ(peers.at(peer).reports.runs("job").back().first, first) << peer;
}

}  // namespace
}  // namespace holdup::peer
