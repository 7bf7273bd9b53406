#include "segment/summary.hpp"

#include <gmock/gmock.h>

#include "segment/blocks.hpp"
#include "segment/examples.hpp"

namespace holdup::segment {
namespace {

Summary summary_of(std::string_view bytes) {
  Segment front;
  Summary summary;
  decode_front(bytes, front, summary);
  return summary;
}

std::string with_summary(const Segment& segment, std::string_view summary) {
  std::string bytes(encode(segment).view());
  const std::string_view honest = section_of(bytes, Section::summary);
  Writer old_part, new_part;
  old_part.text(honest);
  new_part.text(summary);
  const std::size_t size = old_part.view().size();
  return resized(bytes.replace(honest.end() - bytes.data() - size, size, new_part.view()));
}

// Each operator's time, by following the events one at a time. A wait for an outside system counts for its operator.
std::vector<Nanos> busy_by_apply(const Segment& segment) {
  std::vector<Nanos> busy(segment.ops.size());
  State state = segment.opening;
  Nanos time = 0;
  for (Event event : segment.events) {
    if (state.activity == Activity::run) busy[state.op] += event.offset_ns - time;
    if (names_system(event.kind) && event.peer != 0) event.kind = Kind::run;
    apply(state, time = event.offset_ns, event);
  }
  if (state.activity == Activity::run) busy[state.op] += kSliceLength - time;
  return busy;
}

TEST(Summary, TotalsWhatFollowingEachEventWould) {
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    const Segment segment = random_segment(seed);
    const Summary summary = summary_of(encode(segment).view());
    std::vector<Nanos> busy(segment.ops.size());
    for (std::size_t op = 0; op < summary.runs.size(); ++op)
      busy[op < busy.size() ? op : summary.outside[op - busy.size()].op] += summary.runs[op].busy;
    ASSERT_EQ(busy, busy_by_apply(segment)) << seed;
  }
}

TEST(Summary, HoldsWhatTheJobTold) {
  const Nanos start = slice_start(kSlice);
  const auto event = [](Offset offset, Kind kind, Detail fields) {
    return Event{offset, kind, fields.label, fields.peer, fields.value};
  };
  const Segment segment{.header = {kSlice},
                        .opening = {Activity::run, 1, 0, 5, start - 70, start - 70, task_fields({3, 9})},
                        .ops = {"", "map"},
                        .events = {event(10, Kind::output, output_fields({4, 1000})), event(30, Kind::wait, {1}),
                                   event(30, Kind::awaits, {2, 2'000'000'000, 77})}};
  const Summary summary = summary_of(encode(segment).view());
  EXPECT_EQ(std::tie(summary.results.records, summary.results.mean_latency, summary.results.newest_input),
            std::tuple(4, 1000, start - 990));
  ASSERT_EQ(summary.tasks.size(), 1);
  const TaskUse& task = summary.tasks.front();
  EXPECT_EQ(task.key(), std::tuple(1U, 3, 9));
  EXPECT_EQ(std::tie(task.busy, task.done_time, task.done_records), std::tuple(30, 100, 5));
  EXPECT_EQ(summary.expected, (Expected{2'000'000'000, 2, 77}));
}

TEST(Summary, OfAnotherRevisionIsMadeAnewFromTheEvents) {
  const Segment segment = sample_with_details();
  const std::string other = with_summary(segment, std::string{kSummaryRevision + 1} + "any layout");
  EXPECT_FALSE(is_indexed(other));
  EXPECT_THROW(summary_of(other), Error);
  const Blob again = encode(decoded(other));
  EXPECT_TRUE(is_indexed(again.view()));
  EXPECT_EQ(again.view(), encode(segment).view());
}

TEST(Summary, IsRefusedIfItCannotBeOfItsEvents) {
  const Segment segment = sample_with_details();
  const auto is_refused = [&](auto lie) {
    Summary summary = summary_of(encode(segment).view());
    lie(summary);
    Writer out;
    write_summary(out, summary);
    return testing::Value([&] { summary_of(with_summary(segment, out.view())); }, testing::Throws<Error>());
  };
  EXPECT_FALSE(is_refused([](Summary&) {}));
  EXPECT_TRUE(is_refused([](Summary& s) { s.dropped = s.lost_events = 0; }));
  EXPECT_TRUE(is_refused([](Summary& s) { s.ended = 0; }));
  EXPECT_TRUE(is_refused([](Summary& s) { s.op = 99; }));
  EXPECT_TRUE(is_refused([](Summary& s) { ++s.output_count; }));
  EXPECT_TRUE(is_refused([](Summary& s) { s.outputs.back().phase = 1000; }));
  EXPECT_TRUE(is_refused([](Summary& s) { s.long_waits.push_back({10, 1000}); }));
  EXPECT_TRUE(is_refused([](Summary& s) { s.runs[1].busy = s.runs[2].busy = kSliceLength; }));
  EXPECT_TRUE(is_refused([](Summary& s) { s.runs[1].done_runs = 0; }));
  EXPECT_TRUE(is_refused([](Summary& s) { s.idle = -1; }));
  EXPECT_TRUE(is_refused([](Summary& s) { s.tasks.at(0).op = 99; }));
  EXPECT_TRUE(is_refused([](Summary& s) { s.results.newest_input = INT64_MAX; }));
}

}  // namespace
}  // namespace holdup::segment
