// The rules of retention, one at a time, on whole peers.
#include "peer/retrieval.hpp"
#include "peer/stores_fixture.hpp"
#include "store/samples.hpp"

namespace holdup::peer {
namespace {

using Upkeep = StoresFixture;

TEST_F(Upkeep, EqualPeersRaiseTheFloorAndCopyOrMoveNothing) {
  run_on({{"a", 50}, {"b", 50}, {"c", 50}});
  EXPECT_EQ(tenths_degraded_over(100 * kSecond), 0);
  EXPECT_GT(published() - floor(), 50 * 2 / 3);
  EXPECT_LT(published() - floor(), 50);
  EXPECT_EQ(fewest_copies("job", floor(), published(), {"a", "b", "c"}), 2);
  EXPECT_EQ(total("segments_copied") + total("bytes_moved") + total("segments_deferred"), 0);
}

TEST_F(Upkeep, OneWrongBudgetCostsNoHistory) {
  run_on({{"a", 200}, {"b", 200}, {"c", 20}});
  EXPECT_EQ(tenths_degraded_over(60 * kSecond), 0);
  EXPECT_EQ(floor(), 0);
  EXPECT_LE(peers.at("c").segments.usage().bytes, 20 * kWindowBytes);
  EXPECT_EQ(fewest_copies("job", 0, published(), {"a", "b", "c"}), 2);
}

TEST_F(Upkeep, TwoSmallPeersAmongLargeOnesCostNoHistory) {
  run_on({{"a", 200}, {"b", 200}, {"c", 20}, {"d", 20}});
  world.run_for(60 * kSecond);
  EXPECT_EQ(floor(), 0);
  EXPECT_EQ(fewest_copies("job", 0, published(), {"a", "b", "c", "d"}), 2);
}

TEST_F(Upkeep, APeerThatIsFullAloneDoesNotRaiseTheFloor) {
  run_on({{"a", 60}, {"b", 60}, {"c", 60}});
  for (SliceId slice = 1; slice < 350; ++slice) {  // of a job that has been forgotten
    const std::array items{store::test::item(slice, 0)};
    for (const char* peer : {"a", slice % 2 == 0 ? "b" : "c"})
      peers.at(peer).segments.append(items, store::SegmentStore::Origin::copy);
    if (peers.at("a").segments.usage().live_bytes > 60 * kWindowBytes * 82 / 100) break;
  }
  world.run_for(kSecond);
  EXPECT_TRUE(retention_record().floors.empty());
}

TEST_F(Upkeep, TwoFullDisksRaiseTheFloorAndLeaveNoSingleCopyAboveIt) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}});
  for (const char* squeezed : {"b", "c"})
    peers.at(squeezed).disk.capacity_bytes = segment_bytes / 4 + 50 * kWindowBytes;
  world.run_for(70 * kSecond);
  EXPECT_GT(floor(), 0);
  EXPECT_EQ(fewest_copies("job", floor(), published(), {"a", "b", "c"}), 2);
  for (const char* squeezed : {"b", "c"}) peers.at(squeezed).disk.capacity_bytes = sim::Disk::kRoomy;
  world.run_for(kSecond);
  const WindowId last_floor = floor();
  EXPECT_EQ(tenths_degraded_over(30 * kSecond), 0);
  EXPECT_EQ(floor(), last_floor);
}

TEST_F(Upkeep, APeerWhoseDiskHasRoomAgainTakesCopiesOfWhatItShed) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}});
  peers.at("c").disk.capacity_bytes = segment_bytes / 4 + 20 * kWindowBytes;
  world.run_for(30 * kSecond);
  ASSERT_GT(shed_by("c"), 0);
  peers.at("c").disk.capacity_bytes = sim::Disk::kRoomy;
  world.run_for(2 * kSecond);
  peers.at("b").disk.capacity_bytes = segment_bytes / 4 + 20 * kWindowBytes;
  world.run_for(20 * kSecond);
  EXPECT_EQ(floor(), 0);
  EXPECT_EQ(fewest_copies("job", 0, shed_by("b") - 1, {"a", "c"}), 2);
}

TEST_F(Upkeep, SoDoesOneThatIsStillOverHalfFull) {
  run_on({{"a", 200}, {"b", 200}, {"c", 100}});
  peers.at("c").disk.capacity_bytes = 100 * kWindowBytes / 4 + 65 * kWindowBytes;
  ASSERT_TRUE(run_until([&] { return shed_by("c") > 0; }, 90 * kSecond));
  peers.at("c").disk.capacity_bytes = sim::Disk::kRoomy;
  world.run_for(5 * kSecond);
  const store::SegmentStore::Usage usage = peers.at("c").segments.usage();
  ASSERT_GT(usage.bytes, usage.budget_bytes / 2);
  peers.at("b").disk.capacity_bytes = 200 * kWindowBytes / 4 + 65 * kWindowBytes;
  ASSERT_TRUE(run_until([&] { return shed_by("b") > 0 || floor() > 0; }, 20 * kSecond));
  EXPECT_EQ(floor(), 0);
  EXPECT_EQ(fewest_copies("job", 0, shed_by("b") - 1, {"a", "c"}), 2);
}

// As when the fourth peer, which had those copies, is removed.
TEST_F(Upkeep, TheFloorRisesToWhatAllPeersButOneHaveShed) {
  cluster::Retention record;
  for (const auto& [peer, floor] : {std::pair("b", 5), std::pair("c", 8)}) {
    const std::string& enrolled = *server.contents().at(cluster::keys::peer(peer)).value;
    record.shed[peer] = {unpack<cluster::PeerRecord>(enrolled).boot, {{store::test::kStream, floor}}};
  }
  // Their stores are empty, so either might otherwise take its windows back first.
  for (const char* peer : {"b", "c"}) peers.at(peer).loop.pause();
  const ledger::Transaction transaction{{}, {{cluster::keys::kRetention, pack(record)}}};
  const auto commit = [&]() -> wire::Task<> { co_await caller.ledger.commit(transaction); };
  wire::Scope scope;
  scope.spawn(commit());
  world.run_for(kSecond);
  EXPECT_EQ(retention_record().floor_of(store::test::kStream), 5);
}

TEST_F(Upkeep, ADrainOntoSmallPeersEnds) {
  run_on({{"a", 200}, {"b", 200}, {"c", 20}, {"d", 20}});
  world.run_for(40 * kSecond);
  ending = true;
  world.run_for(10 * kSecond);
  const WindowId shed = std::min(shed_by("c"), shed_by("d"));
  drain("b");
  ASSERT_TRUE(run_until([&] { return drained("b"); }, 60 * kSecond));
  EXPECT_GE(floor(), shed);
  EXPECT_EQ(fewest_copies("job", floor(), published(), {"a", "c", "d"}), 2);
}

TEST_F(Upkeep, AJobThatDeliversLateIsShedToo) {
  constexpr SliceId kSlices = 8 * kSlicesPerWindow;
  const SliceId first = slice_at(world.now() + 10 * kSecond);
  run_on({{"a", 200}, {"b", 200}, {"c", 24}});
  world.run_for(40 * kSecond);
  client::Courier late{caller.loop, caller.network, {"late", "", 1, {"a", "b", "c"}}};
  segment::Cutter cutter(
      {0, 1}, {}, first, [](segment::OpId) { return std::string_view(); },
      [&](Blob cut) { late.submit({std::move(cut)}); });
  late.open({0, 1}, slice_start(first));
  for (SliceId slice = first; slice < first + kSlices; ++slice) {
    const bool last = slice == first + kSlices - 1;
    cutter.add(slice_start(slice), last ? segment::Kind::end : segment::Kind::wait, 0, 0, 0);
    if (!last) cutter.advance(slice_start(slice + 1));
    last ? late.close(slice_start(slice)) : late.cut_through(slice + 1);
    world.run_for(kSliceLength / 2);
  }
  world.run_for(30 * kSecond);
  ASSERT_TRUE(healthy());
  ASSERT_GE(peers.at("a").reports.read("late", 0, SIZE_MAX).size(), 8);
  EXPECT_EQ(fewest_copies("late", 0, window_at(world.now()), {"a", "b"}), 2);
}

TEST_F(Upkeep, NothingIsShedToADrainedPeer) {
  run_on({{"a", 200}, {"b", 200}, {"c", 40}, {"d", 200}});
  drain("d");
  ASSERT_TRUE(run_until([&] { return drained("d"); }, 30 * kSecond));
  world.run_for(60 * kSecond);
  ASSERT_GT(shed_by("c"), 0);
  EXPECT_EQ(fewest_copies("job", 0, shed_by("c") - 1, {"a", "b"}), 2);
}

TEST_F(Upkeep, APeerIsNotDrainedOntoOneThatHasBegunToDrain) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}, {"d", 200}, {"e", 200}});
  drain("d");
  ASSERT_TRUE(run_until([&] { return drained("d"); }, 30 * kSecond));
  const auto order = [&]() -> wire::Task<> { co_await peers.at("d").node.administer(Order::drain, "e"); };
  wire::Scope scope;
  scope.spawn(order());
  ASSERT_TRUE(run_until([&] { return peers.at("d").node.status().peers.back().draining; }, kSecond));
  EXPECT_FALSE(drained("d"));
  EXPECT_THROW(peers.at("d").node.check(Order::remove, "d"), Error);
}

// The peer that repairs hears both throughout, and so has no cause to.
TEST_F(Upkeep, WhatAPeerShedWhileCutOffFromAnotherIsCopiedBeforeHealthy) {
  run_on({{"a", 200}, {"b", 200}, {"c", 20}});
  world.run_for(20 * kSecond);
  peers.at("b").loop.disk_delay = 30 * kMillisecond;  // or it catches up before anyone can say so
  for (int cuts = 0; cuts < 4; ++cuts) {
    const WindowId first = shed_by("c");
    fabric.cut("b", "c");
    fabric.cut("c", "b");
    world.run_for(6 * kSecond + cuts * 30 * kMillisecond);
    ASSERT_FALSE(healthy());
    const WindowId last = shed_by("c") - 1;
    ASSERT_GT(last, first);
    fabric.mend("b", "c");
    fabric.mend("c", "b");
    ASSERT_TRUE(run_until([&] { return healthy(); }, 10 * kSecond));
    EXPECT_EQ(fewest_copies("job", first, last, {"a", "b"}), 2) << cuts;
    world.run_for(3 * kSecond);
  }
}

TEST_F(Upkeep, ASmallPeerKeepsReportsComingBesideAHungDisk) {
  run_on({{"a", 200}, {"b", 200}, {"c", 30}});
  world.run_for(30 * kSecond);
  peers.at("b").loop.hang_disk_for(40 * kSecond);
  EXPECT_LT(worst_lag_over(40 * kSecond), 4 * kSecond);
  ASSERT_TRUE(run_until([&] { return healthy(); }, 30 * kSecond));
  EXPECT_EQ(fewest_copies("job", 0, published(), {"a", "b", "c"}), 2);
}

TEST_F(Upkeep, RepairFillsAnEmptyDiskAndNotThoseThatAreNearlyFull) {
  run_on({{"a", 40}, {"b", 40}, {"c", 40}, {"d", 40}});
  world.run_for(30 * kSecond);
  ending = true;
  world.run_for(10 * kSecond);
  const auto written_by_the_rest = [&] {
    std::uint64_t bytes = 0;
    for (const char* peer : {"a", "b", "c"}) bytes += peers.at(peer).segments.usage().written_bytes;
    return bytes;
  };
  const std::uint64_t before = written_by_the_rest();
  start("d");
  world.run_for(kSecond);
  ASSERT_TRUE(run_until([&] { return healthy(); }, 60 * kSecond));
  EXPECT_EQ(fewest_copies("job", floor(), published(), {"a", "b", "c", "d"}), 2);
  EXPECT_EQ(written_by_the_rest(), before);
}

// Earlier releases evicted alone, and so left windows with one copy or none among those with two.
TEST_F(Upkeep, RepairGoesOnPastHolesThatNoFloorExplains) {
  for (const SliceId slice : {10, 50, 90}) peers.at("b").segments.append(std::array{store::test::item(slice, 0)});
  run_on({{"a", 200}});
  restart_with_its_disk("b");
  world.run_for(kSecond);
  ASSERT_TRUE(run_until([&] { return healthy(); }, 60 * kSecond));
  for (const SliceId slice : {10, 50, 90}) {
    const auto holds = [&](auto& peer) {
      return store::test::holds(peer.second.segments, store::test::item(slice, 0));
    };
    EXPECT_EQ(std::ranges::count_if(peers, holds), 2) << slice;
  }
}

TEST_F(Upkeep, ALastCopyThatCanBeReadAgainIsCopied) {
  const store::SegmentStore::Item item = store::test::item(10, 0);
  peers.at("b").segments.append({&item, 1});
  run_on({{"a", 200}});
  peers.at("b").disk.unreadable = true;
  ASSERT_FALSE(store::test::holds(peers.at("b").segments, item));
  world.run_for(kSecond);
  ASSERT_TRUE(run_until([&] { return healthy(); }, 30 * kSecond));
  peers.at("b").disk.unreadable = false;
  world.run_for(15 * kSecond);
  EXPECT_EQ(std::ranges::count_if(peers, [&](auto& peer) { return store::test::holds(peer.second.segments, item); }),
            2);
}

TEST_F(Upkeep, StoresThatAnEarlierReleaseFilledOpenWhole) {
  segment_bytes = 60 * kWindowBytes;
  for (const char* address : {"a", "b", "c"}) {
    start(address);
    for (SliceId slice = 10; peers.at(address).segments.usage().bytes < segment_bytes * 15 / 16; ++slice)
      peers.at(address).segments.append(std::array{store::test::item(slice, 0)});
    restart_with_its_disk(address);
  }
  world.run_for(20 * kSecond);
  EXPECT_TRUE(retention_record().floors.empty());
  start_job();
  EXPECT_LT(worst_lag_over(20 * kSecond), 2 * kSecond);
  EXPECT_LE(peers.at("a").segments.usage().live_bytes, segment_bytes * 5 / 6);
}

TEST_F(Upkeep, AFloodGivesUpItsOwnHistory) {
  run_on({{"a", 1000}, {"b", 1000}, {"c", 1000}});
  const WindowId first = published();
  for (int tenth = 0; tenth < 600; ++tenth, world.run_for(kSecond / 10)) {
    const std::array items{store::test::item(slice_at(world.now()), 0, 30'000)};
    for (auto& [address, peer] : peers) ASSERT_EQ(peer.segments.append(items), store::SegmentStore::Appended::synced);
  }
  EXPECT_GT(retention_record().floor_of(store::test::kStream), first + 30);
  EXPECT_EQ(floor(), 0);
  EXPECT_EQ(fewest_copies("job", 0, published(), {"a", "b", "c"}), 2);
  EXPECT_LT(total("bytes_moved"), peers.at("a").segments.usage().written_bytes / 8);
}

TEST_F(Upkeep, OldReportsAreRetiredInTheLedgerBeforeTheyAreDeleted) {
  run_on({{"a", 200}, {"b", 200}, {"c", 200}});
  world.run_for(30 * kSecond);
  const WindowId first = peers.at("c").reports.range("job")->first;
  retention.bytes = 16 * kKiB;
  restart_with_its_disk("c");
  ASSERT_TRUE(run_until([&] { return peers.at("c").reports.range("job")->first > first; }, 5 * kSecond));
  const auto retired = unpack<store::ReportStore::Surplus>(*server.contents().at("retired/reports/c").value);
  EXPECT_EQ(retired.at("job"), peers.at("c").reports.range("job")->first);
}

TEST_F(Upkeep, ReportsOutlastALongReadErrorOnAllPeers) {
  retention.bytes = kMiB;
  run_on({{"a", 200}, {"b", 200}, {"c", 200}});
  world.run_for(30 * kSecond);
  const WindowId first = peers.at("a").reports.range("job")->first;
  for (auto& [address, peer] : peers) {
    peer.disk.unreadable = true;
    EXPECT_THROW(peer.reports.read("job", 0, 1), Error);
  }
  world.run_for(50 * kSecond);
  EXPECT_FALSE(healthy());
  world.run_for(20 * kSecond);
  EXPECT_GT(peers.at("a").reports.range("job")->first, first) << "it goes on without them";
  for (auto& [address, peer] : peers) peer.disk.unreadable = false;
  world.run_for(15 * kSecond);
  for (auto& [address, peer] : peers) EXPECT_EQ(peer.reports.read("job", 0, SIZE_MAX).at(0).window, first);
}

class SlowExport : public StoresFixture {
 protected:
  void begin(const std::map<wire::Address, int>& windows_kept, WindowId windows) {
    run_on(windows_kept);
    world.run_for(60 * kSecond);
    lease = {1, "job", published() - windows + 1, published(), 30 * kSecond};
  }
  void go_on_for(int seconds) {
    for (; seconds > 0; --seconds) {
      peers.at("a").node.retrieval().lease(lease, stream_of("job"));
      tenths_degraded += tenths_degraded_over(kSecond);
    }
  }
  bool is_kept(WindowId window) { return !retention_record().is_retired(stream_of("job"), window); }
  void expect_two_copies_of_all_that_is_kept() {
    EXPECT_GT(floor(), lease.last + 1);
    EXPECT_TRUE(is_kept(lease.first));
    EXPECT_EQ(fewest_copies("job", lease.first, lease.last, {"a", "b", "c"}), 2);
    EXPECT_EQ(fewest_copies("job", floor(), published(), {"a", "b", "c"}), 2);
  }

  Lease lease;
  int tenths_degraded = 0;
};

TEST_F(SlowExport, KeepsItsEventsBesideASmallPeer) {
  begin({{"a", 100}, {"b", 100}, {"c", 45}}, 20);
  go_on_for(90);
  EXPECT_EQ(tenths_degraded, 0);
  expect_two_copies_of_all_that_is_kept();
}

TEST_F(SlowExport, LeavesNoSingleCopyWhenASmallPeerRestarts) {
  begin({{"a", 100}, {"b", 100}, {"c", 45}}, 20);
  go_on_for(70);
  restart_with_its_disk("c");
  go_on_for(45);
  ASSERT_TRUE(healthy());
  expect_two_copies_of_all_that_is_kept();
}

TEST_F(SlowExport, OutlastsADrain) {
  begin({{"a", 60}, {"b", 60}, {"c", 60}, {"d", 60}}, 15);
  go_on_for(80);
  drain("d");
  for (int second = 0; second < 60 && !drained("d"); ++second) go_on_for(1);
  ASSERT_TRUE(drained("d"));
  expect_two_copies_of_all_that_is_kept();
}

TEST_F(SlowExport, ThatKeepsPaceCostsNoLaterEvents) {
  begin({{"a", 60}, {"b", 60}, {"c", 60}}, 1);
  for (lease.first = floor(); lease.first < lease.last - 20; lease.first += 3) {
    go_on_for(3);
    ASSERT_LE(floor(), lease.first);
  }
}

TEST_F(SlowExport, OfMostOfTheStoreIsOvertakenAndHoldsNoReportUp) {
  begin({{"a", 50}, {"b", 50}, {"c", 50}}, 32);
  go_on_for(40);
  EXPECT_FALSE(is_kept(lease.first));
  EXPECT_EQ(total("segments_deferred"), 0);
  EXPECT_EQ(tenths_degraded, 0);
}

TEST_F(SlowExport, LosesItsLeaseWhenItEndsOrItsPeerDies) {
  begin({{"a", 60}, {"b", 60}, {"c", 60}}, 10);
  go_on_for(60);
  ASSERT_TRUE(is_kept(lease.first));
  lease.first += 5;
  go_on_for(1);
  EXPECT_TRUE(!is_kept(lease.first - 1) && is_kept(lease.first));
  lease.first -= 5;
  go_on_for(1);
  EXPECT_FALSE(is_kept(lease.first)) << "a lease begins only on what is kept";
  restart_with_its_disk("a");
  world.run_for(25 * kSecond);
  EXPECT_TRUE(is_kept(lease.last));
  world.run_for(6 * kSecond);
  EXPECT_FALSE(is_kept(lease.last));
}

}  // namespace
}  // namespace holdup::peer
