// Vital signs, outside waits and backlogs in JSON Lines.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "traces/jsonl_writer.hpp"
#include "traces/samples.hpp"

namespace holdup::traces {
namespace {

using segment::Vitals;

std::string line_at(Nanos ms, std::string_view fields) {
  return fmt::format("{{\"t\":{},\"worker\":0,{}}}\n", kOrigin + ms * kMillisecond, fields);
}

std::vector<segment::Segment> segments_of(std::string_view text) {
  Input input = input_of(bundle_of(text));
  BundleReader reader(input);
  std::vector<segment::Segment> segments;
  while (const auto window = reader.next()) {
    for (const auto& slice : window->sealed.slices) {
      for (const Blob& blob : slice) segment::decode(blob.view(), segments.emplace_back());
    }
  }
  return segments;
}

void expect_survives_an_export(const std::string& text) {
  Input input = input_of(bundle_of(text));
  BundleReader reader(input);
  std::string exported;
  write_jsonl(reader, [&](std::string_view part) { exported += part; });
  EXPECT_TRUE(segments_of(exported) == segments_of(text)) << exported;
}

std::string fetching_source() {
  return line_at(0, R"("ev":"run","op":"read")") + line_at(10, R"("ev":"vitals","cpu_ns":5,"steal_ns":null,"x":1)") +
         line_at(20, R"("ev":"vitals","cpu_ns":7,"run_queue_ns":0,"frame":"Fetcher.\"poll\"")") +
         line_at(30, R"("ev":"wait","op":"read","for":"kafka")") + line_at(40, R"("ev":"run","op":"read")") +
         line_at(50, R"("ev":"wait","op":"read","for":"postgres")") + line_at(110, R"("ev":"backlog","records":90)") +
         line_at(120, R"("ev":"backlog","records":80)") + line_at(310, R"("ev":"wait")") +
         line_at(320, R"("ev":"end")") + line_at(330, R"("ev":"backlog","records":0)");
}

TEST(TraceVitals, AddUpInTheirSliceAndABacklogLasts) {
  const auto segments = segments_of(fetching_source());
  ASSERT_EQ(segments.size(), 4);
  EXPECT_EQ(segments[0].vitals, (Vitals{.cpu_ns = 12, .run_queue_ns = 0, .frame = "Fetcher.\"poll\""}));
  for (const std::size_t i : {1, 2, 3}) EXPECT_EQ(segments[i].vitals, (Vitals{.backlog = 80}));
}

TEST(TraceVitals, AWaitNamesItsSystemInEverySliceThatItCrosses) {
  const auto segments = segments_of(fetching_source());
  EXPECT_EQ(segments[0].ops.at(segments[0].events.at(1).peer), "kafka");
  EXPECT_EQ(segments[0].ops.at(segments[0].events.at(3).peer), "postgres");
  for (const std::size_t i : {1, 2, 3}) EXPECT_EQ(segments[i].ops.at(segments[i].opening.peer), "postgres");
  EXPECT_EQ(segments[3].events.at(0).peer, 0);
}

TEST(TraceVitals, SurviveAnExport) { expect_survives_an_export(fetching_source()); }

TEST(TraceVitals, StacksAndKeysSurviveAnExport) {
  const std::string text =
      line_at(0, R"("ev":"run","op":"read")") + line_at(5, R"("ev":"vitals","stack":["poll","\"main\""])") +
      line_at(10, R"("ev":"run","op":"join","partition":3)") +
      line_at(10, R"("ev":"vitals","stack":["recv","ask","main"],"own":1,"remote":"db:5432")") +
      line_at(20,
              R"("ev":"vitals","keys":{"op":"join","records":90,"heavy":[{"records":9},{"key":"a","records":50}]})") +
      line_at(30, R"("ev":"end")");
  const segment::Samples samples = segments_of(text).at(0).vitals.samples;
  ASSERT_EQ(samples.stacks.size(), 2);
  EXPECT_EQ(samples.stacks[0].op + samples.stacks[1].op + samples.stacks[1].remote, "readjoindb:5432");
  EXPECT_EQ(samples.keys, (std::vector<segment::KeyCounts>{{"join", 90, {{"a", 50}, {"", 9}}}}));

  expect_survives_an_export(text);
}

TEST(TraceVitals, TransfersAddUpByAddressAndSurviveAnExport) {
  const auto sent = [](std::string_view figures) {
    return line_at(5, fmt::format(R"("ev":"vitals","transfers":[{{"from":"::1","to":"::2",{}}}])", figures));
  };
  const std::string text = line_at(0, R"("ev":"run","op":"read")") + sent(R"("segments":3,"round_trip_ns":100,"x":1)") +
                           sent(R"("segments":1,"round_trip_ns":500,"retransmissions":1)") +
                           line_at(30, R"("ev":"end")");
  EXPECT_EQ(
      segments_of(text).at(0).vitals.transfers,
      (std::vector<segment::Transfer>{{"::1", "::2", {.segments = 4, .retransmissions = 1, .round_trip_ns = 200}}}));

  expect_survives_an_export(text);
}

TEST(TraceVitals, PlannedWorkLastsUntilItsNextMarkAndSurvivesAnExport) {
  const std::string text = line_at(0, R"("ev":"run","op":"train")") +
                           line_at(60, R"("ev":"vitals","planned":"save \"all\"","limit_ms":900)") +
                           line_at(150, R"("ev":"run","op":"write")") + line_at(230, R"("ev":"vitals","planned":"")") +
                           line_at(420, R"("ev":"end")");
  const auto segments = segments_of(text);
  using Marks = std::vector<segment::PlannedMark>;
  constexpr Nanos kLimit = 900 * kMillisecond;
  EXPECT_EQ(segments.at(0).vitals.planned, (Marks{{"save \"all\"", kLimit, 0, 60 * kMillisecond}}));
  EXPECT_EQ(segments.at(2).vitals.planned,
            (Marks{{"save \"all\"", kLimit, 140 * kMillisecond}, {.offset_ns = 30 * kMillisecond}}));
  EXPECT_EQ(segments.at(3).vitals.planned, Marks());
  expect_survives_an_export(text);
}

TEST(TraceVitals, MoreMarksThanASliceHoldsKeepTheLast) {
  std::string text = line_at(0, R"("ev":"run","op":"train")");
  for (Nanos ms = 0; ms < 90; ++ms)
    text += line_at(ms, fmt::format(R"("ev":"vitals","planned":"{}")", ms % 2 == 0 ? "save" : ""));
  text += line_at(220, R"("ev":"end")");
  EXPECT_EQ(segments_of(text).at(0).vitals.planned.size(), segment::kMaxPlannedMarks);
  EXPECT_TRUE(segments_of(text).at(1).vitals.planned.empty());
  expect_survives_an_export(text);
}

TEST(TraceVitals, OpenTheSampleOfVersion2) {
  const auto segments = segments_of(data_file("formats/version-2-export.jsonl"));
  ASSERT_EQ(segments.size(), 3);
  EXPECT_EQ(segments[0].vitals.frame, "Fetcher.poll");
  EXPECT_EQ(segments[2].vitals.backlog, 70);
  EXPECT_EQ(segments[2].ops.at(segments[2].opening.peer), "postgres");
}

TEST(TraceVitals, MistakesAreNamed) {
  const auto refuses = [](std::string_view fields, const char* words) {
    EXPECT_THAT([&] { trace_of(line_at(0, fields)); }, testing::ThrowsMessage<Error>(testing::HasSubstr(words)));
  };
  refuses(R"("ev":"vitals","cpu_ns":-1)", R"("cpu_ns" is -1, and must be a whole number)");
  refuses(R"("ev":"vitals","frame":3)", "must be a string");
  refuses(R"("ev":"vitals","stack":["a",1])", R"("stack" must be an array of strings)");
  refuses(R"("ev":"vitals","stack":["a"],"own":1)", R"("own" must be a whole number from 0 to 0)");
  refuses(R"("ev":"vitals","keys":{"records":5,"heavy":[{"records":6}]})", "from 0 to 5");
  refuses(R"("ev":"vitals","keys":{"records":5,"heavy":[3]})", R"("records" must be)");
  refuses(R"("ev":"vitals","transfers":[3])", R"("transfers" must be an array of objects)");
  refuses(R"("ev":"vitals","transfers":[{"from":"a"}])", R"("to" must be an address)");
  refuses(R"("ev":"vitals","transfers":[{"from":"a","to":"b","bytes":-1}])", R"("bytes" must be a whole number)");
  refuses(R"("ev":"backlog")", R"("records" is missing)");
  refuses(R"("ev":"vitals","planned":true)", R"("planned" must be a string)");
  refuses(R"("ev":"vitals","planned":"save","limit_ms":-1)", R"("limit_ms" must be a whole number)");
  refuses(R"("ev":"wait","for":3)", "must be a string");
  refuses(R"("ev":"wait","for":"db","on":1)", "on no worker");
}

}  // namespace
}  // namespace holdup::traces
