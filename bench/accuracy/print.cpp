#include "print.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace holdup::accuracy {
namespace {

constexpr std::string_view kRow = "{:<24}{:>6}{:>6}{:>7}{:>7}{:>6}{:>9}{:>8}{:>6}{:>8}{:>8}{:>6}{:>8}{:>8}{:>8}{:>7}\n";

void print_row(std::string_view label, const Score& score) {
  const double hours = static_cast<double>(score.healthy) / 3600;
  const std::size_t alarms = score.count(Outcome::false_alarm);
  fmt::print(kRow, label, score.cases, score.owed, percent(score.count(Outcome::right), score.owed),
             score.count(Outcome::silent), score.count(Outcome::wrong) + score.count(Outcome::stale),
             spread(score.onsets), fmt::format("{}/{}", score.late_onsets, score.onsets.size()), spread(score.releases),
             fmt::format("{}/{}", score.late_releases, score.releases.size()), score.healthy, alarms,
             hours > 0 ? fmt::format("{:.1f}", static_cast<double>(alarms) / hours) : "-",
             spread(score.gain_errors, 100), percent(score.busiest, score.owed),
             percent(score.participation, score.owed));
}

// A case whose label is empty is left out.
void print_table(const std::vector<Result>& results, std::string_view title, std::string (*label_of)(const Case&)) {
  std::map<std::string, Score> rows;
  for (const Result& result : results) rows[label_of(result.chosen)] += result.score;
  rows.erase("");
  if (rows.empty()) return;
  fmt::print("\n");
  fmt::print(kRow, title, "cases", "owed", "right%", "silent", "wrong", "onset", "late", "end", "late", "healthy",
             "false", "/hour", "gain%", "busiest", "paths");
  for (const auto& [label, score] : rows) print_row(label, score);
}

}  // namespace

double seconds(Nanos time) { return time < kNever ? static_cast<double>(time) / kSecond : HUGE_VAL; }

std::string percent(std::size_t part, std::size_t whole) {
  return whole > 0 ? fmt::format("{:.1f}", 100.0 * static_cast<double>(part) / static_cast<double>(whole)) : "-";
}

std::string spread(std::vector<double> values, double scale) {
  if (values.empty()) return "-";
  std::ranges::sort(values);
  return fmt::format("{:.0f}/{:.0f}", scale * values[values.size() / 2], scale * values[values.size() * 9 / 10]);
}

std::string complain(const Trial& trial, const std::vector<Verdict>& verdicts, const Grade& grade) {
  if (grade.score.flawless()) return "";
  std::vector<std::string> parts;
  for (const Outcome miss : {Outcome::wrong, Outcome::stale, Outcome::false_alarm, Outcome::silent, Outcome::unsure}) {
    if (grade.score.count(miss) == 0) continue;
    const auto window = std::ranges::find(grade.outcomes, miss) - grade.outcomes.begin();
    parts.push_back(fmt::format("{} {} from window {} ({})", grade.score.count(miss),
                                kOutcomeNames[static_cast<std::size_t>(miss)], window,
                                describe(verdicts[window].answer)));
  }
  for (const Truth& truth : trial.truths) {
    parts.push_back(fmt::format("truth {} x{:.2f}", describe(truth.injection.right.front()), truth.impact));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

void print_tables(const std::vector<Result>& results) {
  print_table(results, "FAULT", [](const Case& chosen) { return std::string(chosen.fault_name()); });
  print_table(results, "CONDITION", [](const Case& chosen) { return std::string(chosen.condition->name); });
  print_table(results, "SHAPE", [](const Case& chosen) { return std::string(chosen.shape->name); });
  print_table(results, "LEVEL", [](const Case& chosen) { return std::string(chosen.level.name); });
  print_table(results, "TIMING",
              [](const Case& chosen) { return std::string(chosen.fault ? name_of(chosen.timing) : ""); });
  print_table(results, "EVENTS", [](const Case& chosen) { return chosen.instrumentation(); });
  print_table(results, "", [](const Case&) { return std::string("all"); });
  fmt::print(
      "\nowed, silent, wrong, healthy and false count windows. onset and end are in windows, and gain% is the likely\n"
      "gain's error, each as median/90th percentile; late counts faults past their bound. busiest and paths are the\n"
      "baselines' right%.\n");
}

void print_truths(const Trial& trial) {
  fmt::print("  {} workers, {} events, {} windows\n", trial.layout.workers(), trial.recorded.size(), trial.windows);
  for (const Truth& truth : trial.truths) {
    const Fault& fault = truth.injection.fault;
    std::vector<std::string> right;
    std::ranges::transform(truth.injection.right, std::back_inserter(right), describe);
    fmt::print("  {}: size {:.3g} from {:.2f} s to {:.2f} s, over by window {}\n", fmt::join(right, " | "), fault.size,
               seconds(fault.from), seconds(fault.until), std::min(truth.over, trial.windows));
    fmt::print("    throughput {:.4g} -> {:.4g} a second, latency {:.4g} -> {:.4g} ms, impact {:.2f}: {}\n",
               truth.without.throughput, truth.with.throughput, truth.without.latency / kMillisecond,
               truth.with.latency / kMillisecond, truth.impact,
               truth.owed.empty() ? "not owed"
                                  : fmt::format("owed in windows {} to {}", truth.owed.first, truth.owed.end - 1));
  }
}

void print_windows(const std::vector<Verdict>& verdicts, const Grade& grade) {
  for (std::size_t window = 0; window < verdicts.size(); ++window) {
    fmt::print("  {:>3} {:<11} {}: {}\n", window, kOutcomeNames[static_cast<std::size_t>(grade.outcomes[window])],
               describe(verdicts[window].answer), verdicts[window].text);
  }
}

}  // namespace holdup::accuracy
