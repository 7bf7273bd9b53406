#include "contradictions.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace holdup::accuracy {
namespace {

using Report = nlohmann::json;

constexpr double kUsualThroughput = 0.9;
// By how much a loss of time may exceed the loss of throughput: a tenth, and the rounding of both.
constexpr double kSlack = 0.115;
// A backlog grows if it has risen for this many windows, by more than the job reads in one.
constexpr int kRises = 5;

bool says(const Report& finding, std::initializer_list<std::string_view> phrases) {
  const std::string words = finding.value("text", "") + " " + finding.value("advice", "");
  return std::ranges::any_of(phrases, [&](std::string_view phrase) { return words.find(phrase) != std::string::npos; });
}

bool shows_no_difference(const Report& finding) {
  return says(finding, {"takes 0.", "takes 1.0x", "gets 0.", "gets 1.0x", "stops for 0 "});
}

bool has_a_senseless_factor(const Report& finding) {
  const std::string text = finding.value("text", "");
  return std::ranges::any_of(std::array{"x longer", "x the "}, [&](const char* phrase) {
    const std::size_t end = text.find(phrase);
    return end != std::string::npos && end - text.find_last_not_of("0123456789", end - 1) > 4;
  });
}

// What the advice about a finding says against the finding itself, or against another of the report's; or "".
std::string fault_in_advice(const Report& finding, const Report& findings) {
  const std::string advice = finding.value("advice", ""), host = finding.value("host", "");
  const bool unsure = finding.value("machine_unsure", false);
  if (finding.value("restart_helps", false) &&
      (unsure || !finding.value("confirmed", true) || says(finding, {"restart will not help"})))
    return "advises a restart that the finding does not bear out";
  if (unsure && !host.empty() && advice.find(" " + host) != std::string::npos)
    return "names the host of an unsure machine";
  const auto is_left_alone = [&](const Report& other) {
    const std::string kind = other.value("kind", "");
    if (!other.contains("worker") || (kind != "slow_worker" && kind != "skew")) return false;
    return advice.find(fmt::format("Leave {} alone", other.value("name", "worker " + other["worker"].dump()))) !=
           std::string::npos;
  };
  return std::ranges::any_of(findings, is_left_alone) ? "leaves a culprit alone" : "";
}

// A suspect may say more closely where the fault is, but not that it is elsewhere.
bool suspects_another_place(const Report& report) {
  const Report& verdict = report.at("verdict");
  if (!verdict.value("confirmed", false) || !report.contains("suspects")) return false;
  const Report first = report["suspects"].empty() ? Report::object() : report["suspects"][0];
  return std::ranges::any_of(
      std::array{"worker", "process", "host", "op", "dependency", "from", "to", "from_host", "to_host"},
      [&](const char* field) {
        return verdict.contains(field) && verdict[field] != "" && verdict[field] != first.value(field, Report());
      });
}

}  // namespace

bool Proofreader::backlog_grows(const Report& report) {
  std::int64_t backlog = 0, read = 0;
  for (const Report& worker : report.at("workers")) {
    backlog += worker.value("backlog", std::int64_t{0});
    read += worker.contains("backlog") ? worker.value("records", std::int64_t{0}) : 0;
  }
  rises_ = backlog > std::exchange(backlog_, backlog) ? rises_ + 1 : 0;
  if (rises_ <= 1) first_backlog_ = backlog;
  return rises_ > kRises && backlog - first_backlog_ > read;
}

std::string Proofreader::read(const Report& report) {
  const Report &verdict = report.at("verdict"), &health = report.at("health");
  const std::string kind = verdict.at("kind"), state = health.at("state");
  const auto beside = [&](std::string_view fact) {
    return fmt::format("`{}`, `{}` and \"{}\" beside {}", state, kind, verdict.value("text", ""), fact);
  };
  const bool falls_behind = backlog_grows(report);
  if (says(verdict, {"could not judge"})) return "the judge failed";
  if (suspects_another_place(report)) return beside("a first suspect in another place");
  const bool all_clear = says(verdict, {"nothing to fix", "keeps up", "holds the job up"});
  if ((state == "stopped" || says(verdict, {"The job has made no progress"})) &&
      health.value("throughput", 0.0) >= kUsualThroughput)
    return beside("the usual throughput");
  const double lost = std::max(verdict.value("standing", false) ? 0 : verdict.value("excess", 0.0),
                               report.value("/explanation/harm"_json_pointer, 0.0));
  if (!health.contains("loss_of") && lost + std::min(1.0, health.value("throughput", 0.0)) > 1 + kSlack)
    return beside("a loss of time that its throughput does not show");
  if (says(verdict, {"nothing to fix", "keeps up"}) && falls_behind) return beside("a backlog that grows");
  if (all_clear && report.at("explanation").at("harm") > 0.5) return beside("a twofold harm");
  if ((all_clear && state != "fine") || (kind == "unknown" && state == "fine")) return beside("each other");
  if (says(verdict, {"holds the job up"}) && !report.at("missing").empty()) return beside("missing workers");
  const auto lacking =
      std::ranges::count_if(report.at("missing"), [](const Report& gap) { return gap.at("reason") != "refused"; });
  if (kind == "none" && lacking > 0 &&
      2 * lacking >= report.value("focus", Report::object()).value("of", std::ssize(report.at("workers"))))
    return beside("half of the workers missing");
  Report accused = verdict.value("others", Report::array());
  accused.insert(accused.end(), {verdict, verdict.value("second", Report::object())});
  for (const Report& finding : accused) {
    if (has_a_senseless_factor(finding))
      return fmt::format("\"{}\" has a factor of thousands", finding.value("text", ""));
    if (const std::string fault = fault_in_advice(finding, accused); !fault.empty())
      return fmt::format("\"{}\" {}", finding.value("advice", ""), fault);
  }
  const auto baseless = std::ranges::find_if(accused, shows_no_difference);
  return baseless == accused.end() ? "" : fmt::format("\"{}\" shows no difference", baseless->value("text", ""));
}

}  // namespace holdup::accuracy
