// Delivery to five holders, and to the shards of a split job.
#include "client/courier_scene.hpp"

namespace holdup::client::test {
namespace {

class PlacedDelivery : public CourierTest {
 protected:
  PlacedDelivery() {
    for (const char* address : {"d", "e", "f"}) start_peer(cluster.peers.emplace_back(address));
  }

  void split(std::uint32_t range_workers) {
    cluster.place = [range_workers](wire::Span& span) { span.splits[1] = {range_workers, {{0, 1, 2}, {3, 4, 5}}}; };
  }
};

TEST_F(PlacedDelivery, ThreeOfFiveHoldersDecideASegmentsFate) {
  cluster.place = [](wire::Span& span) {
    span.tolerate = 2;
    span.rotation = {{0, 1, 2, 3, 4}};
  };
  cluster.answer = [](const wire::Address& peer, const segment::Header& header) {
    const bool refuses = !segment::is_envelope(header.key) && std::cmp_less(peer.front() - 'a', header.key.worker);
    return refuses ? wire::PutStatus::absent : wire::PutStatus::stored;
  };
  start_source();
  run(5);
  settle();
  EXPECT_EQ(events[Fate::refused], submitted / kWorkers);
  for (const auto& [id, copy] : cluster.offered)
    EXPECT_EQ(copy.holders.size() >= 3, std::get<segment::Key>(id).worker < 3);
}

TEST_F(PlacedDelivery, EachRangeGoesToItsOwnHoldersAndWatermarksToTheFirsts) {
  split(2);
  start_source();
  run(12);
  expect_all_acknowledged();
  const std::array<std::set<wire::Address>, 2> holders{{{"a", "b"}, {"d", "e"}}};
  for (const auto& [id, copy] : cluster.offered)
    EXPECT_EQ(copy.holders, holders[std::get<segment::Key>(id).worker / 2]);
  ASSERT_FALSE(cluster.envelopes.empty());
  for (const auto& [id, copy] : cluster.envelopes) EXPECT_EQ(copy.holders, holders[0]);
}

TEST_F(PlacedDelivery, ALotIsDividedAgainWhenTheJobGetsAStreamThatIsSplit) {
  cluster.place = [](wire::Span& span) { span.splits[2] = {2, {{0, 1, 2}, {3, 4, 5}}}; };
  start_source();
  run(5);
  cluster.stream = 2;
  run(5);
  expect_all_acknowledged();
  for (const auto& [id, copy] : cluster.offered) {
    const auto& [stream, slice, key] = id;
    EXPECT_TRUE(stream == 1 || (*copy.holders.begin() >= "d") == (key.worker >= 2));
  }
}

TEST_F(PlacedDelivery, ASourceLateInItsRangeSendsLateInTheNextSlice) {
  split(4);
  start_source();
  run(5);
  Nanos arrived = 0;
  cluster.answer = [&](const wire::Address& /*peer*/, const segment::Header& header) {
    if (header.key.worker == 3) arrived = world.now();
    return wire::PutStatus::stored;
  };
  segment::Segment segment{.header = {slice_at(world.now())}};
  segment.header.key.worker = 3;
  world.run_for(kSliceLength);
  const Nanos cut = world.now();
  courier->submit({segment::encode(segment)});
  settle();
  EXPECT_GT(arrived - cut, kSliceLength / 2);
  EXPECT_LT(arrived - cut, kSliceLength);
}

}  // namespace
}  // namespace holdup::client::test
