// Holders share no count, so most is acknowledged when each segment goes to another quorum of them.
#include <nlohmann/json.hpp>

#include "analysis/cost.hpp"
#include "base/limits.hpp"
#include "cluster/manifest.hpp"
#include "peer/ring_fixture.hpp"

namespace holdup::peer {
namespace {

class SliceLimit : public RingFixture {
 protected:
  static constexpr std::uint32_t kFlooders = 600;

  SliceLimit() : RingFixture(kFlooders) {}

  // Offers a segment of each worker to the quorums in turn. Returns how many events were acknowledged.
  std::uint64_t flood(const std::vector<wire::Address>& holders, std::uint32_t events_each) {
    for (const wire::Address& address : holders) start(address);
    world.run_for(10 * kSecond);
    start_job();
    const StreamId stream = unpack<cluster::Manifest>(report_of(0).manifest).stream;
    window = window_at(world.now()) + 1;
    world.run_for(window_start(window) - world.now());

    segment::Segment segment{.header = {.slice = first_slice(window)}};
    for (std::uint32_t i = 0; i < events_each; ++i) segment.events.push_back({i, segment::Kind::run});
    const int quorum = wire::quorum_to_tolerate(tolerate);
    std::map<WorkerId, int> copies;
    for (WorkerId worker = 0; worker < kFlooders; ++worker) {
      segment.header.key = {worker, 2};
      const wire::Put put{stream, {segment::encode(segment)}, kFlooders};
      for (int i = 0; i < quorum; ++i) {
        const auto note = [this, &copies, worker, quorum, blob = put.blobs.front()](wire::Frame frame) {
          const auto reply = wire::outcome_of<wire::Put::Reply>(std::move(frame));
          if (reply && reply->statuses.at(0) == wire::PutStatus::stored && ++copies[worker] == quorum)
            acknowledged_segments.push_back(blob);
        };
        caller.network.call(holders[(worker + i) % holders.size()], wire::to_frame(wire::Put::kType, put), kSecond,
                            note);
      }
      world.run_for(kMillisecond);
    }
    world.run_for(15 * kSecond);
    return acknowledged_segments.size() * events_each;
  }

  store::Published report_of(WindowId from) { return peers.at("a").reports.read("job", from, 1).at(0); }
  void expect_analysed(std::uint64_t events) {
    const auto report = nlohmann::json::parse(report_of(window).report());
    EXPECT_GE(report["events"], events);
    EXPECT_FALSE(report.contains("unanalysed"));
  }

  WindowId window = 0;
  std::vector<Blob> acknowledged_segments;
};

TEST_F(SliceLimit, NoMoreThanTheCeilingIsAcknowledgedAndAllOfThatIsReported) {
  memory = MemoryBudget{16 * kGiB};
  const std::uint64_t acknowledged = flood({"a", "b", "c"}, 200'000);
  EXPECT_LE(acknowledged, kMaxSliceEvents * 3 / 2);
  EXPECT_GE(acknowledged, 100'000'000);
  expect_analysed(acknowledged);
}

TEST_F(SliceLimit, WhatFiveHoldersAcknowledgeFitsInTheMemoryOfOne) {
  tolerate = 2;
  memory.slices = 144 * kMiB;
  constexpr std::uint32_t kEventsEach = 10'000;
  const std::uint64_t acknowledged = flood({"a", "b", "c", "d", "e"}, kEventsEach);
  EXPECT_GT(acknowledged, 0);
  EXPECT_LT(acknowledged, kFlooders * kEventsEach);
  EXPECT_LE(analysis::slice_peak_bytes(kFlooders, analysis::load_of(acknowledged_segments)), memory.slices);
  expect_analysed(acknowledged);
}

}  // namespace
}  // namespace holdup::peer
