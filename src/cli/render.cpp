#include "cli/render.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "analysis/engine.hpp"
#include "api/summary.hpp"
#include "api/words.hpp"

namespace holdup::cli {
namespace {

constexpr std::size_t kMaxListed = 8;
constexpr int kBarCells = 20;
constexpr double kLeastShare = 0.001;

std::string text(const Json& value) { return value.is_string() ? value.get<std::string>() : value.dump(); }

std::vector<std::string> texts(const Json& list) {
  std::vector<std::string> items;
  for (const Json& item : list) items.push_back(text(item));
  return items;
}

// A field as text; empty if it is absent.
std::string text(const Json& object, const char* name) { return object.contains(name) ? text(object[name]) : ""; }

std::string optional(std::string_view before, const std::string& text, std::string_view after = "") {
  return text.empty() ? "" : fmt::format("{}{}{}", before, text, after);
}

std::string spaced(std::string kind) {
  std::ranges::replace(kind, '_', ' ');
  return kind;
}

std::string some_of(std::vector<std::string> items) {
  const std::size_t more = items.size() - std::min(items.size(), kMaxListed);
  items.resize(items.size() - more);
  return fmt::format("{}{}", fmt::join(items, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

std::string worker_at(const Json& entry) {
  return "worker " + text(entry, "worker") + optional(" (", text(entry, "op"), ")");
}

// "worker 37 (enrich) in tm-6 on rack4-12"
std::string culprit_and_place(const Json& verdict) {
  const std::string host = optional(" on ", text(verdict, "host"));
  if (verdict.contains("worker")) return worker_at(verdict) + optional(" in ", text(verdict, "process")) + host;
  if (verdict.contains("cycle")) return fmt::format("workers {} wait for each other", some_of(texts(verdict["cycle"])));
  if (verdict.contains("from")) return fmt::format("from worker {} to {}", text(verdict, "from"), text(verdict, "to"));
  if (verdict.contains("from_host"))
    return fmt::format("from {} to {}", text(verdict, "from_host"), text(verdict, "to_host"));
  if (verdict.at("kind") == "slow_operator") return fmt::format("the whole {} stage", text(verdict, "op"));
  return api::culprit(verdict) + (verdict.contains("process") ? host : "");
}

std::string restart_advice(const Json& verdict) {
  return verdict.value("restart_helps", false) ? "a restart may help" : "a restart will not help";
}

std::string completeness(const Json& report) {
  if (report.at("complete")) return fmt::format("complete: all {} workers", report.at("workers").size());
  std::vector<std::string> missing;
  for (const Json& worker : report.at("missing")) {
    missing.push_back(fmt::format("{} ({})", text(worker, "worker"), text(worker, "reason")));
  }
  const std::string given_up = report.value("given_up", false) ? "; storage was given up" : "";
  return fmt::format("PARTIAL: events are missing from {} of {} workers{}{}", missing.size(),
                     report.at("workers").size(), optional(": ", some_of(missing)), given_up);
}

struct Headline {
  Style style;
  std::string label, subject;
};

Headline headline(const Json& report) {
  const Json& verdict = report.at("verdict");
  const Answer answer = answer_of(report);
  if (answer == Answer::cannot_tell) return {Style::warning, "cannot tell", "events are missing"};
  if (answer == Answer::finding) return {Style::alarm, spaced(verdict.at("kind")), culprit_and_place(verdict)};
  return {Style::good, "no culprit",
          verdict.value("saturated", false) ? "the job is evenly at its limit" : "the job keeps up with its input"};
}

std::string activity(const Json& verdict, const Json& entry) {
  const std::string kind = entry.at("kind");
  if (kind == "run") return worker_at(entry);
  if (kind == "message") return fmt::format("messages from worker {} to {}", text(entry, "from"), text(entry, "to"));
  if (kind == "buffered") return "messages held at worker " + text(entry, "worker");
  if (kind == "collective") return "collective" + optional(" of group ", text(entry, "group"));
  if (kind == "unknown") return "unknown: events are missing" + optional(" from worker ", text(entry, "worker"));
  if (kind != "input") return "everything else";
  const bool stuck = verdict.at("kind") == "stalled" || verdict.at("kind") == "silent_worker";
  return stuck ? "nothing is running" : "waiting for input";
}

std::string comparison(const Json& evidence) {
  struct Measure {
    const char* name;
    Nanos unit;  // 0 if it is no duration
  };
  static const std::map<std::string, Measure> kMeasures{{"ns_per_record", {"time per record", 1}},
                                                        {"ns_per_run", {"time per run", 1}},
                                                        {"pause_us", {"pause", kMicrosecond}},
                                                        {"delay_us", {"link delay", kMicrosecond}},
                                                        {"waited_ms", {"waited for", kMillisecond}}};
  const std::string name = evidence.at("measure");
  const auto known = kMeasures.find(name);
  const auto value = [&](const char* field) {
    if (known == kMeasures.end() || !evidence.contains(field)) return text(evidence, field);
    return format_duration(static_cast<Nanos>(evidence[field].get<double>() * static_cast<double>(known->second.unit)));
  };
  return fmt::format("{}: {}{}{}", known == kMeasures.end() ? spaced(name) : known->second.name, value("value"),
                     optional(", against ", name == "waited_ms" ? "" : value("typical"), " for its like"),
                     optional(" and ", value("past"), " before"));
}

// A report's chain follows the heaviest waits, which need not lead to the culprit.
bool is_accused(const Json& report, const Json& link) {
  const Json& verdict = report.at("verdict");
  if (verdict.at("kind") == "slow_operator") return text(link, "op") == text(verdict, "op");
  if (verdict.at("kind") == "slow_network") return false;
  const Json& worker = report.at("workers").at(link.at("worker").get<std::size_t>());
  for (const char* name : {"worker", "process", "host"}) {
    if (verdict.contains(name)) return text(worker, name) == text(verdict, name);
  }
  return false;
}

std::string section(const Terminal& terminal, std::string_view title, const std::vector<std::string>& lines) {
  if (lines.empty()) return "";
  std::string result = '\n' + terminal.paint(Style::dim, title) + '\n';
  for (const std::string& line : lines) result += "  " + printable(line) + '\n';
  return result;
}

}  // namespace

Answer answer_of(const Json& report) {
  analysis::check_report_version(report.at("version"));
  const std::string kind = report.at("verdict").at("kind");
  if (api::is_finding(kind)) return Answer::finding;
  return kind == "none" && report.at("complete") ? Answer::all_clear : Answer::cannot_tell;
}

std::string render_line(const Terminal& terminal, const Json& report) {
  const auto [style, label, subject] = headline(report);
  const Json& verdict = report.at("verdict");
  const double share = verdict.value("share", 0.0);
  return fmt::format("{}  {}  {}{}{}\n", terminal.paint(Style::dim, api::utc(report.at("window"))),
                     terminal.paint(style, fmt::format("{:<13}", label)), printable(subject),
                     share > 0 ? fmt::format(", {} of the path", format_percent(share)) : "",
                     report.at("complete") ? "" : "  " + terminal.paint(Style::warning, completeness(report)));
}

std::string render_verdict(const Terminal& terminal, const Json& report, const std::string& when) {
  const Json& verdict = report.at("verdict");
  auto [style, label, subject] = headline(report);
  label[0] = static_cast<char>(std::toupper(label[0]));
  std::string lasted;
  if (answer_of(report) == Answer::finding) {
    subject += "; " + restart_advice(verdict);
    lasted = "; going on for " + format_duration(verdict.value("windows", 1) * kWindowLength);
  }
  std::string result = terminal.paragraph(style, label + ": " + subject);
  result +=
      terminal.paragraph(Style::dim, fmt::format("{} at {}{}{}", text(report, "job"), api::utc(report.at("window")),
                                                 optional(" (", when, ")"), lasted));
  result += terminal.paragraph(report.at("complete") ? Style::dim : Style::warning, completeness(report));
  result += '\n' + terminal.paragraph(Style::plain, text(verdict, "text"));
  if (report.at("complete") || verdict.at("kind") != "none")
    result += terminal.paragraph(Style::bold, text(verdict, "advice"));
  if (verdict.contains("second")) {
    result += '\n' + terminal.paragraph(Style::warning, "Also: " + text(verdict["second"], "text"));
  }
  return result;
}

std::string render_evidence(const Terminal& terminal, const Json& report, std::size_t path_entries) {
  std::vector<std::string> chain, comparisons, path;
  const Json links = report.value("chain", Json::array());
  if (links.size() > 1 && is_accused(report, links.back())) {
    for (const Json& link : links) {
      const std::string share = format_percent(link.at("share"));
      chain.push_back(&link == &links.back()
                          ? fmt::format("{}, which holds {} of the path", worker_at(link), share)
                          : fmt::format("{} is blocked for {} of the path on", worker_at(link), share));
    }
  }
  for (const Json& evidence : report.at("verdict").value("evidence", Json::array())) {
    comparisons.push_back(comparison(evidence));
  }
  for (const Json& entry : report.at("path")) {
    const double share = entry.at("share");
    if (path.size() == path_entries || share < kLeastShare) break;
    path.push_back(fmt::format("{:>5} {} {}", format_percent(share), format_bar(share, kBarCells),
                               activity(report.at("verdict"), entry)));
  }
  return section(terminal, "From victim to cause", chain) + section(terminal, "Evidence", comparisons) +
         section(terminal, "Critical path", path);
}

std::string render_incidents(const Terminal& terminal, const Json& incidents) {
  std::vector<const Json*> sorted;
  for (const Json& incident : incidents) sorted.push_back(&incident);
  std::ranges::stable_sort(sorted, {}, [](const Json* incident) { return incident->at("from").get<WindowId>(); });
  Table table({"BEGAN", "LASTED", "JOB", "CAUSE", "CULPRIT", "PEAK", "RESTART"});
  for (const Json* incident : sorted) {
    const Json& verdict = incident->at("verdict");
    const WindowId from = incident->at("from"), to = incident->at("to");
    const bool ongoing = incident->at("ongoing");
    table.add({api::utc(from),
               {format_duration((to + 1 - from) * kWindowLength) + (ongoing ? ", ongoing" : ""),
                ongoing ? Style::alarm : Style::plain},
               text(*incident, "job"),
               spaced(verdict.at("kind")),
               {culprit_and_place(verdict), Style::bold},
               verdict.value("share", 0.0) > 0 ? format_percent(verdict.at("share")) : "",
               verdict.value("restart_helps", false) ? "may help" : "will not help"});
  }
  return table.render(terminal);
}

std::string waiting_for(const Json& job) {
  std::vector<std::string> parts;
  for (const std::string noun : {"worker", "peer"}) {
    const std::vector<std::string> names = texts(job.value("waiting_for_" + noun + "s", Json::array()));
    if (!names.empty()) parts.push_back(fmt::format("{}{} {}", noun, names.size() > 1 ? "s" : "", some_of(names)));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

std::string render_age(const Json& job, WindowId window, Nanos now) {
  const Nanos age = std::max(api::report_age(window, now), Nanos{0});
  return fmt::format("{:.1f} s ago{}", static_cast<double>(age) / kSecond,
                     job.at("running") ? "" : "; the job has ended");
}

std::string render_stale(const Terminal& terminal, const Json& job, Nanos now) {
  const std::string name = text(job, "job");
  const std::string age = job.at("last").is_null() ? fmt::format("job '{}' has no report yet", name)
                                                   : fmt::format("the last report of job '{}' is {} old", name,
                                                                 format_duration(api::report_age(job.at("last"), now)));
  const std::string waiting = waiting_for(job);
  const std::string cause = !waiting.empty()    ? fmt::format("The next report is waiting for {}.", waiting)
                            : job.at("running") ? "The job has not ended; `holdup status` shows the analyzer's health."
                                                : "The job has ended, or has stopped sending events.";
  return terminal.paragraph(Style::warning, "Cannot tell: " + age) + terminal.paragraph(Style::plain, cause);
}

}  // namespace holdup::cli
