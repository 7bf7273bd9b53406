// The optional fields of outputs, runs and waits, through every format.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "traces/bundle.hpp"
#include "traces/jsonl_writer.hpp"
#include "traces/perfetto_writer.hpp"
#include "traces/samples.hpp"

namespace holdup::traces {
namespace {

using nlohmann::json;
using segment::Kind;

std::string told_line(Nanos ms, WorkerId worker, std::string_view rest) {
  return fmt::format("{{\"t\":{},\"worker\":{},\"ev\":{}}}\n", kOrigin + ms * kMillisecond, worker, rest);
}

// What tests/data/formats/version-3-export.jsonl was made from. A task and a wait each outlast a window.
std::string told_trace() {
  return told_line(10, 0, R"("run","op":"map","records":5,"partition":0,"round":9000000000)") +
         told_line(20, 1, R"("wait","op":"join","from":0,"ch":2,"seq":7)") +
         told_line(1500, 0, R"("send","to":1,"ch":2,"seq":7)") + told_line(1500, 0, R"("run","op":"map")") +
         told_line(1510, 0, R"("task","partition":9000000000)") +
         told_line(1520, 0, R"("wait","on":1,"from":1,"ch":0)") + told_line(1530, 0, R"("wait","group":1,"seq":2)") +
         told_line(1530, 0, R"("awaits","from":1,"ch":3,"seq":4)") +
         told_line(1600, 1, R"("recv","from":0,"ch":2,"seq":7)") +
         told_line(1700, 1, fmt::format(R"("output","records":5000000000,"input_t":{})", kOrigin + 10 * kMillisecond)) +
         told_line(1800, 1, R"("output","records":3)") + told_line(1900, 1, R"("output")") +
         told_line(2100, 0, R"("end")") + told_line(2100, 1, R"("end")");
}

std::string converted(std::string_view text, bool perfetto = false) {
  Input input = input_of(bundle_of(text));
  BundleReader reader(input);
  std::string out;
  const ByteSink sink = [&](std::string_view bytes) { out += bytes; };
  perfetto ? write_perfetto(reader, {}, sink) : write_jsonl(reader, sink);
  return out;
}

std::multiset<json> events_in(std::string_view text) {
  std::multiset<json> events;
  for (std::size_t end = 0; (end = text.find('\n')) != text.npos; text.remove_prefix(end + 1)) {
    if (const json event = json::parse(text.substr(0, end)); event["ev"] != "name") events.insert(event);
  }
  return events;
}

TEST(ToldFields, ComeBackFromABundleAsTheyWent) {
  EXPECT_EQ(events_in(converted(told_trace())), events_in(told_trace()));
}

TEST(ToldFields, AreReadFromTheSampleOfVersionThree) {
  EXPECT_EQ(events_in(converted(data_file("formats/version-3-export.jsonl"))), events_in(told_trace()));
}

TEST(ToldFields, AreReadFromTheSampleOfVersionFour) {
  EXPECT_EQ(events_in(converted(data_file("formats/version-4-export.jsonl"))), events_in(told_trace()));
}

TEST(ToldFields, AreReadAlikeOnceTheirShapeIsKnown) {
  std::string text;
  for (int i = 0; i < 3; ++i) {
    text += told_line(i, 0, fmt::format(R"("run","op":"a","partition":{},"round":4)", i)) +
            told_line(i, 0, fmt::format(R"("output","input_t":{})", kOrigin + kMillisecond)) +
            told_line(i, 0, fmt::format(R"("wait","from":6,"seq":{})", i));
  }
  const Trace trace = trace_of(text);
  EXPECT_EQ(trace.workers(), 7);
  const std::vector<Event> events = events_of(trace.lives()[0]);
  ASSERT_EQ(events.size(), 15);
  const Nanos last = kOrigin + 2 * kMillisecond;
  EXPECT_EQ(events[2], (Event{kOrigin, 0, Kind::output, 0, 0, 1})) << "an input from the future is new";
  EXPECT_EQ(events[11], (Event{last, 0, Kind::task, 0, 3, 5}));
  EXPECT_EQ(events[12], (Event{last, 0, Kind::output, 0, 0, kMillisecond + 1}));
  EXPECT_EQ(events[14], (Event{last, 0, Kind::awaits, 0, 6, 2}));
}

TEST(ToldFields, AreRefusedWithTheirCause) {
  for (const auto& [good, bad, cause] :
       {std::array{R"("output","input_t":1800000000000000000)", R"("output","input_t":1800000000000)",
                   "\"input_t\" is 1800000000000: it looks like milliseconds"},
        {R"("run","op":"a","partition":1)", R"("run","op":"a","partition":9223372036854775808)", "\"partition\" is 92"},
        {R"("run","op":"a","round":1)", R"("run","op":"a","round":"warm")", "\"round\" is \"warm\""},
        {R"("awaits","from":1)", R"("awaits","ch":1)", "\"from\" is missing"}}) {
    const std::string text = told_line(1, 0, good) + told_line(2, 0, bad);
    EXPECT_THAT([&] { trace_of(text); }, testing::ThrowsMessage<Error>(testing::HasSubstr(cause)));
  }
}

TEST(ToldFields, AnInputMovesWithItsWorkersClock) {
  constexpr Nanos kBehind = 300;  // worker 1's clock, in ms
  std::string text;
  for (Nanos ms = 1000; ms < 4000; ms += 10) {
    for (const WorkerId from : {0, 1}) {
      const WorkerId to = 1 - from;
      const Nanos at = ms + Nanos{5} * from, sent = at - from * kBehind, taken = at + 1 - to * kBehind;
      text += told_line(sent, from, fmt::format(R"("send","to":{},"ch":0,"seq":{})", to, ms)) +
              told_line(sent, from, R"("wait")") +
              told_line(taken, to, fmt::format(R"("recv","from":{},"ch":0,"seq":{})", from, ms)) +
              told_line(taken + 3, to, fmt::format(R"("output","input_t":{})", kOrigin + taken * kMillisecond));
    }
  }
  std::array<std::set<Nanos>, 2> inputs, receives;
  for (const json& event : events_in(converted(text))) {
    if (event["ev"] == "output") inputs.at(event["worker"]).insert(event["input_t"].get<Nanos>());
    if (event["ev"] == "recv") receives.at(event["worker"]).insert(event["t"].get<Nanos>());
  }
  EXPECT_EQ(inputs, receives);
  ASSERT_EQ(inputs[0].size(), 300);
  EXPECT_LT(std::abs(*inputs[0].begin() - *inputs[1].begin()), 10 * kMillisecond) << "the clocks were aligned";
}

TEST(ToldFields, ShowInPerfetto) {
  std::vector<json> args;
  for (const json& event : json::parse(converted(told_trace(), true)).value("traceEvents", json()))
    args.push_back(event.value("args", json()));
  EXPECT_THAT(args, testing::IsSupersetOf({json{{"records", 5}, {"partition", 0}, {"round", 9'000'000'000}},
                                           json{{"partition", 9'000'000'000}},
                                           json{{"op", "join"}, {"from", 0}, {"ch", 2}, {"seq", 7}},
                                           json{{"records", 5'000'000'000}, {"latency_ns", 1690 * kMillisecond}}}));
}

}  // namespace
}  // namespace holdup::traces
