#include "cli/render.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "analysis/engine.hpp"
#include "api/summary.hpp"
#include "api/words.hpp"
#include "cli/phrases.hpp"
#include "cli/render_clues.hpp"
#include "cli/render_objectives.hpp"
#include "cli/render_suspects.hpp"

namespace holdup::cli {
namespace {

constexpr std::size_t kMaxCulprits = 8;
constexpr int kBarCells = 20;
constexpr double kLeastShare = 0.001;

using api::some_of;

std::string capitalized(std::string words) {
  words[0] = static_cast<char>(std::toupper(words[0]));
  return words;
}

// An outline has their number in place of their rows.
std::size_t workers_in(const Json& report) {
  if (report.contains("focus")) return report["focus"].at("of");
  const Json& workers = report.at("workers");
  return workers.is_array() ? workers.size() : workers.get<std::size_t>();
}

bool lacks_nothing(const Json& report) { return report.at("complete") && !report.contains("missed"); }

// Of a complete report. Those of engines before 8 count the workers that had ended among the others.
std::string deliveries(const Json& report) {
  const std::size_t all = workers_in(report), ended = report.value("had_ended", 0U),
                    absent = report.value("absent", 0U);
  if (ended + absent == 0) return fmt::format("all {} workers", all);
  return fmt::format("{} of {} workers delivered{}{}", all - ended - absent, all,
                     ended > 0 ? fmt::format(", and {} had ended", ended) : "",
                     absent > 0 ? fmt::format(", and {} had not joined", absent) : "");
}

std::string completeness(const Json& report) {
  std::vector<std::string> late;
  for (const Json& worker : report.value("missed", Json::array())) late.push_back(worker.dump());
  const std::string missed = late.empty() ? ""
                                          : fmt::format("; earlier reports missed events of worker{} {}",
                                                        late.size() > 1 ? "s" : "", some_of(late));
  if (report.at("complete")) return fmt::format("complete: {}{}", deliveries(report), missed);
  const int shed_ms = report.value("shed_ms", 0);
  std::vector<std::string> missing, refused, replaced;
  for (const Json& worker : report.at("missing")) {
    if (worker.contains("replaced")) {
      replaced.push_back(text(worker, "worker"));
    } else if (worker.at("reason") == "refused") {
      refused.push_back(text(worker, "worker"));
    } else if (shed_ms == 0 || worker.at("reason") != "dropped") {
      missing.push_back(fmt::format("{} ({})", text(worker, "worker"), text(worker, "reason")));
    }
  }
  std::vector<std::string> gaps;
  if (shed_ms > 0) gaps.push_back(fmt::format("holdup is overloaded, and shed {} ms of this second", shed_ms));
  if (!missing.empty()) {
    gaps.push_back(fmt::format("events are missing from {} of {} workers: {}", missing.size(), workers_in(report),
                               some_of(missing)));
  }
  if (!refused.empty()) {
    gaps.push_back(fmt::format("another launch of the job was refused as worker{} {}", refused.size() > 1 ? "s" : "",
                               some_of(refused)));
  }
  if (!replaced.empty()) {
    gaps.push_back(fmt::format("a process that was replaced may still be running worker{} {}",
                               replaced.size() > 1 ? "s" : "", some_of(replaced)));
  }
  if (report.value("given_up", false)) gaps.emplace_back("storage was given up");
  if (gaps.empty()) gaps.emplace_back("a peer that is away may know of other workers");
  return fmt::format("PARTIAL: {}{}", fmt::join(gaps, "; "), missed);
}

struct Headline {
  Style style;
  std::string label, subject;
};

Answer answer_of_verdict(const Json& report) {
  analysis::check_report_version(report.at("version"));
  const std::string kind = report.at("verdict").at("kind");
  if (api::is_finding(kind)) return Answer::finding;
  return kind == "none" && report.at("complete") ? Answer::all_clear : Answer::cannot_tell;
}

Headline headline(const Json& report) {
  const Json& verdict = report.at("verdict");
  const Answer answer = answer_of_verdict(report);
  if (answer == Answer::cannot_tell) {
    const bool is_empty = report.at("events") == 0 && report.at("missing").size() == workers_in(report);
    return {Style::warning, "cannot tell",
            report.at("complete")        ? "there is no verdict for this window"
            : report.contains("shed_ms") ? "holdup is overloaded"
            : is_empty                   ? "no events came from any worker"
                                         : "events are missing"};
  }
  if (answer == Answer::finding) {
    const std::size_t others = verdict.value("others", Json::array()).size();
    const api::Health health{report.value("health", Json::object()).value("state", "")};
    return {verdict.value("standing", false) && !health.is_bad() ? Style::warning : Style::alarm,
            spaced(verdict.at("kind")),
            culprit_and_place(verdict) + (others > 0 ? fmt::format(", and {} more", others) : "")};
  }
  if (const Answer unmet = answer_by_objectives(report); unmet != Answer::all_clear) {
    return unmet == Answer::finding ? Headline{Style::alarm, "no culprit", "but an objective is breached"}
                                    : Headline{Style::warning, "cannot tell", "an objective is not measured"};
  }
  return {Style::good, "no culprit",
          verdict.value("saturated", false) ? "the job is at its limit" : "the job keeps up with what it reads"};
}

// Each of a verdict's `others` or `notes` on a line.
std::vector<std::string> lesser_lines(const Json& report, const char* field) {
  const Json list = report.at("verdict").value(field, Json::array()), health = report.value("health", Json::object());
  std::vector<std::string> lines;
  for (const Json& one : list) {
    if (lines.size() == kMaxCulprits) {
      lines.push_back(fmt::format("and {} more, which --json lists", list.size() - kMaxCulprits));
      break;
    }
    lines.push_back(fmt::format("{}: {}{}{}", spaced(text(one, "kind")), culprit_and_place(one),
                                optional("; ", cause_of(one)), optional("; ", loss_of(one, health))));
  }
  return lines;
}

std::string how_long(const Json& verdict, bool is_present) {
  if (verdict.value("standing", false)) return "; it has been so since the job began";
  const std::string age = format_duration(verdict.value("windows", 1) * kWindowLength);
  return is_present ? "; going on for " + age : fmt::format("; {} into the incident", age);
}

std::string activity(const Json& report, const Json& entry) {
  const Json& verdict = report.at("verdict");
  const std::string kind = entry.at("kind");
  if (kind == "run") return worker_at(entry) + optional(" waiting for ", text(entry, "dependency"));
  if (kind == "message") return fmt::format("messages from worker {} to {}", text(entry, "from"), text(entry, "to"));
  if (kind == "buffered") return "messages held at worker " + text(entry, "worker");
  if (kind == "collective") return "collective" + optional(" of group ", text(entry, "group"));
  if (kind == "unknown") return "unknown: events are missing" + optional(" from worker ", text(entry, "worker"));
  if (kind != "input") return "everything else";
  if (report.at("events") == 0 && !report.at("complete")) return "unknown: no events came";
  const bool stuck = verdict.at("kind") == "stalled" || verdict.at("kind") == "silent_worker";
  return stuck ? "nothing is running" : "waiting for input";
}

std::string comparison(const Json& evidence) {
  struct Measure {
    const char* name;
    Nanos unit;  // 0 if it is no duration
  };
  static const std::map<std::string, Measure> kMeasures{
      {"ns_per_record", {"time per record", 1}},  {"ns_per_run", {"time per run", 1}},
      {"pause_us", {"pause", kMicrosecond}},      {"run_us", {"longest run", kMicrosecond}},
      {"delay_us", {"link delay", kMicrosecond}}, {"waited_ms", {"waited for", kMillisecond}}};
  const std::string name = evidence.at("measure");
  const auto known = kMeasures.find(name);
  const auto value = [&](const char* field) {
    if (known == kMeasures.end() || !evidence.contains(field)) return text(evidence, field);
    return format_duration(static_cast<Nanos>(evidence[field].get<double>() * static_cast<double>(known->second.unit)));
  };
  return fmt::format(
      "{}: {}{}{}", known == kMeasures.end() ? spaced(name) : known->second.name, value("value"),
      optional(", against ", evidence.value("typical", 0.0) == 0 ? "" : value("typical"), " for comparable ones"),
      optional(" and ", value("past"), " before"));
}

// A report's chain follows the heaviest waits, which need not lead to the culprit.
bool is_accused(const Json& report, const Json& link) {
  const Json& verdict = report.at("verdict");
  if (verdict.at("kind") == "slow_operator") return text(link, "op") == text(verdict, "op");
  if (verdict.at("kind") == "slow_network") return false;
  const Json& workers = report.at("workers");
  const auto worker = std::find_if(workers.begin(), workers.end(),
                                   [&](const Json& row) { return row.at("worker") == link.at("worker"); });
  if (worker == workers.end()) return false;
  for (const char* name : {"worker", "process", "host"}) {
    if (verdict.contains(name)) return text(*worker, name) == text(verdict, name);
  }
  return false;
}

std::string section(const Terminal& terminal, std::string_view title, const std::vector<std::string>& lines) {
  if (lines.empty()) return "";
  std::string result = '\n' + terminal.paint(Style::dim, title) + '\n';
  for (const std::string& line : lines) result += "  " + printable(line) + '\n';
  return result;
}

bool has_vanished(const Json& job) { return job.value("silent", false) && job.contains("last_heard"); }

std::string silence(const Json& job, Nanos now) {
  if (job.contains("refused")) return "Its events are refused, so it may well be running.";
  return fmt::format("Its workers went silent without ending at {}, {} ago: it {}crashed, hangs or is cut off.",
                     api::utc(job.at("last_heard").get<WindowId>() + 1),
                     format_duration(api::report_age(job.at("last_heard"), now)),
                     job.value("vanished", false) ? "was stopped, " : "");
}

std::string gain_of(const Json& verdict) {
  const std::string gain =
      verdict.contains("gain") ? fmt::format("about {:.1f}x the throughput", verdict["gain"].get<double>()) : "";
  const int more = verdict.value("more_workers", 0);
  if (more == 0) return optional("a fix would give ", gain);
  return fmt::format("{} more worker{} for {} would {}", more, more == 1 ? "" : "s", text(verdict, "op"),
                     gain.empty() ? "let it keep up" : "give " + gain);
}

}  // namespace

Answer answer_of(const Json& report) {
  const Answer by_verdict = answer_of_verdict(report), by_objectives = answer_by_objectives(report);
  return by_verdict == Answer::finding || by_objectives == Answer::all_clear ? by_verdict : by_objectives;
}

std::string render_line(const Terminal& terminal, const Json& report) {
  const auto [style, label, subject] = headline(report);
  const Json& verdict = report.at("verdict");
  const double share = verdict.value("share", 0.0);
  const std::string cost =
      report.contains("health")
          ? printable(optional("; ", cause_of(verdict)) +
                      (api::is_finding(text(verdict, "kind")) ? "; the job is " + text(report["health"], "state") : ""))
          : optional(", ", share > 0 ? format_percent(share) : "", " of the path");
  return fmt::format("{}  {}  {}{}{}\n", terminal.paint(Style::dim, api::utc(report.at("window"))),
                     terminal.paint(style, fmt::format("{:<15}", label)), printable(subject),
                     cost + objectives_in_brief(terminal, report),
                     lacks_nothing(report) ? "" : "  " + terminal.paint(Style::warning, completeness(report)));
}

std::string render_verdict(const Terminal& terminal, const Json& report, const std::string& when, bool is_present) {
  const Json& verdict = report.at("verdict");
  auto [style, label, subject] = headline(report);
  std::string lasted;
  if (answer_of_verdict(report) == Answer::finding) {
    const std::string restart = restart_advice(verdict);
    subject += restart == kTooEarly ? "; too early to tell whether a restart helps" : optional("; a restart ", restart);
    lasted = how_long(verdict, is_present);
  }
  std::string result = terminal.paragraph(style, capitalized(label) + ": " + subject);
  result +=
      terminal.paragraph(Style::dim, fmt::format("{} at {}{}{}", text(report, "job"), api::utc(report.at("window")),
                                                 optional(" (", when, ")"), lasted));
  result += terminal.paragraph(lacks_nothing(report) ? Style::dim : Style::warning, completeness(report));
  const auto stays_listed = [](const Json& each) { return each.contains("replaced") || each.at("reason") == "silent"; };
  if (is_present && std::ranges::any_of(report.at("missing"), stays_listed)) {
    result += terminal.paragraph(Style::dim, "If a process has gone for good, `holdup dismiss` ends its listing.");
  }
  if (report.value("early", false)) {
    result += terminal.paragraph(Style::warning, "EARLY: this second's report is still waiting, and may say otherwise");
  }
  const std::string facts =
      optional("Health: ", printable(health_of(report)), "\n") +
      optional("Lost:   ", printable(loss_of(verdict, report.value("health", Json::object()))), "\n") +
      optional("Gain:   ", printable(gain_of(verdict)), "\n") +
      optional("Cause:  ", printable(cause_of(verdict)), "\n") +
      optional("Where:  ", printable(text(verdict, verdict.contains("line") ? "line" : "frame")), "\n");
  result += optional("\n", facts) + render_objectives(terminal, report) + '\n' +
            terminal.paragraph(Style::plain, text(verdict, "text"));
  if (report.at("complete") || verdict.at("kind") != "none")
    result += terminal.paragraph(Style::bold, text(verdict, "advice"));
  if (verdict.contains("second")) {
    result += '\n' + terminal.paragraph(Style::warning, "Also: " + text(verdict["second"], "text"));
  }
  return result + render_suspects(terminal, report) +
         section(terminal, "Other culprits", lesser_lines(report, "others")) +
         section(terminal, "Notes: these stand out, but do little harm", lesser_lines(report, "notes"));
}

std::string render_explanation(const Terminal& terminal, const Json& report) {
  const std::string title = '\n' + terminal.paint(Style::dim, "How the verdict was reached") + '\n';
  if (!report.contains("explanation")) {
    return title + fmt::format("This report, of engine {}, does not record that.\n", report.value("engine", 0));
  }
  const Json& explanation = report["explanation"];
  const double threshold = explanation.value("threshold", 0.0);
  const auto step = static_cast<Nanos>(explanation.value("step_ms", 0.0) * kMillisecond);
  const std::string symptom =
      terminal.paragraph(Style::plain, "Symptom: " + text(explanation, "symptom")) +
      fmt::format("Harm:    {} is lost{}\n",
                  printable(part_lost(explanation.value("harm", 0.0), report.value("health", Json::object()))),
                  step > 0 ? "; one step of the job takes " + format_duration(step) : "");
  const Json suspects = explanation.value("suspects", Json::array());
  if (suspects.empty()) return title + symptom + "Nothing on the critical path took longer than expected.\n";
  Table table({"SUSPECT", "EXCESS", "TEST", ""});
  for (const Json& suspect : suspects) {
    const char* outcome = text(suspect, "kind") == "unexplained" ? "harmed" : "accused";
    table.add({suspect.value("label", culprit_and_place(suspect)),
               format_percent(suspect.value("excess", 0.0)),
               fmt::format("{:.2f}", suspect.value("test", 0.0)),
               {suspect.value("accused", false) ? outcome : "", Style::alarm}});
  }
  const std::string key = fmt::format(
      "Excess is the part of the job's time that a suspect took beyond what was expected of it. The test adds that up "
      "while it lasts (a CUSUM), and accuses from {:.2f}.",
      threshold);
  return title + symptom + '\n' + table.render(terminal) + terminal.paragraph(Style::dim, key);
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
    path.push_back(
        fmt::format("{:>5} {} {}", format_percent(share), format_bar(share, kBarCells), activity(report, entry)));
  }
  return section(terminal, "From victim to cause", chain) + section(terminal, "Evidence", comparisons) +
         section(terminal, "Heaviest keys", key_lines(report["verdict"])) +
         section(terminal, "Stack, innermost call first", stack_lines(report["verdict"])) +
         section(terminal, "Critical path", path);
}

std::string render_incidents(const Terminal& terminal, const Json& incidents) {
  std::vector<const Json*> sorted;
  for (const Json& incident : incidents) sorted.push_back(&incident);
  std::ranges::stable_sort(sorted, {}, [](const Json* incident) { return incident->at("from").get<WindowId>(); });
  Table table({"BEGAN", "LASTED", "LOST", "JOB", "KIND", "CULPRIT", "CAUSE", "PEAK", "RESTART"});
  for (const Json* incident : sorted) {
    const Json& verdict = incident->at("verdict");
    const WindowId from = incident->at("from"), to = incident->at("to");
    const bool ongoing = incident->at("ongoing"), standing = incident->value("standing", false);
    const Nanos lost = incident->value("lost_ms", Nanos{}) * kMillisecond;
    const double peak = verdict.value(verdict.contains("incident") ? "excess" : "share", 0.0);
    const std::size_t others = verdict.value("others", Json::array()).size();
    const std::string last = text(*incident, "last_culprit");
    const std::string moved = optional("; last named ", last == text(*incident, "culprit") ? "" : last);
    table.add(
        {api::utc(from),
         {format_duration((to + 1 - from) * kWindowLength) + (ongoing ? ", ongoing" : ""),
          ongoing && !standing ? Style::alarm : Style::plain},
         lost > 0 && !standing ? format_duration(lost) : "",
         text(*incident, "job"),
         spaced(verdict.at("kind")) + (standing ? ", standing" : ""),
         {culprit_and_place(verdict) + (others > 0 ? fmt::format(", and {} more", others) : "") + moved, Style::bold},
         cause_of(verdict).empty() ? "" : spaced(verdict.at("cause")),
         peak > 0 ? format_percent(peak) : "",
         restart_advice(verdict)});
  }
  return table.render(terminal);
}

bool is_running(const Json& job) { return job.at("running") && !job.value("ended", false); }

bool is_current(const Json& job) { return job.at("fresh") && !job.value("overdue", false); }

void settle_incidents(Json& incidents, const Json& job) {
  if (is_current(job)) return;
  for (Json& incident : incidents) incident["ongoing"] = false;
}

std::string waiting_for(const Json& job) {
  std::vector<std::string> parts;
  for (const std::string noun : {"worker", "peer"}) {
    const std::vector<std::string> names = texts(job.value("waiting_for_" + noun + "s", Json::array()));
    if (!names.empty()) parts.push_back(fmt::format("{}{} {}", noun, names.size() > 1 ? "s" : "", some_of(names)));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

std::string render_latest(const Terminal& terminal, const Json& job, const Json& report, Nanos now) {
  const Nanos age = std::max(api::report_age(report.at("window"), now), Nanos{0});
  // A job's state comes from its reports, so only an early answer tells that the next launch has begun.
  const bool relaunched = job.contains("generation") && report.at("generation") > job["generation"];
  const bool vanished = !relaunched && has_vanished(job), runs = relaunched || is_running(job);
  const std::string when = fmt::format("{:.1f} s ago{}", static_cast<double>(age) / kSecond,
                                       runs || vanished || job.value("failed", false) ? "" : "; the job has ended");
  return render_verdict(terminal, report, when, runs) +
         (vanished ? terminal.paragraph(Style::warning, silence(job, now)) : "");
}

std::string render_stale(const Terminal& terminal, const Json& job, Nanos now) {
  const std::string name = text(job, "job");
  if (job.value("unavailable", false)) {
    return terminal.paragraph(Style::warning,
                              fmt::format("Cannot tell: job '{}' is in {}", name, text(job, "waiting_for"))) +
           terminal.paragraph(Style::plain, "`holdup status` names that cell's peers.");
  }
  if (!job.value("admitted", true)) {
    return terminal.paragraph(Style::warning, fmt::format("Cannot tell: job '{}' has not been admitted", name)) +
           terminal.paragraph(Style::plain, "It is running unwatched, and will be admitted once there is room.");
  }
  const std::string last = job.value("aged_out", false) ? api::all_aged_out(name)
                           : job.at("last").is_null()
                               ? fmt::format("job '{}' has no report yet", name)
                               : fmt::format("the last report of job '{}' is {} old", name,
                                             format_duration(api::report_age(job.at("last"), now)));
  if (!is_running(job) && !job.value("overdue", false)) {
    const char* end = job.value("failed", false) ? "The job failed, and has not come back." : "The job has ended.";
    return terminal.paragraph(Style::warning, "Cannot tell: " + last) +
           terminal.paragraph(Style::plain, has_vanished(job) ? silence(job, now) : end);
  }
  const std::string waiting = job.value("waiting_for", waiting_for(job));
  return terminal.paragraph(Style::warning, "Cannot tell: the next report is waiting for " +
                                                (waiting.empty() ? "the peers; see `holdup status`" : waiting)) +
         terminal.paragraph(Style::plain, capitalized(last) + ".");
}

}  // namespace holdup::cli
