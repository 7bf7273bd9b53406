#include "analysis/objectives/terms.hpp"

#include <fmt/format.h>

#include <cmath>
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

std::string_view without_blanks(std::string_view text) {
  constexpr std::string_view kBlanks = " \t\r\n";
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

// Calls `take` with each item's name and value. Returns what is wrong with the others, or what `take` threw for them.
std::vector<std::string> read_items(std::string_view text, auto take) {
  if (text.size() > kMaxSettingBytes) return {fmt::format("the text is over {} bytes long", kMaxSettingBytes)};
  std::vector<std::string> problems;
  std::set<std::string_view> names;
  for (const std::string_view piece : split(text, ',')) {
    const std::string_view item = without_blanks(piece);
    if (item.empty()) continue;
    try {
      const std::size_t equals = item.find('=');
      if (equals == std::string_view::npos) throw Error("write it as NAME=VALUE");
      const std::string_view name = without_blanks(item.substr(0, equals));
      if (!names.insert(name).second) throw Error("that name is given twice");
      take(name, without_blanks(item.substr(equals + 1)));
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

Level limit_from(Measure measure, std::string_view value) {
  if (measure == Measure::latency) return level_of(duration_from(value, kMillisecond, "1ms"));
  if (measure == Measure::progress) return level_of(duration_from(value, kWindowLength, "1s"));
  const double count = parse_number(value);
  if (count > kGreatestCount) throw Error("it must be at most 1e14");
  const Level limit = std::llround(count * kOne);
  if (measure == Measure::throughput && limit == 0) throw Error("it must be at least 0.0001");
  return limit;
}

void check_label(std::string_view name, std::string_view value) {
  const auto is_letter = [](char each) { return (each >= 'a' && each <= 'z') || (each >= 'A' && each <= 'Z'); };
  const auto may_follow = [&](char each) { return is_letter(each) || (each >= '0' && each <= '9') || each == '_'; };
  if (name.empty() || name.size() > kMaxLabelNameBytes || !is_letter(name[0]) || !std::ranges::all_of(name, may_follow))
    throw Error(fmt::format("a name is a letter and up to {} more letters, digits or _", kMaxLabelNameBytes - 1));
  if (std::ranges::count(kReservedLabels, name) > 0) throw Error("alerts have a label of that name already");
  if (value.empty() || value.size() > kMaxLabelValueBytes)
    throw Error(fmt::format("a value has from 1 to {} bytes", kMaxLabelValueBytes));
}

}  // namespace

Objectives parse_objectives(std::string_view text) {
  Objectives objectives;
  if (without_blanks(text) == kNoObjectives) return objectives;
  std::string items(text);
  std::ranges::replace(items, ' ', ',');
  bool has_for = false;
  objectives.problems = read_items(items, [&](std::string_view name, std::string_view value) {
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
  labels.problems = read_items(text, [&](std::string_view name, std::string_view value) {
    check_label(name, value);
    if (labels.values.size() == kMaxLabels) throw Error(fmt::format("a job has at most {} labels", kMaxLabels));
    labels.values.emplace(name, value);
  });
  return labels;
}

}  // namespace holdup::analysis
