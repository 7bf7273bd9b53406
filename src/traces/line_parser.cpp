#include "traces/line_parser.hpp"

#include <fmt/core.h>
#include <simdjson.h>

#include <array>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "base/parse.hpp"
#include "segment/details.hpp"
#include "traces/field_order.hpp"
#include "traces/line_shapes.hpp"
#include "traces/sample_fields.hpp"

namespace holdup::traces {
namespace {

using namespace field;
using segment::Kind;
using simdjson::dom::element;

static_assert(kParserPadding >= simdjson::SIMDJSON_PADDING && kParserPadding >= LineShapes::kReadAheadBytes);

std::string shown(element value) {
  constexpr std::size_t kShownBytes = 40;
  const std::string text = simdjson::minify(value);
  return text.size() <= kShownBytes ? text : "a long value";
}

[[noreturn]] void refuse_value(std::string_view key, element value, std::string_view rule) {
  throw Error(fmt::format("\"{}\" is {}, and {}", key, shown(value), rule));
}

std::uint64_t whole_number(std::string_view key, element value, std::uint64_t largest) {
  if (std::uint64_t whole = 0; !value.get(whole) && whole <= largest) return whole;
  // Tools that keep a column with gaps as floating point write 64 as 64.0.
  if (double real = 0; !value.get(real) && real >= 0 && real == std::floor(real) &&
                       real <= static_cast<double>(std::min<std::uint64_t>(largest, 1ULL << 53U))) {
    return static_cast<std::uint64_t>(real);
  }
  refuse_value(key, value, fmt::format("must be a whole number from 0 to {}", largest));
}

std::string_view string_in(std::string_view key, element value) {
  if (std::string_view text; !value.get(text)) return text;
  refuse_value(key, value, "must be a string");
}

std::string_view unit_of(double time) {
  if (time >= 1e9 && time < 1e10) return "it looks like seconds";
  if (time >= 1e12 && time < 1e13) return "it looks like milliseconds";
  if (time >= 1e15 && time < 1e16) return "it looks like microseconds";
  if (time < kEarliestTime) return "it is before 1973, so it counts from another start or in another unit";
  return time < kLatestTime ? "it has a point or an exponent, which loses digits" : "it is after 2116";
}

std::string why_not_json(std::string_view text, simdjson::error_code code) {
  constexpr std::string_view kSpace = " \t\r";
  const std::size_t first = text.find_first_not_of(kSpace), last = text.find_last_not_of(kSpace);
  if (code == simdjson::UTF8_ERROR || text.find('\0') != text.npos) return "it is not UTF-8 text, plain or in gzip";
  if (text.find("}\r{") != text.npos) return "its lines end in a bare carriage return, and must end in a line feed";
  if (text[first] == '[') return "it begins an array, but a trace has one object on each line, as `jq -c '.[]'` writes";
  if (text[first] != '{') return "it does not begin with {, and a trace has only JSON objects, one on each line";
  if (text[last] != '}') return "it does not end with }: it was cut short, or is not one whole JSON object";
  if (code == simdjson::NUMBER_ERROR) return "a number is malformed or too large";
  return fmt::format("it is not one JSON object: {}", simdjson::error_message(code));
}

// Whether it is safe to write out again, which takes a frame of the stack for each level.
bool is_shallow(std::string_view text) {
  return std::cmp_less(std::ranges::count(text, '[') + std::ranges::count(text, '{'), simdjson::DEFAULT_MAX_DEPTH);
}

// The known fields of one line. A field that is null counts as absent.
class JsonLine {
 public:
  explicit JsonLine(simdjson::dom::object object) {
    for (const auto [key, value] : object) {
      const Field field = named(key);
      if (field == kCount || value.is_null()) continue;
      if (has(field)) throw Error(fmt::format("\"{}\" appears twice", key));
      values_[field] = value;
      present_ |= 1U << field;
    }
  }

  bool has(Field field) const { return (present_ >> field & 1U) != 0; }
  element value(Field field) const {
    if (!has(field)) throw Error(fmt::format("\"{}\" is missing", kNames[field]));
    return values_[field];
  }
  template <class Number>
  Number number(Field field) const {
    return static_cast<Number>(whole_number(kNames[field], value(field), std::numeric_limits<Number>::max()));
  }
  std::string_view text(Field field) const { return string_in(kNames[field], value(field)); }
  [[noreturn]] void refuse(Field field, std::string_view rule) const {
    refuse_value(kNames[field], value(field), rule);
  }
  Nanos time(Field field = t, Nanos earliest = kEarliestTime) const {
    if (Nanos ns = 0; !value(field).get(ns) && ns >= earliest && ns < kLatestTime) return ns;
    double real = 0;
    throw Error(fmt::format("\"{}\" is {}: {}; times are integer nanoseconds since the Unix epoch", kNames[field],
                            shown(value(field)), value(field).get(real) ? "it is not a JSON number" : unit_of(real)));
  }

 private:
  std::array<element, kCount> values_;
  std::uint32_t present_ = 0;
};

// The first bytes of an operator's name, which tell most apart, without a call. kBytes must be readable at its start.
struct NameStart {
  static constexpr std::size_t kBytes = 16;

  explicit NameStart(std::string_view name) : size(name.size()) {
    static constexpr auto kMasks = [] {
      std::array<char, 2 * kBytes> masks{};
      std::fill_n(masks.begin(), kBytes, -1);
      return masks;
    }();
    const char* const mask = &kMasks[kBytes - std::min(size, kBytes)];
    for (std::size_t i = 0; i < words.size(); ++i) {
      words[i] = from_raw<std::uint64_t>({name.data() + 8 * i, 8}) & from_raw<std::uint64_t>({mask + 8 * i, 8});
    }
  }
  bool is_whole() const { return size <= kBytes; }
  bool operator==(const NameStart& other) const {
    return ((words[0] ^ other.words[0]) | (words[1] ^ other.words[1]) | (size ^ other.size)) == 0;
  }

  std::array<std::uint64_t, kBytes / 8> words{};
  std::size_t size = 0;
};
constexpr std::array<char, NameStart::kBytes> kPadding{};
constexpr std::string_view kNoName(kPadding.data(), 0);

class Parser {
 public:
  Parser(ParsedLines& into, LineShapes& shapes) : into_(into), shapes_(shapes) {}

  // Returns where the next line starts.
  const char* parse(const char* start, const char* end) {
    if (const char* next = shapes_.match(start)) {
      const Event event = describe(shapes_, shapes_.kind());
      const std::optional<Event> detail = detail_beside(event, shapes_);
      if (shapes_.fits()) {
        add(event, shapes_);
        if (detail) add(*detail);
        return next;
      }
    }
    std::string_view line(start, end);
    line = line.substr(0, line.find('\n'));
    // Files that were joined together have a byte-order mark where each began.
    parse_json(without_mark(line));
    return line.end() + 1;
  }

 private:
  // A newline follows the text.
  [[gnu::noinline]] void parse_json(std::string_view text) {
    element root;
    simdjson::error_code code = json_.parse(text.data(), text.size(), false).get(root);
    // simdjson refuses an integer of over 64 bits, even in a field that nobody reads. This turns it into a real.
    const bool may_widen = code == simdjson::NUMBER_ERROR && is_shallow(text);
    const nlohmann::json widened = may_widen ? nlohmann::json::parse(text, nullptr, false) : nullptr;
    if (widened.is_object()) code = json_.parse(widened.dump()).get(root);
    if (code == simdjson::EMPTY) return;
    if (code != simdjson::SUCCESS || !root.is_object()) throw Error(why_not_json(text, code));
    const JsonLine line(root.get_object().value_unsafe());
    const std::string_view kind = line.text(ev);
    if (kind == "name") return add_naming(line);
    if (kind == "job") return describe_job(root.get_object().value_unsafe());
    if (!line.has(t) && (line.has(name) || line.has(process) || line.has(host))) {
      line.refuse(ev, "must be name in a line with names and no \"t\"");
    }
    if (kind == "vitals") return add_vitals(line, root.get_object().value_unsafe());
    const Event event = describe(line, kind.size() < 8 && !kind.ends_with('\0') ? word_of(kind) : 0);
    const std::optional<Event> detail = detail_beside(event, line);
    add(event, line);
    if (detail) add(*detail);
    if (widened.is_null()) shapes_.learn({text.data(), text.size() + 1}, root.get_object().value_unsafe());
  }

  void add_naming(const JsonLine& line) {
    const auto text = [&](Field field) { return std::string(line.has(field) ? line.text(field) : ""); };
    into_.namings.push_back({into_.events.size(),
                             into_.lines,
                             line.number<WorkerId>(worker),
                             {text(name), text(process), text(host)},
                             line.has(note) ? simdjson::minify(line.value(note)) : ""});
  }

  void describe_job(simdjson::dom::object object) {
    element value;
    if (object["elastic"].get(value) != simdjson::SUCCESS || value.is_null()) return;
    if (!value.is_bool()) refuse_value("elastic", value, "must be true or false");
    if (value.get_bool().value_unsafe())
      into_.namings.push_back({.events_before = into_.events.size(), .line = into_.lines, .makes_elastic = true});
  }

  // Each sign becomes an event of its own.
  void add_vitals(const JsonLine& line, simdjson::dom::object object) {
    const Nanos time = line.time();
    const auto id = line.number<WorkerId>(worker);
    const auto add_text = [&](std::string text, FrameText holds) {
      into_.frames.push_back({std::move(text), into_.lines, holds});
      add({time, id, kFrame, static_cast<std::uint32_t>(into_.frames.size() - 1), 0, holds});
    };
    if (object["stack"].error() == simdjson::SUCCESS || object["keys"].error() == simdjson::SUCCESS)
      add_text(packed_samples(simdjson::minify(object)), kPackedSamples);
    for (const auto [key, value] : object) {
      if (value.is_null()) continue;
      if (key == "frame") add_text(std::string(string_in(key, value)), kOneFrame);
      if (key == "planned") add_text(packed_mark(simdjson::minify(object)), kPackedMark);
      if (key == "transfers") add_text(packed_transfers(simdjson::minify(object)), kPackedTransfers);
      const auto* const sign = std::ranges::find(segment::kSigns, key, &segment::SignField::name);
      if (sign == segment::kSigns.end()) continue;
      add({time, id, kSign, segment::sign_number(sign->member), 0, whole_number(key, value, segment::kMaxSign)});
    }
  }

  template <class Line>
  static Event describe_output(Nanos time, WorkerId id, Line& line) {
    // An export may have an input of any age, however early its own times are.
    const Nanos input = line.has(input_t) ? line.time(input_t, kEarliestTime - segment::kMaxInputAge) : 0;
    const auto [label, peer, value] = segment::output_fields(
        {line.has(records) ? line.template number<std::uint64_t>(records) : 0, segment::age_of(input, time)});
    return {time, id, Kind::output, label, peer, value};
  }

  template <class Line>
  static Event describe_task(Nanos time, WorkerId id, Line& line) {
    const auto told = [&](Field field) { return line.has(field) ? line.template number<std::int64_t>(field) : -1; };
    const auto [label, peer, value] = segment::task_fields({told(partition), told(field::round)});
    return {time, id, Kind::task, label, peer, value};
  }

  // In a wait for a group, "seq" is the group's.
  template <class Line>
  static Event describe_awaits(Nanos time, WorkerId id, Line& line) {
    return {time,
            id,
            Kind::awaits,
            line.has(ch) ? line.template number<std::uint32_t>(ch) : 0,
            line.template number<WorkerId>(from),
            line.has(seq) && !line.has(group) ? line.template number<std::uint64_t>(seq) : segment::kNextSeq};
  }

  // The line of a run or a wait may hold its detail too.
  template <class Line>
  static std::optional<Event> detail_beside(const Event& event, Line& line) {
    if (line.has(from) && segment::is_wait(event.kind)) return describe_awaits(event.time, event.worker, line);
    if ((line.has(partition) || line.has(field::round)) && event.kind == Kind::run)
      return describe_task(event.time, event.worker, line);
    return std::nullopt;
  }

  // The event, but for its names. `kind` is the word of its "ev".
  template <class Line>
  static Event describe(Line& line, std::uint64_t kind) {
    const auto small = [&](Field field) { return line.template number<std::uint32_t>(field); };
    const auto large = [&](Field field) { return line.template number<std::uint64_t>(field); };
    const Nanos time = line.time();
    const WorkerId id = small(worker);
    switch (kind) {
      case word_of("send"):
        return {time, id, Kind::send, small(ch), small(to), large(seq)};
      case word_of("recv"):
        return {time, id, Kind::recv, small(ch), small(from), large(seq)};
      case word_of("run"):
        line.text(op);
        return {time, id, Kind::run, 0, 0, line.has(records) ? large(records) : 0};
      case word_of("wait"):
        if (line.has(op)) line.text(op);
        if (line.has(on) && line.has(group)) line.refuse(on, "a wait for a group is on no worker");
        if (line.has(field::system) && (line.has(on) || line.has(group))) {
          line.refuse(field::system, "a wait for an outside system is on no worker and in no group");
        }
        if (line.has(field::system)) line.text(field::system);
        if (line.has(on)) return {time, id, Kind::wait_on, 0, small(on)};
        if (line.has(group)) return {time, id, Kind::wait_group, 0, small(group), large(seq)};
        return {time, id, Kind::wait};
      case word_of("output"):
        return describe_output(time, id, line);
      case word_of("task"):
        return describe_task(time, id, line);
      case word_of("awaits"):
        return describe_awaits(time, id, line);
      case word_of("records"):
        return {time, id, Kind::records, 0, 0, large(records)};
      case word_of("lost"):
        return {time, id, Kind::lost, 0, 0, line.has(events) ? large(events) : 0};
      case word_of("backlog"):
        return {time, id, kSign, segment::sign_number(&segment::Vitals::backlog), 0, large(records)};
      case word_of("end"):
        return {time, id, Kind::end};
      default:
        line.refuse(
            ev,
            "must be run, wait, send, recv, output, records, task, awaits, backlog, vitals, lost, end, name or job");
        return {};
    }
  }

  template <class Line>
  void add(Event event, Line& line) {
    if (segment::names_op(event.kind)) event.label = intern(line.has(op) ? line.text(op) : kNoName);
    if (line.has(field::system) && segment::names_system(event.kind)) event.peer = intern(line.text(field::system)) + 1;
    add(event);
  }

  void add(const Event& event) {
    into_.events.push_back(event);
    into_.event_lines.push_back(into_.lines);
  }

  segment::OpId intern(std::string_view op_name) {
    const NameStart start(op_name);
    const std::uint64_t key = start.is_whole() ? start.words[0] + 3 * start.words[1] : hash(op_name);
    segment::OpId& recent = recent_ops_[key * 0x9E3779B97F4A7C15U >> (64 - kRecentBits)];
    if (recent < starts_.size() && starts_[recent] == start && (start.is_whole() || into_.ops[recent].name == op_name))
      return recent;
    return recent = look_up(op_name);
  }

  [[gnu::noinline]] segment::OpId look_up(std::string_view op_name) {
    const auto [found, is_new] = op_ids_.try_emplace(std::string(op_name), into_.ops.size());
    if (is_new) {
      into_.ops.push_back({found->first, into_.lines});
      starts_.emplace_back(op_name);
    }
    return found->second;
  }

  static constexpr unsigned kRecentBits = 10;

  ParsedLines& into_;
  LineShapes& shapes_;
  simdjson::dom::parser json_;
  std::map<std::string, segment::OpId> op_ids_;
  std::vector<NameStart> starts_;                              // of the operators
  std::array<segment::OpId, 1U << kRecentBits> recent_ops_{};  // by the hash of the name
};

void parse_as_written(std::string_view text, LineShapes& shapes, ParsedLines& into) {
  into.events.clear();
  into.event_lines.clear();
  into.ops.clear();
  into.frames.clear();
  into.namings.clear();
  into.lines = 0;
  into.fault.reset();
  Parser parser(into, shapes);
  try {
    for (const char* at = text.begin(); at != text.end(); ++into.lines) at = parser.parse(at, text.end());
  } catch (const Error& error) {
    into.fault = error.what();
  }
}

}  // namespace

void parse_lines(std::string_view text, ParsedLines& into) {
  thread_local LineShapes shapes;
  thread_local std::string room;
  shapes.renew();
  if (shapes.has_overflowed()) parse_as_written(order_fields(text, room), shapes, into);
  // A complaint must be about the line that the user sees.
  if (!shapes.has_overflowed() || into.fault) parse_as_written(text, shapes, into);
}

}  // namespace holdup::traces
