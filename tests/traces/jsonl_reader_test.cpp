#include "traces/jsonl_reader.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <random>
#include <set>

#include "base/parse.hpp"
#include "base/scratch_directory.hpp"
#include "traces/field_order.hpp"
#include "traces/line_parser.hpp"
#include "traces/output.hpp"
#include "traces/samples.hpp"

namespace holdup::traces {
namespace {

using nlohmann::json;
using segment::Kind;
using testing::ElementsAre;
using testing::HasSubstr;

std::string line(double seconds, WorkerId worker, std::string_view rest) {
  return fmt::format("{{\"t\":{},\"worker\":{},\"ev\":{}}}\n", kOrigin + std::llround(seconds * kSecond), worker, rest);
}

std::string complaint(std::string_view text) {
  try {
    trace_of(text);
  } catch (const Error& error) {
    return error.what();
  }
  return "no complaint";
}

std::string each_line(std::string_view text, const std::function<std::string(std::string_view)>& rewrite) {
  std::string result;
  for (const std::string_view one : split(text, '\n')) result += one.empty() ? "" : rewrite(one);
  return result;
}

TEST(JsonlReader, ReadsEveryKindOfLine) {
  const Trace trace = trace_of(
      line(0, 1, R"("run","op":"a\"b","records":64)") + line(1, 1, R"("records","records":3)") +
      line(2, 1, R"("send","to":5,"ch":1,"seq":18446744073709551615)") + line(3, 1, R"("wait")") +
      line(4, 1, R"("recv","from":0,"ch":2,"seq":7)") + line(5, 1, R"("wait","on":3,"op":"a\"b")") +
      line(6, 1, R"("wait","group":9,"seq":8)") + line(7, 1, R"("output")") + line(8, 1, R"("lost","events":120)") +
      line(9, 1, R"("end")") + R"({"worker":1,"ev":"name","name":"n","process":"p","host":"h"})");
  const auto at = [](int second) { return kOrigin + second * kSecond; };
  const segment::OpId op = events_of(trace.lives()[0])[0].label;
  EXPECT_EQ(trace.op_name(op), "a\"b");
  EXPECT_EQ(trace.workers(), 6);
  EXPECT_EQ(trace.lives()[0].names, (segment::Names{"n", "p", "h"}));
  EXPECT_THAT(events_of(trace.lives()[0]),
              ElementsAre(Event{at(0), 1, Kind::run, op, 0, 64}, Event{at(1), 1, Kind::records, 0, 0, 3},
                          Event{at(2), 1, Kind::send, 1, 5, ~0ULL}, Event{at(3), 1, Kind::wait},
                          Event{at(4), 1, Kind::recv, 2, 0, 7}, Event{at(5), 1, Kind::wait_on, op, 3},
                          Event{at(6), 1, Kind::wait_group, 0, 9, 8}, Event{at(7), 1, Kind::output},
                          Event{at(8), 1, Kind::lost, 0, 0, 120}, Event{at(9), 1, Kind::end}));
}

TEST(JsonlReader, GivesTheSameReportsHoweverTheFileWasSaved) {
  const std::string clean = data_file("examples/ping-pong.jsonl");
  const std::vector<std::string> expected = reports_of(clean);
  const auto same = [&](const std::string& text) { return reports_of(text) == expected; };
  EXPECT_TRUE(same("\xEF\xBB\xBF" + clean));
  EXPECT_TRUE(same(clean.substr(0, clean.size() - 1)));
  EXPECT_TRUE(same(each_line(clean, [](auto one) { return fmt::format("{}\r\n\r\n", one); })));
  EXPECT_TRUE(same(each_line(clean, [](auto one) { return fmt::format("\n \t{}  \n  \n", one); })));
  EXPECT_TRUE(same(each_line(clean, [](auto one) {
    json fields = json::parse(one);
    fields["extra"] = {{"t", 1}, {"list", {1.5, nullptr, "x"}}};
    fields["on"] = nullptr;
    fields["worker"] = fields["worker"].get<double>();
    std::string spaced = fields.dump(1);
    std::ranges::replace(spaced, '\n', ' ');
    return spaced + '\n';
  })));
}

TEST(JsonlReader, GivesTheSameReportsForAnyInterleavingAndThreadCount) {
  const std::string text = recorded_text("lammps-straggler");
  std::map<WorkerId, std::string, std::greater<>> by_worker;
  each_line(text, [&](std::string_view one) {
    by_worker[std::stoul(std::string(one.substr(one.find("worker") + 8, 4)))].append(one).append("\n");
    return "";
  });
  std::string one_after_another;
  for (const auto& [worker, lines] : by_worker) one_after_another += lines;
  EXPECT_EQ(reports_of(one_after_another, 4), reports_of(text));
}

TEST(JsonlReader, NamesTheLineAndTheCause) {
  const std::string good = line(1, 0, R"("wait")") + "\n";
  const std::pair<std::string, std::string> faults[] = {
      {R"({"t":1800000001000000000,"worker":0,"ev":"wa)", "not one whole JSON object"},
      {"[1]", "begins an array"},
      {"# note", "does not begin with {"},
      {"{}\r{}\r", "carriage return"},
      {line(1, 0, "\"run\",\"op\":\"caf\xE9\""), "not UTF-8"},
      {R"({"worker":0,"ev":"wait"})", "\"t\" is missing"},
      {R"({"worker":0,"ev":"Name","host":"a"})", "\"ev\" is \"Name\", and must be name"},
      {R"({"t":1800000001.5,"worker":0,"ev":"wait"})", "looks like seconds"},
      {R"({"t":1800000001000,"worker":0,"ev":"wait"})", "looks like milliseconds"},
      {R"({"t":1800000001000000,"worker":0,"ev":"wait"})", "looks like microseconds"},
      {R"({"t":"2027-01-15","worker":0,"ev":"wait"})", "not a JSON number"},
      {R"({"t":9800000001000000000,"worker":0,"ev":"wait"})", "after 2116"},
      {line(1, 0, R"("sleep")"), "must be run, wait"},
      {line(1, 0, R"("send","to":-1,"ch":0,"seq":0)"), "\"to\" is -1"},
      {line(1, 0, R"("send","to":1,"ch":4294967296,"seq":0)"), "\"ch\" is 4294967296"},
      {line(1, 0, R"("send","to":1,"ch":01,"seq":0)"), "number is malformed"},
      {line(1, 0, R"("recv","from":1,"ch":0)"), "\"seq\" is missing"},
      {line(1, 0, R"("wait","on":1,"on":2)"), "appears twice"},
      {line(1, 16384, R"("wait")"), "past the limit"},
      {line(1, 0, fmt::format(R"("run","op":"{:x<1025}")", "")), "1025 bytes long"},
      {line(0.5, 0, R"("wait")"), "goes back in time by 500000000 ns"},
      {std::string(3 * kMiB, 'x'), "longer than"},
  };
  for (const auto& [fault, cause] : faults) {
    EXPECT_THAT(complaint(good + fault), testing::AllOf(testing::StartsWith("sample:3: "), HasSubstr(cause)));
  }
}

TEST(JsonlReader, CountsLinesAcrossChunksAndThreads) {
  const std::string text = recorded_text("flink-healthy");
  EXPECT_THAT([&] { trace_of(text + "oops\n" + text + "again\n", 4); },
              testing::ThrowsMessage<Error>(HasSubstr(fmt::format("sample:{}: ", std::ranges::count(text, '\n') + 1))));
}

TEST(JsonlReader, RefusesWhatCannotBeAnalysed) {
  EXPECT_THAT(complaint("\n\n"), HasSubstr("no events"));
  EXPECT_THAT(complaint(line(0, 0, R"("wait")") + line(1e8, 1, R"("wait")")), HasSubstr("nothing happens for"));
  std::ifstream file(HOLDUP_TEST_DATA "/traces/flink-hot-key/trace.jsonl.gz");
  std::string packed(std::istreambuf_iterator<char>(file), {});
  EXPECT_THAT(complaint(packed.substr(0, packed.size() / 2)), HasSubstr("truncated"));
  packed[packed.size() - 6] ^= 1;
  EXPECT_THAT(complaint(packed), HasSubstr("gzip data is damaged"));
}

TEST(JsonlReader, PassesOverAnUnknownFieldWithAHugeNumber) {
  const std::string huge = "340282366920938463463374607431768211455";
  EXPECT_EQ(reports_of(line(0, 0, R"("run","op":"a","trace_id":)" + huge) + line(1, 0, R"("end")")),
            reports_of(line(0, 0, R"("run","op":"a")") + line(1, 0, R"("end")")));
  EXPECT_THAT(complaint(line(0, 0, R"("run","op":"a","records":)" + huge)), HasSubstr("must be a whole number"));
  const std::string nested = std::string(200'000, '[') + std::string(200'000, ']');
  EXPECT_THAT(complaint(line(0, 0, R"("wait","id":)" + huge + R"(,"x":)" + nested)), HasSubstr("too large"));
}

TEST(JsonlReader, ReadsEveryGzipMemberAndPassesOverNothing) {
  const auto packed = [](std::string_view text) {
    const test::ScratchDirectory directory;
    Output output(directory.path() / "part.gz", FileKind::jsonl, "");
    output.write(text);
    output.commit();
    std::ifstream file(directory.path() / "part.gz");
    return std::string(std::istreambuf_iterator<char>(file), {});
  };
  const std::string first = packed(line(0, 0, R"("wait")")), second = line(0, 1, R"("wait")");
  EXPECT_EQ(trace_of(first + packed("") + packed(second)).events(), 2);
  EXPECT_EQ(trace_of(first + std::string(512, '\0') + packed(second) + std::string(512, '\0')).events(), 2);
  EXPECT_THAT(complaint(first + second), HasSubstr("something else after its gzip data"));
  for (const std::size_t byte : {0, 1}) {
    std::string damaged = packed(second);
    damaged[byte] ^= 1;
    EXPECT_THAT(complaint(first + damaged), HasSubstr("gzip data"));
  }
}

TEST(JsonlReader, AWorkerIsMissingOnlyAfterALastEventThatIsNoEnd) {
  const std::vector<std::string> reports =
      reports_of(line(0.5, 0, R"("wait")") + line(1.95, 0, R"("output")") +                         // falls silent
                 line(2.5, 1, R"("wait")") + line(3.5, 1, R"("end")") +                             // starts late
                 line(0.1, 3, R"("end")") + line(2.2, 3, R"("wait")") + line(2.4, 3, R"("end")"));  // lives twice
  std::vector<std::vector<int>> silent;
  for (const std::string& report : reports) {
    silent.emplace_back();
    for (const json& missing : json::parse(report).value("missing", json())) {
      EXPECT_EQ(missing["reason"], "silent");
      silent.back().push_back(missing["worker"]);
    }
  }
  EXPECT_THAT(silent, ElementsAre(ElementsAre(2), ElementsAre(0, 2), ElementsAre(0, 2), ElementsAre(0, 2)));
}

TEST(JsonlReader, NamesAHostAsItWasInEachWindow) {
  const auto on = [](std::string_view host) {
    return fmt::format("{{\"worker\":0,\"ev\":\"name\",\"host\":\"{}\"}}\n", host);
  };
  std::vector<std::string> hosts;
  for (const std::string& text : reports_of(line(0, 0, R"("wait")") + on("old") + on("old") + on("new") +
                                            line(1.5, 0, R"("wait")") + line(2.5, 0, R"("end")"))) {
    const json report = json::parse(text);
    EXPECT_TRUE(report["complete"]);
    hosts.push_back(report["workers"][0]["host"]);
  }
  EXPECT_THAT(hosts, ElementsAre("old", testing::_, "new"));
}

// A byte-order mark keeps a line from the short cut.
TEST(JsonlReader, ReadsLinesOfKnownShapesAsTheJsonParserDoes) {
  const std::string samples[] = {line(1, 12, R"("send","to":4294967295,"ch":10,"seq":12345678,"x":"y")"),
                                 line(1, 0, R"( "run", "op": "a-long-operator", "records": 9999999999999999999)"),
                                 line(1, 7, R"("wait","op":"","group":1,"seq":100000000,"an-unknown":0)"),
                                 line(1, 3, R"("wait","op":null,"records":null,"to":null,"a:b" : true,"on":5,"":"on")"),
                                 line(1, 3, R"("wait","op":"1","records":-0,"to":null,"from":null,"on":null)")};
  constexpr std::string_view kBytes = "0019{}\",:\\\r\t-.e  op\x7F\xC3/!#";
  const auto parsed = [](const std::string& text) {
    const std::string padded = text + std::string(kParserPadding, '"');
    ParsedLines lines;
    parse_lines({padded.data(), text.size()}, lines);
    return std::tuple(lines.events, lines.ops.empty() ? "" : lines.ops[0].name, lines.fault);
  };
  std::mt19937 random(1);
  for (int round = 0; round < 30'000; ++round) {
    const std::string& sample = samples[round % std::size(samples)];
    std::string text = sample;
    for (int edits = round % 4; edits > 0; --edits) {
      const std::size_t at = random() % (text.size() - 1), erased = random() % 2, inserted = random() % 2;
      text.replace(at, erased, inserted, kBytes[random() % kBytes.size()]);
    }
    // The shape is the sample's, and then its own.
    const auto expected = parsed("\xEF\xBB\xBF" + text);
    parsed(sample);
    ASSERT_EQ(parsed(text), expected) << text;
    ASSERT_EQ(parsed(text), expected) << text;
  }
}

std::string in_one_order(const std::string& text) {
  const std::string padded = text + std::string(kParserPadding, ',');
  std::string room;
  return std::string(order_fields({padded.data(), text.size()}, room));
}

std::string shuffled_line(std::vector<std::string> fields, std::mt19937& random) {
  std::ranges::shuffle(fields, random);
  return fmt::format("{{{}}}\r\n", fmt::join(fields, random() % 2 == 0 ? "," : ", "));
}

TEST(JsonlReader, PutsFieldsInOneOrderWithoutChangingWhatALineMeans) {
  const std::vector<std::string> fields{R"("t":1800000000000000000)", R"("worker":1)", R"("ev":"run")",
                                        R"("records":null)",
                                        R"("op":"a long name, with commas and {brackets}, that spans two blocks")"};
  constexpr std::string_view kBytes = "{}[]\",:\\ 0";
  const auto meaning = [](const std::string& text) { return json::parse(text, nullptr, false).dump(); };
  std::mt19937 random(1);
  std::set<std::string> spellings;
  for (int round = 0; round < 30'000; ++round) {
    std::string text = shuffled_line(fields, random);
    spellings.insert(in_one_order(text));
    for (int edits = round % 5; edits > 0; --edits) {
      const std::size_t at = random() % (text.size() - 1), erased = random() % 2, inserted = random() % 2;
      text.replace(at, erased, inserted, kBytes[random() % kBytes.size()]);
    }
    ASSERT_EQ(meaning(in_one_order(text)), meaning(text)) << text;
  }
  EXPECT_EQ(spellings.size(), 1);
}

TEST(JsonlReader, ReadsAndFaultsALongTraceWhoseFieldsAreShuffled) {
  std::mt19937 random(1);
  std::string plain, shuffled;
  constexpr int kLines = 50'000;
  for (int i = 0; i < kLines; ++i) {
    const std::vector<std::string> fields{
        fmt::format(R"("t":{})", kOrigin + i), R"("worker":0)", R"("ev":"send")", R"("to":0)", R"("ch":2)",
        fmt::format(R"("seq":{})", i)};
    plain += fmt::format("{{{}}}\n", fmt::join(fields, ","));
    shuffled += shuffled_line(fields, random);
  }
  EXPECT_EQ(events_of(trace_of(shuffled).lives().at(0)), events_of(trace_of(plain).lives().at(0)));
  for (const std::string first : {"ch", "to"}) {
    const std::string twice = fmt::format(R"({{"{0}":1,"{0}":1,"ch":1,"ch":1,"to":1,"to":1}})", first);
    EXPECT_THAT(complaint(shuffled + twice), HasSubstr(fmt::format(R"(:{}: "{}" appears twice)", kLines + 1, first)));
  }
}

TEST(JsonlReader, TellsApartOperatorsWhoseNamesBeginAlike) {
  const std::string longest = "abcdefghijklmnopqrstuvwxyz";
  std::string text;
  std::vector<std::string> names, read;
  for (std::size_t turn = 0; turn < 3 * longest.size(); ++turn) {
    names.push_back(longest.substr(0, turn % longest.size()) + (turn % 3 == 0 ? "!" : "?"));
    text += line(1, 0, fmt::format(R"("run","op":"{}")", names.back()));
  }
  const Trace trace = trace_of(text);
  for (const Event& event : events_of(trace.lives().at(0))) read.emplace_back(trace.op_name(event.label));
  EXPECT_EQ(read, names);
}

TEST(JsonlReader, SurvivesDamagedText) {
  const std::string clean = data_file("examples/lost-send.jsonl") + line(2.6, 0, R"("wait","group":1,"seq":2)");
  constexpr std::string_view kBytes = "0123456789{}\",:\\\n-.e ";
  std::mt19937 random(1);
  int refused = 0;
  for (int round = 0; round < 500; ++round) {
    std::string text = clean;
    text[random() % text.size()] = kBytes[random() % kBytes.size()];
    try {
      EXPECT_FALSE(reports_of(text).empty());
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 250);
}

}  // namespace
}  // namespace holdup::traces
