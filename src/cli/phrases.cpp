#include "cli/phrases.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "api/summary.hpp"
#include "cli/terminal.hpp"

namespace holdup::cli {
namespace {

std::string joined(std::vector<std::string> parts) {
  std::erase(parts, "");
  return fmt::format("{}", fmt::join(parts, ", "));
}

// The worker, process or host that a finding names, by the engine's own name if it has one.
std::string machine_of(const Json& finding) {
  const std::string host = optional(" on ", text(finding, "host"));
  if (finding.contains("worker")) {
    const std::string who = finding.contains("name")
                                ? fmt::format("{} (worker {})", text(finding, "name"), text(finding, "worker"))
                                : worker_at(finding);
    return who + optional(" in ", text(finding, "process")) + host;
  }
  if (finding.contains("process")) return "process " + text(finding, "process") + host;
  return optional("host ", text(finding, "host"));
}

}  // namespace

std::string text(const Json& value) { return value.is_string() ? value.get<std::string>() : value.dump(); }

std::string text(const Json& object, const char* name) { return object.contains(name) ? text(object[name]) : ""; }

std::vector<std::string> texts(const Json& list) {
  std::vector<std::string> items;
  for (const Json& item : list) items.push_back(text(item));
  return items;
}

std::string optional(std::string_view before, const std::string& text, std::string_view after) {
  return text.empty() ? "" : fmt::format("{}{}{}", before, text, after);
}

std::string spaced(std::string name) {
  std::ranges::replace(name, '_', ' ');
  return name;
}

std::string worker_at(const Json& entry) {
  return "worker " + text(entry, "worker") + optional(" (", text(entry, "op"), ")");
}

std::string culprit_and_place(const Json& finding) {
  const std::string kind = finding.value("kind", ""), machine = machine_of(finding), op = text(finding, "op");
  if (kind == "unexplained") return "no one thing accounts for the harm";
  if (kind == "starved") return machine.empty() ? "too little input is coming" : "no input is coming from " + machine;
  if (kind == "restarting") return "the job keeps failing" + optional("; it lost ", machine);
  if (kind == "slow_dependency") {
    return finding.value("dependency", "something outside the job") +
           optional(", called by ", machine.empty() ? op : machine);
  }
  if (kind == "slow_operator") return fmt::format("the whole {} stage{}", op, optional(", which is ", machine));
  if (finding.contains("cycle"))
    return fmt::format("workers {} wait for each other", api::some_of(texts(finding["cycle"])));
  if (kind == "stalled" && finding.contains("group"))
    return fmt::format("collective {} {}", text(finding, "group"),
                       machine.empty() ? "never completes" : "waits for " + machine);
  if (finding.contains("from")) return fmt::format("from worker {} to {}", text(finding, "from"), text(finding, "to"));
  if (finding.contains("from_host"))
    return fmt::format("from {} to {}", text(finding, "from_host"), text(finding, "to_host"));
  return machine.empty() ? api::culprit(finding) : machine;
}

std::string cause_of(const Json& finding) {
  static const std::map<std::string, std::string> kCauses{{"cpu_contention", "competition for its CPU"},
                                                          {"cpu_quota", "its CPU quota is used up"},
                                                          {"slow_core", "a slow CPU core"},
                                                          {"blocked", "blocked on a socket, lock or disk"},
                                                          {"memory", "short of memory"},
                                                          {"paused", "the process was paused"},
                                                          {"stuck", "stuck in one run"},
                                                          {"latency", "network latency"},
                                                          {"bandwidth", "network bandwidth"},
                                                          {"unknown", ""}};
  const std::string cause = text(finding, "cause");
  return kCauses.contains(cause) ? kCauses.at(cause) : spaced(cause);
}

std::string restart_advice(const Json& finding) {
  const std::string kind = finding.at("kind");
  if (finding.value("restart_helps", false)) return "may help";
  if (kind == "restarting") return "";
  if (kind != "unexplained" && !finding.value("confirmed", true))
    return finding.value("standing", false) ? "is not known to help" : kTooEarly;
  const std::set<std::string> may_pass{"unknown", "cpu_contention", "paused", "garbage_collection", "slow_core"};
  const bool is_unsure = kind == "unexplained" || (kind == "slow_worker" && may_pass.contains(text(finding, "cause")));
  return is_unsure ? "is not known to help" : "will not help";
}

std::string health_of(const Json& report) {
  if (!report.contains("health")) return "";
  const Json& health = report["health"];
  const std::string state = health.at("state");
  const Nanos since_output = health.value("since_output_ms", Nanos{}) * kMillisecond;
  const auto ratio = [&](const char* name, std::string (*format)(double)) {
    return health.contains(name) && state != "stopped" ? format(health[name]) : "";
  };
  return state + (health.value("keeps_up", false) ? ", but keeping up" : "") +
         (health.contains("planned") ? ", in planned work" : "") +
         optional(": ", joined({optional("throughput ", ratio("throughput", format_percent), " of usual"),
                                optional("latency ", ratio("latency", format_times), " usual"),
                                since_output >= kSecond ? "no output for " + format_duration(since_output) : ""}));
}

std::string part_lost(double part, const Json& health) {
  return format_percent(part) + " of the job's " + health.value("loss_of", "time");
}

std::string loss_of(const Json& finding, const Json& health) {
  if (!finding.contains("cause") && !finding.contains("incident")) return "";  // engine 3's `excess` is of the path
  const double excess = finding.value("excess", 0.0);
  const Nanos lost = finding.value("lost_ms", Nanos{}) * kMillisecond;
  if (finding.value("standing", false))
    return excess > 0 ? "nothing new, but a fix would save " + format_percent(excess) + " of the job's time" : "";
  return joined(
      {excess > 0 ? part_lost(excess, health) : "", lost > 0 ? format_duration(lost) + " in this incident" : ""});
}

}  // namespace holdup::cli
