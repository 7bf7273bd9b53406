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

// Of the workers that a report lists.
struct Silence {
  explicit Silence(simdjson::dom::element report) {
    for (const simdjson::dom::element worker : report["missing"].get_array()) {
      std::string_view reason;
      if (worker["reason"].get(reason) == simdjson::SUCCESS && reason == "silent") ++silent;
      terminated += worker["terminated"].error() == simdjson::SUCCESS ? 1 : 0;
    }
  }

  std::size_t silent = 0, terminated = 0;
};

// The reports of earlier engines state none, and show it only if every worker is silent.
Fate fate_in(simdjson::dom::element report, const Silence& silence, const Summary& summary) {
  constexpr std::int64_t kFirstEngineWithFate = 9;
  if (std::string_view name; report["fate"].get(name) == simdjson::SUCCESS) {
    const auto* found = std::ranges::find(kFateNames, name);
    return found == kFateNames.end() ? Fate::none : static_cast<Fate>(found - kFateNames.begin());
  }
  const bool is_old = !report["engine"].is_int64() || report["engine"].get_int64().value() < kFirstEngineWithFate;
  if (!is_old || summary.events > 0 || silence.silent == 0 || silence.silent < summary.workers) return Fate::none;
  if (silence.terminated == silence.silent) return Fate::stopped;
  return report["vanished"].is_bool() ? Fate::vanished : Fate::down;
}

// A run that does not return, or a wait for an outside system or in a cycle. A `progress` objective whose clock is
// running says for how long that may last.
bool shows_stuck_worker(const Json& finding, const Standing& against) {
  constexpr double kStuckAfterMs = 10'000;
  const Json evidence = finding.value("evidence", Json::array());
  if (evidence.empty() || !finding.value("confirmed", true) || finding.value("standing", false)) return false;
  const std::string measure = evidence[0].value("measure", ""), kind = finding.at("kind");
  const bool waits = measure == "waited_ms" && (kind == "slow_dependency" || kind == "stalled");
  if (measure != "running_ms" && measure != "looping_ms" && !waits) return false;
  const auto progress = against.measures.find("progress");
  const bool is_timed =
      against.meets("progress") && progress != against.measures.end() && 2 * progress->second * 1e3 >= kStuckAfterMs;
  return evidence[0].value("value", 0.0) >= kStuckAfterMs && !is_timed;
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
  summary.is_unseen = root["cluster_away"].is_bool();
  const Silence silence(root);
  summary.fate = fate_in(root, silence, summary);
  summary.is_silent = summary.events == 0 && silence.silent > silence.terminated &&
                      (summary.fate == Fate::down || is_untold(summary.fate));
  summary.is_terminated = is_meant(summary.fate);
  summary.has_vanished = summary.is_silent && is_untold(summary.fate);
  for (const simdjson::dom::element activity : root["path"].get_array()) {
    const auto* kind = std::find(kPathKinds.begin(), kPathKinds.end() - 1, activity["kind"].get_string().value());
    summary.shares[kind - kPathKinds.begin()] += static_cast<float>(activity["share"].get_double());
  }
  summary.operators = operators_of(root);
  if (!is_finding(summary.kind)) return summary;
  const Json finding = Json::parse(simdjson::minify(verdict));
  summary.is_stuck = shows_stuck_worker(finding, summary.against) ||
                     (finding.contains("second") && shows_stuck_worker(finding["second"], summary.against));
  Summary first = with_finding(summary, finding);
  if (finding.contains("second") && !first.incident.empty()) first.second = {with_finding(summary, finding["second"])};
  return first;
}

Summary summarize(const store::Published& report) {
  return summarize(report.report_bytes() < store::kLargeReportBytes ? report.report() : store::read_outline(report));
}

Summary with_fate(Summary summary) {
  if (summary.fate != Fate::none) return summary;
  if (summary.is_terminated) summary.fate = Fate::stopped;
  if (summary.is_silent) summary.fate = summary.has_vanished ? Fate::vanished : Fate::down;
  return summary;
}

}  // namespace holdup::api
