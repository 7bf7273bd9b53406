#include "cli/render_objectives.hpp"

#include <fmt/format.h>

#include "analysis/objectives/terms.hpp"
#include "api/words.hpp"
#include "cli/phrases.hpp"

namespace holdup::cli {
namespace {

struct ObjectiveWords {
  const char *limit, *unit, *needs;
};

const ObjectiveWords& words_of(const std::string& name) {
  static const std::map<std::string, ObjectiveWords> kWords{
      {"latency", {"at most", "s", "the time of its results' input"}},
      {"backlog", {"at most", "records", "a backlog"}},
      {"throughput", {"at least", "records/s", "counts of records"}},
      {"progress", {"at least every", "s", "outputs"}}};
  static const ObjectiveWords kOfALaterRelease{"limited to", "", "what it needs"};
  const auto found = kWords.find(name);
  return found == kWords.end() ? kOfALaterRelease : found->second;
}

std::string value_in_words(const std::string& name, double value) {
  const std::string figure = value >= 100 ? fmt::format("{:.0f}", value) : fmt::format("{:.3g}", value);
  return fmt::format(fmt::runtime(name == "progress" ? "{} {} ago" : "at {} {}"), figure, words_of(name).unit);
}

std::string state_in_words(const Json& objective) {
  const std::string note = text(objective, "note");
  const std::string lasted = optional(" for ", text(objective, "breached_s"), " s");
  if (objective.at("met").is_null()) {
    if (note == "starting" || note == "ended") return note == "ended" ? "the job has ended" : "the job is starting";
    return fmt::format("{}, because {}", objective.contains("lost") ? "CANNOT BE MEASURED" + lasted : "not measured",
                       note == "missing"  ? "events are missing"
                       : note == "unseen" ? "part of the job's work cannot be seen"
                       : note == "unobserved"
                           ? "holdup itself has had a gap"
                           : fmt::format("the job does not record {}", words_of(text(objective, "name")).needs));
  }
  if (note == "idle") return "met, as the job has nothing to do";
  return fmt::format("{}, {}", objective.at("met") ? "met" : "BREACHED" + lasted,
                     value_in_words(text(objective, "name"), objective.at("value")));
}

bool is_unmet(const Json& objective) { return objective.at("met") == false || objective.contains("lost"); }

}  // namespace

std::string limit_in_words(const Json& objective) {
  const ObjectiveWords& words = words_of(text(objective, "name"));
  return printable(fmt::format("{} {} {} {}", text(objective, "name"), words.limit, objective.at("limit").get<double>(),
                               words.unit));
}

Answer answer_by_objectives(const Json& report) {
  Answer answer = Answer::all_clear;
  for (const Json& objective : report.value("objectives", Json::array())) {
    if (objective.at("met") == false) return Answer::finding;
    if (objective.at("met").is_null()) answer = Answer::cannot_tell;
  }
  return answer;
}

std::string objectives_in_brief(const Terminal& terminal, const Json& report) {
  std::string result;
  for (const Json& objective : report.value("objectives", Json::array())) {
    if (objective.at("met") == true || text(objective, "note") == "ended") continue;
    const char* const state = objective.at("met").is_null() ? " not measured" : " breached";
    result += "  " + terminal.paint(is_unmet(objective) ? Style::alarm : Style::warning,
                                    printable(text(objective, "name")) + state);
  }
  return result;
}

std::string render_measures(const Json& report) {
  const Json measures = report.value("measures", Json::object());
  std::vector<std::string> figures;
  for (const std::string_view each : analysis::kMeasureNames) {
    const std::string name(each);
    figures.push_back(name + ' ' + (measures.contains(name) ? value_in_words(name, measures[name]) : "not measured"));
  }
  return fmt::format("Now: {}\n", fmt::join(figures, "; "));
}

std::string render_objectives(const Terminal& terminal, const Json& report) {
  std::string result;
  if (report.contains("objectives")) {
    result = '\n' + terminal.paragraph(Style::dim, fmt::format("Objectives, which page after a breach of {} s",
                                                               text(report, "objectives_for_s")));
  }
  for (const Json& objective : report.value("objectives", Json::array())) {
    const Style style = objective.at("met") == true ? Style::plain
                        : is_unmet(objective)       ? Style::alarm
                                                    : Style::warning;
    result += terminal.paragraph(style, limit_in_words(objective) + ": " + state_in_words(objective));
  }
  std::string ignored;
  const Json bad = report.value("bad_settings", Json::object());
  for (const auto& [setting, problems] : bad.items()) {
    const char* const variable = setting == "labels" ? "HOLDUP_LABELS" : "HOLDUP_OBJECTIVES";
    for (const Json& problem : problems)
      ignored += terminal.paragraph(Style::warning, fmt::format("Ignored in {}: {}", variable, text(problem)));
  }
  return result + optional("\n", ignored);
}

}  // namespace holdup::cli
