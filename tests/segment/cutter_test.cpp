#include "segment/cutter.hpp"

#include <gmock/gmock.h>

#include "base/limits.hpp"
#include "segment/honest_load.hpp"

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

}  // namespace
}  // namespace holdup::segment
