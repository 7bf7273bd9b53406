#include "holder/open_streams.hpp"

#include <gtest/gtest.h>

#include "store/samples.hpp"

namespace holdup::holder {
namespace {

TEST(OpenStream, AHolderOfASplitJobReservesRoomOnlyForItsOwnShards) {
  constexpr WorkerId kWorkers = 12;
  constexpr std::uint16_t kPeers = 6;
  cluster::Stored<cluster::JobRecord> record;
  record.stream = store::test::kStream;
  OpenStream stream{.record = std::make_shared<decltype(record)>(record), .senders = kWorkers};
  wire::Span span;
  wire::Split& split = span.splits[record.stream] = {kWorkers / kPeers};
  for (std::uint16_t peer = 0; peer < kPeers; ++peer) {
    const auto after = [&](int steps) { return static_cast<std::uint16_t>((peer + steps) % kPeers); };
    span.seats.push_back({std::to_string(peer), 1});
    split.shards.push_back({peer, after(1), after(2)});
  }
  // Peer 1 is sent the first two shards, and has all of window 0.
  std::uint64_t window_bytes = 0;
  for (SliceId slice = 0; slice < kSlicesPerWindow; ++slice) {
    for (WorkerId worker = 0; worker < 2 * split.range_workers; ++worker) {
      const store::SegmentStore::Item item = store::test::item(slice, worker);
      stream.windows[0].admitted.add(item.header, item.bytes.view(), {kWorkers, kGiB, kWorkers});
      window_bytes += item.bytes.size();
    }
  }
  EXPECT_EQ(stream.bytes_due_before(1, span, span.seats[1]), 0);
  EXPECT_NEAR(stream.bytes_due_before(3, span, span.seats[1]), 2 * window_bytes, 100);
}

}  // namespace
}  // namespace holdup::holder
