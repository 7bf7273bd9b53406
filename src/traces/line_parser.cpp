#include "traces/line_parser.hpp"

#include <fmt/core.h>
#include <simdjson.h>

#include <array>
#include <unordered_map>

#include "base/error.hpp"
#include "traces/trace.hpp"

namespace holdup::traces {
namespace {

using segment::Kind;
using simdjson::dom::element;

static_assert(kParserPadding >= simdjson::SIMDJSON_PADDING);

enum Field { t, worker, ev, op, seq, ch, to, from, records, on, group, events, name, process, host, note, kFields };
constexpr std::array<std::string_view, kFields> kFieldNames = {"t",    "worker",  "ev",      "op",    "seq",   "ch",
                                                               "to",   "from",    "records", "on",    "group", "events",
                                                               "name", "process", "host",    "holdup"};

std::string shown(element value) {
  constexpr std::size_t kShownBytes = 40;
  const std::string text = simdjson::minify(value);
  return text.size() <= kShownBytes ? text : "a long value";
}

std::string_view unit_of(double time) {
  if (time >= 1e9 && time < 1e10) return "it looks like seconds";
  if (time >= 1e12 && time < 1e13) return "it looks like milliseconds";
  if (time >= 1e15 && time < 1e16) return "it looks like microseconds";
  if (time < kEarliestTime) return "it is before 1973, so it counts from another start or in another unit";
  return time < kLatestTime ? "it must be written as a whole number" : "it is after 2116";
}

// The known fields of one line. A field that is null counts as absent.
class Line {
 public:
  explicit Line(simdjson::dom::object object) {
    for (const auto [key, value] : object) {
      const auto field = std::ranges::find(kFieldNames, key) - kFieldNames.begin();
      if (field == kFields || value.is_null()) continue;
      if (has(static_cast<Field>(field))) throw Error(fmt::format("\"{}\" appears twice", key));
      values_[field] = value;
      present_ |= 1U << field;
    }
  }

  bool has(Field field) const { return (present_ >> field & 1U) != 0; }
  element value(Field field) const {
    if (!has(field)) throw Error(fmt::format("\"{}\" is missing", kFieldNames[field]));
    return values_[field];
  }
  template <class Number>
  Number number(Field field) const {
    constexpr std::uint64_t kMax = std::numeric_limits<Number>::max();
    if (std::uint64_t whole = 0; !value(field).get(whole) && whole <= kMax) return static_cast<Number>(whole);
    // Tools that keep a column with gaps as floating point write 64 as 64.0.
    if (double real = 0; !value(field).get(real) && real >= 0 && real <= std::min<double>(kMax, 0x1p53)) {
      if (real == static_cast<double>(static_cast<Number>(real))) return static_cast<Number>(real);
    }
    throw Error(fmt::format("\"{}\" is {}, and must be a whole number from 0 to {}", kFieldNames[field],
                            shown(value(field)), kMax));
  }
  template <class Number>
  Number number_or_zero(Field field) const {
    return has(field) ? number<Number>(field) : 0;
  }
  std::string_view text(Field field) const {
    if (std::string_view text; !value(field).get(text)) return text;
    throw Error(fmt::format("\"{}\" is {}, and must be a string", kFieldNames[field], shown(value(field))));
  }
  std::string_view text_or_empty(Field field) const { return has(field) ? text(field) : ""; }
  Nanos time() const {
    if (Nanos ns = 0; !value(t).get(ns) && ns >= kEarliestTime && ns < kLatestTime) return ns;
    double real = 0;
    throw Error(fmt::format("\"t\" is {}: {}; times are integer nanoseconds since the Unix epoch", shown(value(t)),
                            value(t).get(real) ? "it is not a number" : unit_of(real)));
  }

 private:
  std::array<element, kFields> values_;
  std::uint32_t present_ = 0;
};

class Parser {
 public:
  explicit Parser(ParsedLines& into) : into_(into) {}

  void parse(std::string_view text) {
    element root;
    const simdjson::error_code code = json_.parse(text.data(), text.size(), false).get(root);
    if (code == simdjson::EMPTY) return;
    if (code == simdjson::UTF8_ERROR) throw Error("it is not UTF-8 text");
    if (code == simdjson::NUMBER_ERROR) throw Error("a number is malformed or too large");
    if (code != simdjson::SUCCESS || !root.is_object()) {
      throw Error("it is not one whole JSON object; a trace has one on each line");
    }
    const Line line(root.get_object().value_unsafe());
    const std::string_view kind = line.text(ev);
    if (kind == "name") return add_naming(line);
    Event event{line.time(), line.number<WorkerId>(worker)};
    describe(line, kind, event);
    into_.events.push_back(event);
    into_.event_lines.push_back(into_.lines);
  }

 private:
  void add_naming(const Line& line) {
    const auto text = [&](Field field) { return std::string(line.text_or_empty(field)); };
    into_.namings.push_back({into_.events.size(),
                             into_.lines,
                             line.number<WorkerId>(worker),
                             {text(name), text(process), text(host)},
                             line.has(note) ? simdjson::minify(line.value(note)) : ""});
  }

  void describe(const Line& line, std::string_view kind, Event& event) {
    if (kind == "send" || kind == "recv") {
      event.kind = kind == "send" ? Kind::send : Kind::recv;
      event.peer = line.number<WorkerId>(kind == "send" ? to : from);
      event.label = line.number<std::uint32_t>(ch);
      event.value = line.number<std::uint64_t>(seq);
    } else if (kind == "run") {
      event.label = intern(line.text(op));
      event.value = line.number_or_zero<std::uint64_t>(records);
    } else if (kind == "wait") {
      describe_wait(line, event);
    } else if (kind == "output" || kind == "end") {
      event.kind = kind == "end" ? Kind::end : Kind::output;
    } else if (kind == "records") {
      event.kind = Kind::records;
      event.value = line.number<std::uint64_t>(records);
    } else if (kind == "lost") {
      event.kind = Kind::lost;
      event.value = line.number_or_zero<std::uint64_t>(events);
    } else {
      throw Error(fmt::format("\"ev\" is {}, and must be run, wait, send, recv, output, records, lost, end or name",
                              shown(line.value(ev))));
    }
  }

  void describe_wait(const Line& line, Event& event) {
    if (line.has(on) && line.has(group)) throw Error(R"(a wait has both "on" and "group")");
    event.kind = Kind::wait;
    event.label = intern(line.text_or_empty(op));
    if (line.has(on)) {
      event.kind = Kind::wait_on;
      event.peer = line.number<WorkerId>(on);
    } else if (line.has(group)) {
      event.kind = Kind::wait_group;
      event.peer = line.number<std::uint32_t>(group);
      event.value = line.number<std::uint64_t>(seq);
    }
  }

  segment::OpId intern(std::string_view op) {
    const auto [found, is_new] = op_ids_.try_emplace(std::string(op), into_.ops.size());
    if (is_new) into_.ops.push_back({found->first, into_.lines});
    return found->second;
  }

  ParsedLines& into_;
  simdjson::dom::parser json_;
  std::unordered_map<std::string, segment::OpId> op_ids_;
};

}  // namespace

void parse_lines(std::string_view text, ParsedLines& into) {
  into.events.clear();
  into.event_lines.clear();
  into.ops.clear();
  into.namings.clear();
  into.lines = 0;
  into.fault.reset();
  Parser parser(into);
  try {
    for (; !text.empty(); ++into.lines) {
      const std::size_t size = std::min(text.find('\n'), text.size());
      std::string_view line = text.substr(0, size);
      text.remove_prefix(std::min(size + 1, text.size()));
      // Files that were joined together have a byte-order mark where each began.
      if (constexpr std::string_view kMark = "\xEF\xBB\xBF"; line.starts_with(kMark)) line.remove_prefix(kMark.size());
      parser.parse(line);
    }
  } catch (const Error& error) {
    into.fault = error.what();
  }
}

}  // namespace holdup::traces
