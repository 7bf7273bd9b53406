#include "assembler/stock.hpp"
#include "cluster/protocol.hpp"
#include "peer/node_fixture.hpp"
#include "store/samples.hpp"

namespace holdup::peer {
namespace {

class CopyTest : public NodeFixture {
 protected:
  // Has a copy a segment that only `holder` has. It tries b first.
  bool copies_from(const wire::Address& holder, Nanos within) {
    const store::SegmentStore::Item item = store::test::item(7, 0);
    peers.at(holder).segments.append({&item, 1}, store::SegmentStore::Origin::copy);
    const auto reply = ask("a", cluster::Copy{{}, item.stream, item.header.slice, {{item.header.key}}}, within);
    return reply && reply->fetched && reply->synced;
  }
};

TEST_F(CopyTest, DoesNotWaitOutASourceThatWasJustCutOff) {
  fabric.cut("a", "b");
  EXPECT_TRUE(copies_from("c", kSecond));
}

TEST_F(CopyTest, DoesNotWaitOutASourceWhoseDiskIsSlow) {
  peers.at("b").loop.disk_delay = 3 * kSecond;
  const store::SegmentStore::Item item = store::test::item(8, 0);
  peers.at("c").segments.append({&item, 1}, store::SegmentStore::Origin::copy);
  ask("b", cluster::Copy{{}, item.stream, item.header.slice, {{item.header.key}}}, 900 * kMillisecond);
  EXPECT_TRUE(copies_from("c", kSecond));
}

TEST_F(CopyTest, ComesBackToASlowSourceIfNoOtherHasTheSegment) {
  fabric.cut("a", "b");
  world.after(kSecond, [this] { fabric.mend("a", "b"); });
  EXPECT_TRUE(copies_from("b", 2 * kSecond));
}

TEST_F(CopyTest, WaitsForAFarPeerSoonerThanForAHungDisk) {
  Process asker(*this, "asker");
  wire::Router router{asker.network};
  cluster::Context context("asker", asker.loop, asker.network, router, asker.ledger);
  fabric.extra_delay["c"] = 60 * kMillisecond;
  const store::SegmentStore::Item item = store::test::item(7, 0);
  peers.at("a").segments.append({&item, 1}, store::SegmentStore::Origin::copy);
  peers.at("b").loop.hang_disk_for(60 * kSecond);
  ask("b", cluster::Copy{{}, item.stream, item.header.slice, {{item.header.key}}}, 5 * kSecond);
  ASSERT_FALSE(context.roll.quick("b") || context.roll.quick("c"));

  bool doubled = false;
  const auto double_up = [&]() -> wire::Task<> {
    const std::vector<wire::Address> targets{"b", "c"};
    const std::set<wire::Address> holders{"a"};
    const auto listings = co_await assembler::take_stock(context, holders, item.stream, window_of(item.header.slice));
    assembler::Stock stock(item.header.slice, listings.value());
    const assembler::Stock::Wanted two{.copies = 2};
    doubled = co_await stock.copy(context, item.stream, targets, two) == assembler::Stock::Copied::yes;
  };
  wire::Scope scope;
  scope.spawn(double_up());
  EXPECT_TRUE(run_until([&] { return doubled; }, 2 * kSecond));
  asker.loop.stop();
}

TEST_F(CopyTest, ALargeSliceIsCopiedInPartsThatFitInMemory) {
  memory.copies = 8 * kMiB;
  start("a");
  world.run_for(3 * kSecond);
  cluster::Copy request{{}, store::test::kStream, 7};
  std::vector<store::SegmentStore::Item> items;
  for (std::size_t bytes = 0; bytes < 3 * memory.copies; bytes += items.back().bytes.size()) {
    items.push_back(store::test::item(7, items.size(), 100'000));
    request.keys.push_back({items.back().header.key});
  }
  peers.at("b").segments.append(items, store::SegmentStore::Origin::copy);

  store::SegmentStore& copies = peers.at("a").segments;
  std::uint64_t written = 0, most_at_once = 0;
  for (Nanos at = 0; at < kSecond; at += 50 * kMicrosecond) {
    world.after(at, [&] {
      const std::uint64_t before = std::exchange(written, copies.usage().written_bytes);
      most_at_once = std::max(most_at_once, written - before);
    });
  }
  const auto reply = ask("a", request, kSecond);
  EXPECT_TRUE(reply && reply->fetched && reply->synced);
  EXPECT_EQ(copies.list(request.stream, 7).headers.size(), items.size());
  EXPECT_LE(most_at_once, memory.copies);
}

}  // namespace
}  // namespace holdup::peer
