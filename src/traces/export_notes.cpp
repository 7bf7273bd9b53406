#include "traces/export_notes.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace holdup::analysis {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShedWorker, worker, counted, dropped, ended)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(WindowSpec, job, generation, workers, window, earliest, given_up,
                                                unanalysed, refused, ended, silent, missed, stated, missed_from,
                                                expired, refused_events, terminated, accepted, handed_over, version,
                                                shed, shed_workers, replaced, vanished, settings, ordered_objectives,
                                                fate, down_reason, cluster_away)
}  // namespace holdup::analysis

namespace holdup::traces {
namespace {

using nlohmann::json;

constexpr int kFirstVersionWithLastNote = 4;

std::string dump(const json& value) { return value.dump(-1, ' ', false, json::error_handler_t::replace); }

std::string line(WorkerId worker, const json& note, const segment::Names& names = {}) {
  const auto field = [](std::string_view key, const std::string& name) {
    return name.empty() ? "" : fmt::format(R"(,"{}":{})", key, quoted_json(name));
  };
  return fmt::format("{{\"worker\":{},\"ev\":\"name\"{}{}{},\"holdup\":{}}}\n", worker, field("name", names.worker),
                     field("process", names.process), field("host", names.host), dump(note));
}

Nanos time_in(const json& value, Nanos least = kEarliestTime) {
  const auto time = value.get<Nanos>();
  if (time < least || time >= kLatestTime) throw Error("a time in the export's note is out of range");
  return time;
}

// A number that does not fit its field would wrap around, so each must read back as it was written.
analysis::WindowSpec window_in(const json& note) {
  auto spec = note.get<analysis::WindowSpec>();
  const json read_back = spec;
  for (const auto& [field, value] : read_back.items()) {
    if (note.value(field, value) != value) throw Error(fmt::format("a window's {:?} is out of range", field));
  }
  return spec;
}

void apply_begin(WorkerId worker, const segment::Names& names, const json& begin, Trace& trace) {
  const auto activity = begin.at("activity").get<segment::Activity>();
  if (activity > segment::Activity::lost) throw Error("the export's note has an unknown activity");
  const std::uint32_t peer =
      segment::names_system(activity) ? trace.op(begin.value("for", "")) : begin.at("peer").get<std::uint32_t>();
  std::optional<segment::Detail> detail;
  if (begin.contains("detail")) {
    if (activity != segment::Activity::run && !segment::is_wait(activity))
      throw Error("the export's note has a detail of neither a run nor a wait");
    detail = {begin["detail"].at(0), begin["detail"].at(1), begin["detail"].at(2)};
  }
  trace.begin_life({worker, begin.at("incarnation")}, names, time_in(begin.at("t")),
                   {activity, trace.op(begin.at("op").get<std::string>()), peer, begin.at("value"),
                    time_in(begin.at("since"), 0), time_in(begin.at("period_since"), 0), detail});
}

}  // namespace

std::string quoted_json(std::string_view text) {
  const auto is_plain = [](char letter) { return letter >= ' ' && letter <= '~' && letter != '"' && letter != '\\'; };
  return std::ranges::all_of(text, is_plain) ? std::string(1, '"').append(text) + '"' : dump(text);
}

std::string first_note(std::string_view previous_report) {
  return line(0, {{"version", kExportVersion}, {"previous", previous_report}});
}

std::string window_note(const analysis::WindowSpec& spec) { return line(0, {{"window", nlohmann::json(spec)}}); }

std::string begin_note(const segment::Segment& segment, Incarnation incarnation) {
  const segment::State& state = segment.opening;
  const bool outside = segment::names_system(state.activity);
  json begin{{"t", slice_start(segment.header.slice)},
             {"incarnation", incarnation},
             {"activity", state.activity},
             {"op", segment.ops[state.op]},
             {outside ? "for" : "peer", outside ? json(segment.ops[state.peer]) : json(state.peer)},
             {"value", state.value},
             {"since", state.since},
             {"period_since", state.period_since}};
  if (state.detail) begin["detail"] = {state.detail->label, state.detail->peer, state.detail->value};
  return line(segment.header.key.worker, {{"begin", begin}}, segment.names);
}

std::string incarnation_note(segment::Key key) { return line(key.worker, {{"incarnation", key.incarnation}}); }

std::string clock_note(WorkerId worker, Nanos time, segment::Clock clock) {
  return line(worker, {{"clock", {{"t", time}, {"offset_ns", clock.offset}, {"uncertainty_ns", clock.uncertainty}}}});
}

std::string cease_note(WorkerId worker, Nanos time) { return line(worker, {{"cease", time}}); }

std::string last_note() { return line(0, {{"last", true}}); }

void apply_note(WorkerId worker, const segment::Names& names, std::string_view text, Trace& trace) try {
  // Making an integer of a number that is too large for one is undefined.
  const auto no_floats = [](int /*depth*/, json::parse_event_t /*event*/, const json& value) {
    if (value.is_number_float()) throw Error("a number in the export's note is not an integer of 64 bits");
    return true;
  };
  const json note = json::parse(text, no_floats);
  if (note.contains("version")) {
    if (const int version = note["version"]; version < 1 || version > kExportVersion) {
      throw Error(fmt::format("it is an export of version {}, and this holdup reads versions 1 to {}", version,
                              kExportVersion));
    }
    return trace.begin_export(note.at("previous"), note["version"] >= kFirstVersionWithLastNote);
  }
  if (!trace.is_export()) throw Error("the export's first line is missing");
  if (note.contains("last")) return trace.end_export();
  if (note.contains("window")) return trace.add_window(window_in(note["window"]));
  if (note.contains("begin")) return apply_begin(worker, names, note["begin"], trace);
  if (note.contains("incarnation")) return trace.select({worker, note["incarnation"]});
  if (note.contains("cease")) return trace.add({time_in(note["cease"]), worker, kCease});
  const json& clock = note.at("clock");
  trace.add(clock_change(time_in(clock.at("t")), worker,
                         {time_in(clock.at("offset_ns"), -kLatestTime), time_in(clock.at("uncertainty_ns"), 0)}));
} catch (const json::exception&) {
  throw Error("the field \"holdup\" is not a note that `holdup export` wrote");
}

}  // namespace holdup::traces
