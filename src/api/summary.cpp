#include "api/summary.hpp"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "analysis/engine.hpp"
#include "store/outline.hpp"

namespace holdup::api {
namespace {

Health health_of(simdjson::dom::element report) {
  simdjson::dom::object health;
  if (report["health"].get(health) != simdjson::SUCCESS) return {};
  const auto number = [&](const char* name) {
    double value = 0;
    return health[name].get(value) == simdjson::SUCCESS ? static_cast<float>(value) : -1;
  };
  const auto has = [&](const char* name) { return health[name].error() == simdjson::SUCCESS; };
  return {std::string(health["state"].get_string().value()),
          number("throughput"),
          number("latency"),
          number("since_output_ms"),
          has("keeps_up"),
          has("may_be_routine"),
          number("failed_checkpoints") >= analysis::kHarmfulFailures,
          std::max(number("failed_checkpoints"), 0.0F)};
}

// The job's, though the report may have rows for only a focus. An outline has their number in place of the rows.
std::size_t count_workers_in(simdjson::dom::element report) {
  if (report["focus"].is_object()) return report["focus"]["of"].get_uint64();
  const simdjson::dom::element workers = report["workers"];
  return workers.is_array() ? workers.get_array().size() : workers.get_uint64().value();
}

// If no worker runs, and some are silent: whether all of those were told to stop. A worker that the job
// carried on without has left, though reports still list it.
std::optional<bool> terminated_if_down(simdjson::dom::element report) {
  std::size_t silent = 0, terminated = 0, ended = 0;
  for (const simdjson::dom::element worker : report["missing"].get_array()) {
    std::string_view reason;
    if (worker["reason"].get(reason) == simdjson::SUCCESS && reason == "silent") ++silent;
    terminated += worker["terminated"].error() == simdjson::SUCCESS ? 1 : 0;
  }
  const auto in_focus = [&](const char* count) -> std::size_t {
    return report["focus"][count].is_uint64() ? report["focus"][count].get_uint64().value() : 0;
  };
  const auto written_off = report["state"]["written_off"];
  const std::size_t left =
      std::max({terminated, in_focus("written_off"), written_off.is_array() ? written_off.get_array().size() : 0});
  if (silent <= left && terminated == 0) return std::nullopt;
  const simdjson::dom::array workers = report["workers"].get_array();
  for (const simdjson::dom::element worker : workers)
    ended += worker["ended"].is_bool() || worker["absent"].is_bool() ? 1 : 0;
  if (silent + std::max(ended, in_focus("ended")) < count_workers_in(report)) return std::nullopt;
  return left >= silent;
}

Summary with_finding(Summary summary, const Json& finding) {
  summary.kind = finding.at("kind");
  summary.share = finding.value("share", 0.0F);
  summary.culprit = culprit(finding);
  summary.verdict = finding.dump();
  summary.incident = finding.value("incident", "");
  summary.standing = finding.value("standing", false);
  summary.is_lead = !finding.value("confirmed", true);
  summary.restart_helps = finding.value("restart_helps", false);
  summary.excess = finding.value("excess", 0.0F);
  summary.lost_ms = finding.value("lost_ms", std::int64_t{-1});
  return summary;
}

std::vector<OperatorFigures> operators_of(simdjson::dom::element report) {
  std::vector<OperatorFigures> operators;
  if (!report["operators"].is_array()) return operators;
  for (const simdjson::dom::element row : report["operators"].get_array()) {
    if (operators.size() == OperatorFigures::kMost) break;
    const auto figure = [&](const char* name) { return row[name].is_number() ? row[name].get_double().value() : -1; };
    operators.push_back({std::string(row["op"].get_string().value()), figure("share"), figure("busy"),
                         figure("records"), figure("ns_per_record")});
  }
  return operators;
}

}  // namespace

std::string culprit(const Json& verdict) {
  const auto field = [&](const char* name) {
    return verdict[name].is_string() ? verdict[name].get<std::string>() : verdict[name].dump();
  };
  const std::string kind = verdict.value("kind", "");
  if (verdict.contains("dependency")) return "dependency " + field("dependency");
  if (kind == "slow_operator" && verdict.contains("op")) return "operator " + field("op");
  if (verdict.contains("cycle")) return "a cycle of waits";
  if (verdict.contains("from") && verdict.contains("to"))
    return fmt::format("link {} -> {}", field("from"), field("to"));
  if (verdict.contains("from_host")) return fmt::format("link {} -> {}", field("from_host"), field("to_host"));
  for (const char* name : {"worker", "process", "host"}) {
    if (verdict.contains(name)) return fmt::format("{} {}", name, field(name));
  }
  if (kind == "starved") return "the input";
  if (verdict.contains("group")) return "collective " + field("group");
  return verdict.contains("op") ? "operator " + field("op") : "the job";
}

bool Summary::is_in_trouble() const {
  if (!against.has_objectives()) return loses_time();
  if (is_down()) return true;
  const auto is_covered = [](const ObjectiveState& each) { return each.is_measured || each.is_breached; };
  const bool has_crashed = kind == "restarting" || kind == "silent_worker";
  const bool has_stopped = health.state == "stopped" && !against.meets("progress");
  return (has_crashed || has_stopped || against.lacks_some || !std::ranges::all_of(against.objectives, is_covered)) &&
         loses_time();
}

std::string Summary::host() const {
  const Json finding = Json::parse(verdict, nullptr, false);
  return finding.is_object() && !finding.contains("machine_unsure") ? finding.value("host", "") : "";
}

Summary summarize(const std::string& report) {
  thread_local simdjson::dom::parser parser;
  const simdjson::dom::element root = parser.parse(report);
  analysis::check_report_version(root["version"].get_int64());
  const simdjson::dom::element verdict = root["verdict"];
  Summary summary{
      .window = root["window"].get_int64(),
      .generation = static_cast<std::uint32_t>(root["generation"].get_uint64()),
      .workers = static_cast<std::uint32_t>(count_workers_in(root)),
      .missing = static_cast<std::uint32_t>(root["missing"].get_array().size()),
      .events = root["events"].get_uint64(),
      .complete = root["complete"].get_bool(),
      .kind = std::string(verdict["kind"].get_string().value()),
      .health = health_of(root),
  };
  if (root["job_version"].is_string()) summary.job_version = root["job_version"].get_string().value();
  if (const auto change = root["last_change"]; change.is_object() && change["windows_ago"].get_int64().value() == 0)
    summary.change = change["kind"].get_string().value();
  summary.against = standing_in(root);
  summary.tells_of_missed = root["missed"].is_array();
  const std::optional<bool> terminated = terminated_if_down(root);
  summary.is_silent = summary.events == 0 && terminated == false;
  summary.is_terminated = terminated == true && summary.kind != "restarting";
  summary.has_vanished = summary.is_silent && root["vanished"].is_bool() && summary.kind != "restarting";
  for (const simdjson::dom::element activity : root["path"].get_array()) {
    const auto* kind = std::find(kPathKinds.begin(), kPathKinds.end() - 1, activity["kind"].get_string().value());
    summary.shares[kind - kPathKinds.begin()] += static_cast<float>(activity["share"].get_double());
  }
  summary.operators = operators_of(root);
  if (!is_finding(summary.kind)) return summary;
  const Json finding = Json::parse(simdjson::minify(verdict));
  Summary first = with_finding(summary, finding);
  if (finding.contains("second") && !first.incident.empty()) first.second = {with_finding(summary, finding["second"])};
  return first;
}

Summary summarize(const store::Published& report) {
  if (report.report_bytes() < store::kLargeReportBytes) return summarize(report.report());
  const std::string outline = store::read_outline(report);
  // Only the rows tell whether any worker runs beside silent ones.
  return summarize(outline.find(R"("reason":"silent")") == std::string::npos ? outline : report.report());
}

}  // namespace holdup::api
