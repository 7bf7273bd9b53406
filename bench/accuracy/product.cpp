#include "product.hpp"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.hpp"
#include "contradictions.hpp"
#include "segment/vitals.hpp"
#include "traces/playback.hpp"

namespace holdup::accuracy {
namespace {

using Json = nlohmann::ordered_json;

constexpr Nanos kEpoch = window_start(kFirstWindow);
constexpr const char* kWorkerFields[] = {"worker", "from", "to", "group"};
constexpr const char* kTextFields[] = {"kind", "op", "process", "host", "from_host", "to_host", "dependency"};

Verdict read_verdict(const nlohmann::json& report) {
  const nlohmann::json& given = report.at("verdict");
  Verdict verdict{.complete = report.at("complete"), .text = given.value("text", "")};
  for (const char* field : kTextFields) verdict.answer[field] = given.value(field, "");
  for (const char* field : kWorkerFields) verdict.answer[field] = given.contains(field) ? given[field].dump() : "";
  verdict.answer["cycle"] = fmt::format("{}", fmt::join(given.value("cycle", std::set<WorkerId>()), ","));
  verdict.gain = given.value("gain", 1.0);
  if (report.contains("health")) verdict.health = report["health"].at("state");
  if (given.contains("incident")) verdict.incident = given["incident"].dump();
  verdict.cause = given.value("cause", "");
  verdict.standing = given.value("standing", false);
  verdict.restart_helps = given.value("restart_helps", false);
  return verdict;
}

Json event_line(const Event& event) {
  Json line{{"t", kEpoch + event.time}, {"worker", event.worker}};
  const auto add = [&line](const Json& fields) { line.update(fields); };
  if (event.kind == Kind::run || segment::is_wait(event.kind)) {
    add({{"ev", event.kind == Kind::run ? "run" : "wait"}, {"op", op_name(event.label)}});
  }
  if (event.kind == Kind::run && event.value > 0) add({{"records", event.value}});
  if (event.kind == Kind::wait && event.peer > 0) add({{"for", kOpNames[event.peer]}});
  if (event.kind == traces::kSign) add({{"ev", "vitals"}, {segment::kSigns.at(event.label).name, event.value}});
  if (event.kind == Kind::wait_on) add({{"on", event.peer}});
  if (event.kind == Kind::wait_group) add({{"group", event.peer}, {"seq", event.value}});
  if (event.kind == Kind::send) add({{"ev", "send"}, {"to", event.peer}, {"ch", event.label}, {"seq", event.value}});
  if (event.kind == Kind::recv) add({{"ev", "recv"}, {"from", event.peer}, {"ch", event.label}, {"seq", event.value}});
  if (event.kind == Kind::output) add({{"ev", "output"}});
  if (event.kind == Kind::lost) add({{"ev", "lost"}, {"events", event.value}});
  if (event.kind == Kind::end) add({{"ev", "end"}});
  return line;
}

// A field that must be absent is null.
Json pattern(const Answer& answer) {
  Json fields = Json::object();
  for (const auto& [field, value] : answer) {
    const bool is_number = std::ranges::count(kWorkerFields, field) > 0;
    fields[field] = value.empty()      ? Json()
                    : field == "cycle" ? Json::parse("[[" + value + "]]")
                    : is_number        ? Json::parse(value)
                                       : Json(value);
  }
  return fields;
}

Json truth_file(const std::string& about, const std::vector<Interval>& intervals) {
  Json file{{"about", about}, {"intervals", Json::array()}};
  for (const Interval& interval : intervals) {
    Json accept = Json::array();
    for (const Answer& answer : interval.accept) accept.push_back(pattern(answer));
    file["intervals"].push_back({{"from_ns", kEpoch + window_start(interval.windows.first)},
                                 {"to_ns", kEpoch + window_start(interval.windows.end)},
                                 {"healthy", interval.healthy},
                                 {"accept", accept}});
  }
  return file;
}

}  // namespace

std::vector<Verdict> analyze(const Trial& trial) {
  traces::Trace trace;
  // In order, so that each one's label is its Op.
  for (std::size_t label = 0; label < kOpNames.size() + kSmallOps; ++label) trace.op(op_name(label));
  for (WorkerId worker = 0; trial.named && worker < trial.layout.workers(); ++worker) {
    trace.name(worker, {"", trial.layout.process_name(worker), trial.layout.host_name(worker)});
  }
  for (const Event& event : trial.recorded) {
    trace.add({kEpoch + event.time, event.worker, event.kind, event.label, event.peer, event.value});
  }
  trace.close();
  std::vector<Verdict> verdicts(trial.windows);
  traces::Pool pool(1);
  Proofreader proofreader;
  traces::analyze(trace, "accuracy", pool, [&](const std::string& line) {
    const auto report = nlohmann::json::parse(line);
    const WindowId window = report.at("window").get<WindowId>() - kFirstWindow;
    if (window < 0 || window >= trial.windows) return;
    verdicts[window] = read_verdict(report);
    verdicts[window].contradiction = proofreader.read(report);
  });
  return verdicts;
}

std::vector<Interval> intervals_of(const Trial& trial) {
  std::vector<Interval> intervals;
  WindowId healthy_end = trial.windows - trial.slack;
  for (const Truth& truth : trial.truths) {
    healthy_end = std::min(healthy_end, truth.allowed.first);
    if (!truth.owed.empty()) intervals.push_back({truth.owed, false, truth.injection.right});
  }
  if (healthy_end > trial.slack) intervals.push_back({{trial.slack, healthy_end}, true, {{{"kind", "none"}}}});
  return intervals;
}

void write_trial(const Trial& trial, const std::string& about, const std::vector<Interval>& intervals,
                 const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  std::ofstream trace(directory / "trace.jsonl"), truth(directory / "truth.json");
  for (WorkerId worker = 0; trial.named && worker < trial.layout.workers(); ++worker) {
    const Layout& layout = trial.layout;
    trace << Json{{"worker", worker},
                  {"ev", "name"},
                  {"process", layout.process_name(worker)},
                  {"host", layout.host_name(worker)}}
          << '\n';
  }
  for (const Event& event : trial.recorded) trace << event_line(event) << '\n';
  truth << truth_file(about, intervals).dump(1) << '\n';
  if (!trace.flush() || !truth.flush()) throw Error(fmt::format("cannot write to {}", directory.string()));
}

}  // namespace holdup::accuracy
