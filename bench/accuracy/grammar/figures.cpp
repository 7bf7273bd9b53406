#include "figures.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "../print.hpp"

namespace holdup::accuracy::grammar {
namespace {

constexpr double kInTime = 10;  // seconds
constexpr std::string_view kFigureColumns = "{:<18}{:>7}{:>7}{:>11}{:>7}{:>11}{:>9}{:>8}{:>6}{:>8}{:>9}{:>9}\n";

using Counts = std::function<bool(WindowId)>;

class Counter {
 public:
  Counter(const Exam& exam, const std::vector<Verdict>& verdicts, const std::vector<Mark>& marks)
      : exam_(exam), verdicts_(verdicts), marks_(marks), windows_(std::ssize(marks)) {}

  Findings count(bool only_confirmed) const {
    const auto said = [&](WindowId at) {
      return is_finding(verdicts_[at]) && (verdicts_[at].confirmed || !only_confirmed);
    };
    const auto excused = [&](WindowId at) {
      return said(at) && is_healthy(at) && marks_[at] == Mark::excused && accuses(at);
    };
    Findings found;
    found.windows = windows(said);
    found.wrong_machine = windows([&](WindowId at) { return said(at) && names_wrong_machine(at); });
    found.jobs_with_wrong_machine = found.wrong_machine > 0 ? 1 : 0;
    found.false_spells = spells([&](WindowId at) { return said(at) && marks_[at] == Mark::false_finding; });
    found.excused_windows = windows(excused);
    found.excused_spells = spells(excused);
    if (std::ranges::none_of(exam_.due, &Due::owed)) return found;
    const double waited = delay(said);
    (exam_.standing() ? found.standing_in_time : found.in_time).add(waited <= kInTime);
    if (!exam_.standing()) found.delays.push_back(waited);
    return found;
  }

  std::size_t healthy_windows() const {
    return windows([this](WindowId at) { return is_healthy(at); });
  }
  std::size_t wrong_restarts() const {
    return spells([this](WindowId at) {
      return verdicts_[at].restart_helps && (names_wrong_machine(at) || marks_[at] == Mark::excused);
    });
  }

 private:
  bool is_healthy(WindowId at) const { return exam_.due[at].period == Period::healthy; }
  bool accuses(WindowId at) const { return accused_by(verdicts_[at], exam_.plan.job.layout).any(); }
  bool names_wrong_machine(WindowId at) const {
    return marks_[at] == Mark::wrong_machine || (marks_[at] == Mark::false_finding && accuses(at));
  }

  std::size_t windows(const Counts& counts) const {
    std::size_t count = 0;
    for (WindowId at = 0; at < windows_; ++at) count += counts(at) ? 1 : 0;
    return count;
  }
  std::size_t spells(const Counts& counts) const {
    return windows([&](WindowId at) {
      return counts(at) && (at == 0 || !counts(at - 1) || verdicts_[at - 1].answer != verdicts_[at].answer);
    });
  }

  // From the onset, or from the first harm if that comes later, to the end of the first window with a right answer.
  double delay(const Counts& said) const {
    const Nanos harmed = window_start(exam_.harmed);
    const Nanos from = harmed < exam_.onset + kWindowLength ? exam_.onset : harmed;
    for (WindowId at = window_at(exam_.onset); at < windows_ && !is_healthy(at); ++at) {
      if (said(at) && matches_any(exam_.trouble.right, verdicts_[at].answer))
        return std::max(0.0, seconds(window_start(at + 1) - from));
    }
    return HUGE_VAL;
  }

  const Exam& exam_;
  const std::vector<Verdict>& verdicts_;
  const std::vector<Mark>& marks_;
  WindowId windows_;
};

std::string rate(std::size_t count, double unit, std::size_t of) {
  return of > 0 ? fmt::format("{:.2f}", unit * static_cast<double>(count) / static_cast<double>(of)) : "-";
}

std::string median_and_tail(std::vector<double> delays) {
  if (delays.empty()) return "-";
  std::ranges::sort(delays);
  return fmt::format("{:.1f}/{:.1f}", delays[delays.size() / 2], delays[delays.size() * 9 / 10]);
}

std::string fraction(const Share& share) {
  return fmt::format("{}% ({}/{})", percent(share.passed, share.of), share.passed, share.of);
}

}  // namespace

Findings& Findings::operator+=(const Findings& other) {
  in_time += other.in_time;
  standing_in_time += other.standing_in_time;
  delays.insert(delays.end(), other.delays.begin(), other.delays.end());
  for (const auto counter : {&Findings::windows, &Findings::wrong_machine, &Findings::jobs_with_wrong_machine,
                             &Findings::false_spells, &Findings::excused_windows, &Findings::excused_spells})
    this->*counter += other.*counter;
  return *this;
}

Figures& Figures::operator+=(const Figures& other) {
  all += other.all;
  confirmed += other.confirmed;
  healthy += other.healthy;
  wrong_restarts += other.wrong_restarts;
  suspects += other.suspects;
  return *this;
}

Figures figures_of(const Exam& exam, const std::vector<Verdict>& verdicts, const std::vector<Mark>& marks) {
  const Counter counter(exam, verdicts, marks);
  return {counter.count(false), counter.count(true), counter.healthy_windows(), counter.wrong_restarts(),
          mark_suspects(exam, verdicts)};
}

std::string shortcomings(const Figures& figures) {
  const auto is_late = [](const Findings& found) { return found.in_time.passed < found.in_time.of; };
  std::string line = is_late(figures.all)         ? "no lead in time; "
                     : is_late(figures.confirmed) ? "not confirmed in time; "
                                                  : "";
  if (figures.confirmed.wrong_machine > 0) line += "wrong machine confirmed; ";
  if (figures.confirmed.false_spells > 0) line += "false finding confirmed; ";
  if (figures.wrong_restarts > 0) line += "needless restart advised; ";
  if (figures.suspects.first.passed < figures.suspects.first.of) line += "first suspect wrong or late; ";
  return line;
}

void print_figures(std::string_view title, const std::map<std::string, Figures>& rows) {
  fmt::print("\n{:<26}{:-^17} {:-^48}\n", "", " all findings ", " confirmed findings ");
  fmt::print(kFigureColumns, title, "faults", "10 s%", "delay", "10 s%", "delay", "windows", "machine", "false",
             "excused", "restarts", "healthy");
  for (const auto& [label, row] : rows) {
    const Findings &all = row.all, &sure = row.confirmed;
    fmt::print(kFigureColumns, label, all.in_time.of, percent(all.in_time.passed, all.in_time.of),
               median_and_tail(all.delays), percent(sure.in_time.passed, sure.in_time.of), median_and_tail(sure.delays),
               sure.windows, sure.wrong_machine, sure.false_spells, sure.excused_spells, row.wrong_restarts,
               row.healthy);
  }
}

void print_summary(const Figures& figures) {
  constexpr std::string_view kRow = "{:<58}{:>22}{:>22}\n";
  constexpr double kHour = 3600;
  const auto row = [&](std::string_view label, const std::function<std::string(const Findings&)>& figure) {
    fmt::print(kRow, label, figure(figures.all), figure(figures.confirmed));
  };
  const auto hourly = [&](std::size_t count) {
    return fmt::format("{} ({})", rate(count, kHour, figures.healthy), count);
  };
  fmt::print("\n");
  fmt::print(kRow, "FAULTS AND SPELLS", "all findings", "confirmed");
  row("new faults named rightly within 10 s", [](const Findings& found) { return fraction(found.in_time); });
  row("seconds until then, median/90th percentile",
      [](const Findings& found) { return median_and_tail(found.delays); });
  row("faults from the start named rightly within 10 s",
      [](const Findings& found) { return fraction(found.standing_in_time); });
  row("windows that name the wrong machine, in 1,000", [](const Findings& found) {
    return fmt::format("{} ({}/{})", rate(found.wrong_machine, 1000, found.windows), found.wrong_machine,
                       found.windows);
  });
  row("jobs with such a window", [](const Findings& found) { return std::to_string(found.jobs_with_wrong_machine); });
  row("false spells, a healthy hour", [&](const Findings& found) { return hourly(found.false_spells); });
  row("excused spells that accuse a machine, a healthy hour",
      [&](const Findings& found) { return hourly(found.excused_spells); });
  row("healthy windows in such spells", [&](const Findings& found) {
    return fraction({found.excused_windows, figures.healthy});
  });
  fmt::print(kRow, "spells that advise a needless restart", figures.wrong_restarts, "");
  const Suspicions& suspects = figures.suspects;
  fmt::print("\n");
  fmt::print(kRow, "SUSPECTS", "first suspect", "verdict");
  fmt::print(kRow, "new faults whose place is right for good in 3 s", fraction(suspects.first),
             fraction(suspects.verdict));
  fmt::print(kRow, "healthy windows that list any", fraction(suspects.in_health), "");
}

}  // namespace holdup::accuracy::grammar
