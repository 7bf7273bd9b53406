#include "analysis/objectives/terms.hpp"

#include <fmt/format.h>

#include <cmath>
#include <regex>
#include <set>

#include "base/error.hpp"
#include "base/parse.hpp"

namespace holdup::analysis {
namespace {

constexpr std::size_t kMostProblems = 4;
constexpr double kGreatestCount = 1e14;
constexpr Nanos kLongestTerm = 7 * 24 * 3600 * kSecond;

// The alerts' own labels, and those by which Prometheus tells one peer from another. The alert rules list them too.
constexpr auto kReservedLabels = std::to_array<std::string_view>(
    {"alertname", "alertstate", "severity", "job", "job_name", "kind", "host", "objective", "instance", "pod"});

constexpr std::string_view kBlanks = " \t\r\n", kSeparators = ",; \t\r\n";

std::string_view without(std::string_view marks, std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(marks), text.size()));
  return text.substr(0, text.find_last_not_of(marks) + 1);
}

// A file of variables or a configuration may pass on the quotes that a shell would have taken off.
std::string_view bare(std::string_view text) {
  text = without(kBlanks, text);
  const bool is_quoted =
      text.size() > 1 && (text[0] == '"' || text[0] == '\'') && text.find(text[0], 1) == text.size() - 1;
  return is_quoted ? without(kBlanks, text.substr(1, text.size() - 2)) : text;
}

bool is_letter(char each) { return (each >= 'a' && each <= 'z') || (each >= 'A' && each <= 'Z'); }
bool is_digit(char each) { return each >= '0' && each <= '9'; }

bool is_name(std::string_view text) {
  const auto may_follow = [](char each) { return is_letter(each) || is_digit(each) || each == '_'; };
  return !text.empty() && is_letter(text[0]) && std::ranges::all_of(text, may_follow);
}

bool may_be_unit(std::string_view word) try {
  return word.size() == 1 || word.starts_with('/') || word == "per" || parse_duration(fmt::format("1{}", word)) > 0;
} catch (const Error&) {
  return false;
}

// A comma ends an objective, unless more of its number or its unit follows.
bool begins_objective(std::string_view word, std::string_view before_comma) {
  const std::size_t sign = word.find_first_of("=<>:");
  const std::string_view name = word.substr(0, sign);
  const auto begins_it = [&](std::string_view measure) { return name.starts_with(measure); };
  if (name == "for" || name == kNoObjectives || std::ranges::any_of(kMeasureNames, begins_it)) return true;
  if (sign != word.npos && is_name(name)) return true;
  return !before_comma.empty() && !is_digit(word.front()) && !(is_digit(before_comma.back()) && may_be_unit(word));
}

// A comma ends a label, unless it is within a number or quotes.
bool begins_label(std::string_view word, std::string_view before_comma) {
  if (before_comma.empty()) return false;
  const std::string_view value = without(kBlanks, before_comma.substr(before_comma.find('=') + 1));
  const bool is_quoted = (value.starts_with('"') || value.starts_with('\'')) && value.find(value[0], 1) == value.npos;
  return !is_quoted && !(is_digit(before_comma.back()) && is_digit(word.front()));
}

// A value goes on until the next item, so that no part of it is ever read alone. `stands_alone` says which words begin
// one even with no = after them. It is given the item so far if a comma follows that.
std::vector<std::string_view> split_items(std::string_view text, auto stands_alone) {
  std::vector<std::string_view> items;
  for (std::size_t end = 0, begin = 0; (begin = text.find_first_not_of(kSeparators, end)) != text.npos;) {
    const bool follows_comma = text.substr(end, begin - end).find(',') != text.npos;
    end = std::min(text.find_first_of(kSeparators, begin), text.size());
    const std::string_view word = text.substr(begin, end - begin), name = word.substr(0, word.find('='));
    const bool is_assigned = without(kBlanks, text.substr(begin + name.size())).starts_with('=');
    if (items.empty() || (is_assigned && (follows_comma || is_name(name))) ||
        stands_alone(word, follows_comma ? items.back() : "")) {
      items.push_back(word);
    } else {
      items.back() = {items.back().begin(), word.end()};
    }
  }
  return items;
}

// Calls `take` with each item's name and value. Returns what is wrong with the others, or what `take` threw for them.
std::vector<std::string> read_items(std::string_view text, auto stands_alone, auto take) {
  if (text.size() > kMaxSettingBytes) return {fmt::format("the text is over {} bytes long", kMaxSettingBytes)};
  std::vector<std::string> problems;
  std::set<std::string_view> names;
  for (const std::string_view item : split_items(bare(text), stands_alone)) {
    try {
      const std::size_t equals = item.find('=');
      if (equals == std::string_view::npos) throw Error("write it as NAME=VALUE");
      const std::string_view name = without(kBlanks, item.substr(0, equals));
      if (!names.insert(name).second) throw Error("that name is given twice");
      take(name, bare(item.substr(equals + 1)));
    } catch (const Error& error) {
      if (problems.size() < kMostProblems) problems.push_back(fmt::format("{}: {}", item, error.what()));
    }
  }
  return problems;
}

Nanos duration_from(std::string_view value, Nanos least, std::string_view in_words) {
  const Nanos time = parse_duration(value);
  if (time < least || time > kLongestTerm) throw Error(fmt::format("it must be from {} to 7d", in_words));
  return time;
}

// Commas may stand between thousands. Anywhere else they may be decimal commas, as a point may stand between thousands.
double count_from(Measure measure, std::string_view value) {
  static const std::regex kThousands(R"([1-9]\d{0,2}(,\d{3})+(\.\d+)?)"), kPointed(R"([1-9]\d{0,2}\.\d{3})");
  std::string digits(value);
  if (measure == Measure::backlog && std::regex_match(digits, kPointed)) throw Error("write it with no point");
  if (std::regex_match(digits, kThousands)) std::erase(digits, ',');
  return parse_number(digits);
}

Level limit_from(Measure measure, std::string_view value) {
  if (measure == Measure::latency) return level_of(duration_from(value, kMillisecond, "1ms"));
  if (measure == Measure::progress) return level_of(duration_from(value, kWindowLength, "1s"));
  const double count = count_from(measure, value);
  if (count > kGreatestCount) throw Error("it must be at most 1e14");
  const Level limit = std::llround(count * kOne);
  if (measure == Measure::throughput && limit == 0) throw Error("it must be at least 0.0001");
  return limit;
}

void check_label(std::string_view name, std::string_view value) {
  if (!is_name(name) || name.size() > kMaxLabelNameBytes)
    throw Error(fmt::format("a name is a letter and up to {} more letters, digits or _", kMaxLabelNameBytes - 1));
  if (std::ranges::count(kReservedLabels, name) > 0) throw Error("alerts have a label of that name already");
  if (value.empty() || value.size() > kMaxLabelValueBytes)
    throw Error(fmt::format("a value has from 1 to {} bytes", kMaxLabelValueBytes));
  if (value.find(',') != value.npos) throw Error("a value has no comma, and the next label needs a name and =");
}

}  // namespace

Objectives parse_objectives(std::string_view text) {
  Objectives objectives;
  if (bare(text) == kNoObjectives) return objectives;
  bool has_for = false;
  objectives.problems = read_items(text, begins_objective, [&](std::string_view name, std::string_view value) {
    if (name == "for") {
      objectives.for_windows = (duration_from(value, 0, "0s") + kWindowLength - 1) / kWindowLength;
      has_for = true;
      return;
    }
    const auto* const known = std::ranges::find(kMeasureNames, name);
    if (known == kMeasureNames.end()) throw Error("the names are latency, backlog, throughput, progress and for");
    const auto measure = static_cast<Measure>(known - kMeasureNames.begin());
    objectives.limits.emplace(measure, limit_from(measure, value));
  });
  if (has_for && objectives.limits.empty() && objectives.problems.empty())
    objectives.problems.emplace_back("for: it needs an objective beside it, such as latency=2s");
  return objectives;
}

Labels parse_labels(std::string_view text) {
  Labels labels;
  labels.problems = read_items(text, begins_label, [&](std::string_view name, std::string_view value) {
    check_label(name, value);
    if (labels.values.size() == kMaxLabels) throw Error(fmt::format("a job has at most {} labels", kMaxLabels));
    labels.values.emplace(name, value);
  });
  return labels;
}

}  // namespace holdup::analysis
