// When a worker's records leave its ring.
#include "client/recording/ring_reader.hpp"

#include <gmock/gmock.h>

namespace holdup::client {
namespace {

struct OpenSlice : testing::Test {
  static constexpr Nanos kStart = 1'800'000'000 * kSecond;

  explicit OpenSlice(std::size_t ring_events = kUsualRingEvents) : roster(1, ring_events) { timeline.start(1, kStart); }

  void record(Nanos time) { worker.record({.time = time, .kind = segment::Kind::output}); }
  void drain(Nanos now, Nanos offset = 0) {
    timeline.observe();
    timeline.drain({.offset = offset, .limit = now}, now);
  }
  // The offsets of each segment's events.
  std::vector<std::vector<Nanos>> shipped() const {
    std::vector<std::vector<Nanos>> offsets;
    for (const Blob& bytes : outbox) {
      segment::Segment segment;
      segment::decode(bytes.view(), segment);
      offsets.emplace_back();
      for (const segment::Event& event : segment.events) offsets.back().push_back(event.offset_ns);
    }
    return offsets;
  }

  Roster roster;
  Worker& worker = *roster.open_worker(0, {});
  std::vector<Blob> outbox;
  RingReader timeline{worker, roster, outbox};
};

using Offsets = std::vector<std::vector<Nanos>>;

TEST_F(OpenSlice, StaysInTheRingUntilItEnds) {
  record(kStart + 1);
  drain(kStart + 2);
  EXPECT_EQ(worker.ring.waiting(), 1);
  record(kStart + kSliceLength - 1);
  record(kStart + kSliceLength);
  record(kStart + 5);  // after a later one
  record(kStart + kSliceLength + 7);
  drain(kStart + kSliceLength + 8);
  EXPECT_EQ(shipped().size(), 1);
  drain(kStart + 2 * kSliceLength);
  EXPECT_EQ(shipped(), (Offsets{{1, kSliceLength - 1}, {0, 0, 7}}));
}

TEST_F(OpenSlice, NeverKeepsMoreThanAThirdOfTheRing) {
  for (Nanos time = kStart; time < kStart + kUsualRingEvents; ++time) {
    record(time);
    drain(time);
    ASSERT_LE(worker.ring.waiting(), kUsualRingEvents / 3);
  }
  drain(kStart + kSliceLength);
  EXPECT_EQ(shipped().at(0).size(), kUsualRingEvents);
}

struct SmallRing : OpenSlice {
  SmallRing() : OpenSlice(kUsualRingEvents / 2) {}
};

TEST_F(SmallRing, IsEmptiedInEveryRound) {
  record(kStart + 1);
  drain(kStart + 2);
  EXPECT_EQ(worker.ring.waiting(), 0);
}

TEST_F(SmallRing, ShipsWhatItSpilledBeforeWhatFollows) {
  for (const Nanos offset : {Nanos{1}, Nanos{2}, kSliceLength + 3, kSliceLength + 4}) {
    record(kStart + offset);
    drain(kStart + offset);
  }
  record(kStart + kSliceLength + 5);
  worker.leave(Worker::Life::ended, kStart + kSliceLength + 6);
  drain(kStart + kSliceLength + 6);
  EXPECT_EQ(shipped(), (Offsets{{1, 2}, {3, 4, 5, 6}}));
}

TEST_F(OpenSlice, TakesEachStepOfAClockCorrection) {
  for (const Nanos step : {1, 2, 3}) {
    record(kStart + step);
    drain(kStart + step, step * kMillisecond);
  }
  drain(kStart + kSliceLength, 3 * kMillisecond);
  EXPECT_EQ(shipped(), (Offsets{{kMillisecond + 1, 2 * kMillisecond + 2, 3 * kMillisecond + 3}}));
}

TEST_F(OpenSlice, IsNotHeldUpByATimeInTheFuture) {
  record(INT64_MAX);
  for (const Nanos slices : {1, 2}) drain(kStart + slices * kSliceLength + 9);
  EXPECT_EQ(worker.ring.waiting(), 0);
  EXPECT_EQ(shipped(), (Offsets{{}, {9}}));
}

}  // namespace
}  // namespace holdup::client
