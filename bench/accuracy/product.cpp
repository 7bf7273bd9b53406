#include "product.hpp"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "contradictions.hpp"
#include "json_lines.hpp"
#include "sparse_numbers.hpp"
#include "traces/playback.hpp"

namespace holdup::accuracy {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kNumberFields[] = {"worker", "from", "to", "group", "partition"};
constexpr const char* kTextFields[] = {"kind", "op", "process", "host", "from_host", "to_host", "dependency"};

nlohmann::json in_own_numbers(const Trial& trial, nlohmann::json verdict) {
  for (const char* field : {"worker", "from", "to", "cycle"}) {
    if (!verdict.contains(field)) continue;
    for (nlohmann::json& number : verdict[field]) number = own_number(trial, number);  // a number is a range of one
  }
  return verdict;
}

Answer answer_in(const nlohmann::json& given) {
  Answer answer;
  for (const char* field : kTextFields) answer[field] = given.value(field, "");
  for (const char* field : kNumberFields) answer[field] = given.contains(field) ? given[field].dump() : "";
  answer["cycle"] = fmt::format("{}", fmt::join(given.value("cycle", std::set<WorkerId>()), ","));
  return answer;
}

Verdict read_verdict(const Trial& trial, const nlohmann::json& report) {
  const nlohmann::json given = in_own_numbers(trial, report.at("verdict"));
  Verdict verdict{.answer = answer_in(given), .complete = report.at("complete"), .text = given.value("text", "")};
  for (const nlohmann::json& suspect : report.value("suspects", nlohmann::json::array()))
    verdict.suspects.emplace_back(answer_in(in_own_numbers(trial, suspect)))["kind"] = suspect.at("text");
  verdict.gain = given.value("gain", 1.0);
  if (report.contains("health")) verdict.health = report["health"].at("state");
  if (given.contains("incident")) verdict.incident = given["incident"].dump();
  verdict.cause = given.value("cause", "");
  verdict.standing = given.value("standing", false);
  verdict.restart_helps = given.value("restart_helps", false);
  verdict.confirmed = given.value("confirmed", false);
  return verdict;
}

// Takes the reports on a trial, in order.
class Reader {
 public:
  explicit Reader(const Trial& trial) : trial_(trial), verdicts_(trial.windows) {}

  void read(std::string_view line) {
    const auto report = nlohmann::json::parse(line);
    const WindowId window = report.at("window").get<WindowId>() - kFirstWindow;
    if (window < 0 || window >= std::ssize(verdicts_)) return;
    verdicts_[window] = read_verdict(trial_, report);
    verdicts_[window].contradiction = proofreader_.read(report);
  }
  std::vector<Verdict> finish() { return std::move(verdicts_); }

 private:
  const Trial& trial_;
  std::vector<Verdict> verdicts_;
  Proofreader proofreader_;
};

void shed_slices(const Trial& trial, analysis::SealedWindow& window) {
  if (!trial.shed_in.has(window.spec.window - kFirstWindow)) return;
  window.spec.shed = trial.shed;
  std::map<WorkerId, bool> ended;
  for (std::vector<Blob>& segments : std::span(window.slices).first(trial.shed)) {
    for (const Blob& bytes : std::exchange(segments, {})) {
      const segment::Header header = segment::peek(bytes.view());
      ended[header.key.worker] = header.final;
    }
  }
  for (const auto& [worker, final] : ended) window.spec.shed_workers.push_back({.worker = worker, .ended = final});
}

// A field that must be absent is null.
Json pattern(const Answer& answer) {
  Json fields = Json::object();
  for (const auto& [field, value] : answer) {
    const bool is_number = std::ranges::count(kNumberFields, field) > 0;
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

void record(const Trial& trial, traces::Trace& trace) {
  if (trial.elastic) trace.make_elastic();
  // In order, so that each one's label is its Op.
  for (std::size_t label = 0; label < kOpNames.size() + kSmallOps; ++label) trace.op(op_name(label));
  for (WorkerId worker = 0; trial.named && worker < trial.layout.workers(); ++worker) {
    trace.name(shown_number(trial, worker), {"", trial.layout.process_name(worker), trial.layout.host_name(worker)});
  }
  for (const Event& recorded : trial.recorded) {
    const Event event = shown_event(trial, recorded);
    trace.add({kEpoch + event.time, event.worker, event.kind, event.label, event.peer, event.value});
  }
  trace.close();
}

std::vector<Verdict> analyze(const Trial& trial) {
  traces::Trace trace;
  record(trial, trace);
  traces::Pool pool(1);
  Reader reader(trial);
  traces::analyze(
      trace, "accuracy", pool, [&](const std::string& line) { reader.read(line); },
      std::bind_front(shed_slices, std::cref(trial)));
  return reader.finish();
}

std::vector<Verdict> analyze_with(const std::string& program, const Trial& trial) {
  traces::ScratchFile input, output;
  input.append(as_json_lines(trial));
  const Descriptor from(input.duplicate()), to(output.duplicate());
  ::lseek(from.number(), 0, SEEK_SET);
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, from.number(), STDIN_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, to.number(), STDOUT_FILENO);
  const char* arguments[] = {program.c_str(), "analyze", "-", "--json", "--threads", "1", nullptr};
  pid_t child = 0;
  int status = ::posix_spawn(&child, program.c_str(), &actions, nullptr, const_cast<char**>(arguments), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (status != 0 || ::waitpid(child, &status, 0) < 0 || status != 0) throw Error(fmt::format("{} failed", program));
  std::string reports;
  output.read({0, static_cast<std::size_t>(::lseek(to.number(), 0, SEEK_END))}, reports);
  Reader reader(trial);
  std::istringstream lines(reports);
  for (std::string line; std::getline(lines, line);) reader.read(line);
  return reader.finish();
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
  trace << as_json_lines(trial);
  truth << truth_file(about, intervals).dump(1) << '\n';
  if (!trace.flush() || !truth.flush()) throw Error(fmt::format("cannot write to {}", directory.string()));
}

}  // namespace holdup::accuracy
