#include "holder/committer.hpp"

#include "holder/context_fixture.hpp"
#include "sim/parts/disk.hpp"
#include "store/samples.hpp"

namespace holdup::holder {
namespace {

class CommitterTest : public ContextFixture {
 protected:
  // Each such copy fills a batch.
  void queue_copies(int count) {
    const store::SegmentStore::Item large = store::test::item(0, 0, 200'000);
    for (int i = 0; i < count; ++i) {
      std::vector<Committer::Item> items(16 * kMiB / large.bytes.size() + 1, large);
      scope.spawn(note('c', committer.append(std::move(items), Committer::Origin::copy)));
    }
  }
  void queue_source(SliceId slice) {
    scope.spawn(note('s', committer.append({store::test::item(slice, 1)}, Committer::Origin::source)));
  }
  wire::Task<> note(char kind, wire::Promise<Committer::Appended> synced) {
    co_await synced;
    order += kind;
  }
  wire::Task<> note_settled() {
    co_await committer.settle(store::test::kStream, 100);
    order += '.';
  }

  sim::Disk disk{world.random};
  store::SegmentStore store{disk, kGiB};
  Committer committer{context, store};
  std::string order;
  wire::Scope scope;
};

TEST_F(CommitterTest, AnAcknowledgementWaitsForOneBatchOfCopiesAtMost) {
  queue_copies(3);
  queue_source(1);
  queue_copies(1);
  queue_source(2);
  scope.spawn(note_settled());
  world.run_for(kSecond);
  EXPECT_EQ(order, "cssccc.");
}

TEST_F(CommitterTest, ASmallJobDoesNotWaitForALargeOnesBacklog) {
  store::SegmentStore::Item large = store::test::item(0, 0, 200'000);
  large.stream = store::test::kStream + 1;
  for (int i = 0; i < 3; ++i) {
    std::vector<Committer::Item> items(16 * kMiB / large.bytes.size() + 1, large);
    scope.spawn(note('L', committer.append(std::move(items), Committer::Origin::source)));
  }
  queue_source(1);
  world.run_for(kSecond);
  EXPECT_EQ(order, "LsLL");
}

// Each batch fills a block at least.
TEST_F(CommitterTest, ATrickleOfSegmentsTakesFewSyncs) {
  loop.disk_delay = {};
  for (SliceId slice = 1; slice <= 60; ++slice) {
    queue_source(slice);
    world.run_for(kMillisecond);
  }
  world.run_for(10 * kMillisecond);
  EXPECT_EQ(order.size(), 60);
  EXPECT_LE(store.usage().written_bytes, 12 * store::kBlockBytes);
}

}  // namespace
}  // namespace holdup::holder
