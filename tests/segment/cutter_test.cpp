#include "segment/cutter.hpp"

#include <gmock/gmock.h>

#include "base/limits.hpp"
#include "base/live_stamp.hpp"
#include "segment/examples.hpp"
#include "segment/honest_load.hpp"
#include "segment/vectors.hpp"

namespace holdup::segment {
namespace {

using testing::ElementsAre;

constexpr Nanos kStart = 1'800'000'000 * kSecond;

struct CutterTest : testing::Test {
  std::vector<Segment> segments;
  Cutter cutter{{3, 7}, {"w"}, slice_at(kStart), test::HonestLoad::op_name, [this](Blob bytes) {
                  verify(bytes.view());
                  decode(bytes.view(), segments.emplace_back());
                }};
};

TEST_F(CutterTest, CutsEverySliceAndCarriesTheState) {
  const Nanos began = kStart + kSliceLength + 5;
  cutter.add(began, Kind::wait, 3, 0, 0);
  cutter.add(began + 10, Kind::recv, 4, 1, 17);
  cutter.add(began + 20, Kind::run, 2, 0, 64);
  cutter.add(began + 30, Kind::records, 0, 0, 6);
  cutter.add(kStart + 3 * kSliceLength, Kind::end, 0, 0, 0);

  ASSERT_EQ(segments.size(), 4);
  EXPECT_EQ(segments[1].opening, State{});
  EXPECT_THAT(segments[1].ops, ElementsAre("", "join", "enrich"));
  EXPECT_EQ(segments[1].events[1], (Event{15, Kind::recv, 4, 1, 17}));
  EXPECT_EQ(segments[1].header.events, 3);
  EXPECT_THAT(segments[2].ops, ElementsAre("", "enrich"));
  EXPECT_EQ(segments[2].opening, (State{Activity::run, 1, 0, 70, began + 20, began + 10}));
  EXPECT_FALSE(segments[2].header.final);
  EXPECT_TRUE(segments[3].header.final);
}

TEST_F(CutterTest, ResumesFromAGivenState) {
  cutter.resume({Activity::wait_on, 3, 9, 0, kStart - 5, kStart - 7});
  cutter.advance(kStart + 2 * kSliceLength);
  EXPECT_EQ(segments.at(1).opening, (State{Activity::wait_on, 1, 9, 0, kStart - 5, kStart - 7}));
  EXPECT_THAT(segments[0].ops, ElementsAre("", "join"));
}

TEST_F(CutterTest, MovesLateEventsForward) {
  cutter.advance(kStart + kSliceLength);
  cutter.add(kStart + 1, Kind::output, 0, 0, 0);
  cutter.add(kStart + kSliceLength + 9, Kind::output, 0, 0, 0);
  cutter.add(kStart + kSliceLength + 4, Kind::end, 0, 0, 0);
  EXPECT_THAT(segments.at(1).events, ElementsAre(Event{0, Kind::output}, Event{9, Kind::output}, Event{9, Kind::end}));
}

TEST_F(CutterTest, OpensEachSegmentInTheStateThatApplyingEveryEventGives) {
  std::mt19937_64 random(5);
  State state;
  std::vector<State> expected{state};
  for (int slice = 0; slice < 3000; ++slice) {
    Nanos time = kStart + slice * kSliceLength;
    for (auto left = random() % 8; left > 0; --left) {
      Event event{0, static_cast<Kind>(random() % static_cast<int>(Kind::end))};
      if (names_op(event.kind)) event.label = random() % 3;
      if (event.kind == Kind::run || event.kind == Kind::records) event.value = random() % 9;
      cutter.add(++time, event.kind, event.label, 0, event.value);
      apply(state, time, event);
    }
    expected.push_back(state);
  }
  cutter.advance(kStart + 3001 * kSliceLength);
  for (std::size_t i = 0; i < expected.size(); ++i) {
    State opening = segments.at(i).opening;
    ASSERT_EQ(segments[i].ops[opening.op], test::HonestLoad::op_name(expected[i].op));
    opening.op = expected[i].op;
    ASSERT_EQ(opening, expected[i]) << i;
  }
}

TEST_F(CutterTest, DropsWhatIsPastTheLimitOfEventsAndSaysSo) {
  const std::uint32_t recorded = kMaxSegmentEvents + 100;
  for (std::uint32_t i = 0; i < recorded; ++i) cutter.add(kStart + i, Kind::run, 1, 0, i);
  cutter.advance(kStart + 2 * kSliceLength);
  EXPECT_EQ(segments[0].header.events + cutter.dropped(), recorded);
  EXPECT_EQ(segments[0].events.back(), (Event{segments[0].header.events, Kind::lost, 0, 0, cutter.dropped()}));
  EXPECT_EQ(segments[1].opening.value, recorded - 1);
}

TEST_F(CutterTest, DropsWhatIsPastTheLimitOfBytesButKeepsTheEnd) {
  std::mt19937_64 random(1);
  const std::uint32_t recorded = 1'040'000;
  for (std::uint32_t i = 0; i < recorded; ++i)
    cutter.add(kStart + i * 90 + random() % 90, Kind::send, random(), random(), random());
  cutter.add(0, Kind::end, 0, 0, 0);
  EXPECT_GT(cutter.dropped(), 0);
  EXPECT_EQ(segments.at(0).header.events + cutter.dropped(), recorded);
  EXPECT_TRUE(segments[0].header.final);
}

// The bytes of a segment whose events are added so many at a time, or singly if that is 0.
std::string cut_in_batches(std::span<const PackedEvent> events, std::size_t batch, bool live) {
  static const std::string kLetters(64, 'x');
  std::string bytes;
  Cutter cutter(
      {}, {}, slice_at(kStart), [](OpId op) { return std::string_view(kLetters).substr(0, op); },
      [&](const Blob& segment) { bytes += segment.view(); });
  while (!events.empty()) {
    const std::size_t added =
        cutter.add_ordinary(events.first(std::min(batch, events.size())), {.origin = kStart, .live = live}).events;
    const auto [label, peer, value] = events.front().fields;
    const Nanos time = events.front().time(kStart);
    if (added == 0)
      cutter.add(live ? live_stamp(time) : time, static_cast<Kind>(events.front().tag()), label, peer, value);
    events = events.subspan(std::max<std::size_t>(added, 1));
  }
  return bytes;
}

TEST(Cutter, GivesTheSameBytesHoweverItsEventsAreBatched) {
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    std::vector<PackedEvent> events;
    for (const Nanos start : {Nanos{0}, kSliceLength}) {
      for (const Event& event : random_segment(seed + start).events) {
        const Nanos time = (start + event.offset_ns) / (events.size() % 97 == 96 ? 2 : 1);  // a few are late
        events.push_back(PackedEvent::of(time, static_cast<unsigned>(event.kind), fields_of(event)));
      }
    }
    events.push_back(PackedEvent::of(2 * kSliceLength - 1, static_cast<unsigned>(Kind::end), {}));
    const std::string singly = cut_in_batches(events, 0, seed % 5 == 0);
    for (std::size_t batch = 3; const Vectors vectors : kEveryVectors) {
      allow_vectors(vectors);
      EXPECT_TRUE(cut_in_batches(events, std::exchange(batch, batch * 50), seed % 5 == 0) == singly) << seed;
    }
  }
}

TEST_F(CutterTest, DropsWhatIsPastTheLimitOfEventsInBulkToo) {
  const std::vector events(4096, PackedEvent::of(1, static_cast<unsigned>(Kind::output), {}));
  std::size_t counted = 0;
  while (counted <= kMaxSegmentEvents) counted += cutter.add_ordinary(events, {.origin = kStart}).counted;
  cutter.advance(kStart + kSliceLength);
  ASSERT_EQ(segments.size(), 1);
  EXPECT_EQ(segments[0].events.back(), (Event{1, Kind::lost, 0, 0, counted - segments[0].header.events}));
  EXPECT_EQ(cutter.dropped(), events.size() + 2);
}

}  // namespace
}  // namespace holdup::segment
