#include "command.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "../print.hpp"
#include "../product.hpp"
#include "base/error.hpp"
#include "figures.hpp"
#include "marks.hpp"
#include "traces/pool.hpp"

namespace holdup::accuracy::grammar {
namespace {

constexpr std::string_view kHealthNames[] = {"any", "fine", "slower", "harmed", "stopped"};
constexpr std::string_view kColumns =
    "{:<18}{:>5}{:>7}{:>7}{:>8}{:>6}{:>6}{:>7}{:>6}{:>8}{:>6}{:>7}{:>8}{:>8}{:>7}{:>6}{:>7}{:>7}{:>7}{:>8}\n";

constexpr std::array<std::string_view, 6> kTitles = {"FAULT", "FAMILY", "EVENTS", "VITAL SIGNS", "ELEMENT", "TELLS"};

struct Sheet {
  std::array<std::string, kTitles.size()> labels;  // its row in each table
  Tally tally;
  Figures figures;
  std::string misses, contradictions;
};

std::string_view name_of(Mark mark) { return kMarkNames[static_cast<std::size_t>(mark)]; }

std::string said(const Verdict& verdict) {
  return describe(verdict.answer) + (verdict.confirmed ? " confirmed" : "") + (verdict.standing ? " standing" : "") +
         (verdict.restart_helps ? " restart" : "") + (verdict.cause.empty() ? "" : " cause=" + verdict.cause);
}

std::string misses_of(const Exam& exam, const std::vector<Verdict>& verdicts, const Marked& marked,
                      const Figures& figures) {
  std::string line;
  for (auto miss = static_cast<std::size_t>(Mark::wrong_machine); miss < kMarkNames.size(); ++miss) {
    if (marked.tally.marks[miss] == 0) continue;
    const auto window = std::ranges::find(marked.marks, static_cast<Mark>(miss)) - marked.marks.begin();
    line += fmt::format("{} {} from window {} ({}); ", marked.tally.marks[miss], kMarkNames[miss], window,
                        said(verdicts[window]));
  }
  for (const auto& [name, share] : {std::pair("health", marked.tally.health),
                                    {"standing", marked.tally.standing},
                                    {"cause", marked.tally.cause},
                                    {"restart_helps", marked.tally.restart}}) {
    if (share.passed < share.of) line += fmt::format("{} {}; ", share.of - share.passed, name);
  }
  if (marked.tally.incidents > std::vector{1.0}) line += fmt::format("{} incidents; ", marked.tally.incidents[0]);
  line += shortcomings(figures);
  if (line.empty()) return line;
  const double worst = std::ranges::max(exam.due, {}, &Due::harm).harm;
  return fmt::format("seed {} {}{}: {}truth {} x{:.2f}\n", exam.seed, exam.name(), exam.standing() ? " (standing)" : "",
                     line, exam.kind != nullptr ? describe(exam.trouble.right.front()) : "none", worst);
}

std::optional<Exam> set_exam(std::uint64_t seed, const Request& request) {
  std::optional<Exam> exam = set_exam(seed, request.grammar, request.wanted, request.telling);
  if (exam) exam->trial.elastic |= request.elastic;
  if (exam && request.shed > 0) exam->trial.shed = request.shed;
  return exam;
}

std::vector<Verdict> verdicts_on(const Exam& exam, const Request& request) {
  return request.program.empty() ? analyze(exam.trial) : analyze_with(request.program, exam.trial);
}

std::string told_by(const Plan& plan) {
  std::vector<std::string_view> fields;
  if (plan.job.tells.harm && plan.outputs) fields.emplace_back("harm");
  if (plan.job.tells.tasks && (plan.family == "steps" || plan.family == "tasks")) fields.emplace_back("tasks");
  if (plan.job.tells.waits && (plan.family == "steps" || plan.family == "tasks")) fields.emplace_back("waits");
  return fields.empty() ? "nothing" : fmt::format("{}", fmt::join(fields, "+"));
}

std::optional<Sheet> sit(std::uint64_t seed, const Request& request) try {
  const std::optional<Exam> exam = set_exam(seed, request);
  if (!exam) return std::nullopt;
  const std::vector<Verdict> verdicts = verdicts_on(*exam, request);
  const Marked marked = mark(*exam, verdicts);
  const Figures figures = figures_of(*exam, verdicts, marked.marks);
  const Plan& plan = exam->plan;
  const std::string events = plan.outputs ? plan.records ? "both" : "outputs" : plan.records ? "records" : "neither";
  return Sheet{{std::string(exam->fault_name()), plan.family, events, plan.vitals ? "with" : "without",
                request.grammar == Grammar::plain ? ""
                : plan.element == Element::none   ? "plain"
                                                  : element_name(plan.element),
                request.telling > 0 ? told_by(plan) : ""},
               marked.tally,
               figures,
               misses_of(*exam, verdicts, marked, figures),
               list_contradictions(fmt::format("seed {}", seed), verdicts)};
} catch (const Error& error) {
  throw Error(fmt::format("seed {}: {}", seed, error.what()));
}

void print_tally(std::string_view label, const Tally& tally) {
  const auto share = [](const Share& checks) { return percent(checks.passed, checks.of); };
  const std::vector<double>& incidents = tally.incidents;
  const double per_fault = std::reduce(incidents.begin(), incidents.end()) / static_cast<double>(incidents.size());
  fmt::print(kColumns, label, tally.jobs, tally.owed, percent(tally.count(Mark::right), tally.owed),
             tally.count(Mark::wrong_machine), tally.count(Mark::other_wrong), tally.count(Mark::false_none),
             tally.count(Mark::missed), tally.count(Mark::stale), tally.healthy, tally.count(Mark::false_finding),
             fmt::format("{:.1f}", tally.false_per_hour()), spread(tally.twofold_onsets), spread(tally.fifth_onsets),
             spread(tally.releases), incidents.empty() ? "-" : fmt::format("{:.2f}", per_fault), share(tally.health),
             share(tally.standing), share(tally.cause), share(tally.restart));
}

bool keeps(const Bounds& bounds, const Tally& all) {
  const double owed = std::max(1.0, static_cast<double>(all.owed));
  const auto count = [&all](Mark mark) { return static_cast<double>(all.count(mark)); };
  bool kept = true;
  const auto check = [&kept](std::string_view option, double value, double bound, bool holds) {
    if (!holds) fmt::print("FAILED: {:.4g} against {} {}\n", value, option, bound);
    kept &= holds;
  };
  const double right = 100 * count(Mark::right) / owed, wrong = 1000 * count(Mark::wrong_machine) / owed;
  check("--min-right", right, bounds.right, right >= bounds.right);
  check("--max-wrong-machine", wrong, bounds.wrong_machine, wrong <= bounds.wrong_machine);
  check("--max-false-none", count(Mark::false_none), bounds.false_none, count(Mark::false_none) <= bounds.false_none);
  check("--max-false-per-hour", all.false_per_hour(), bounds.false_per_hour,
        all.false_per_hour() <= bounds.false_per_hour);
  return kept;
}

std::string about(const Exam& exam) {
  return fmt::format("seed {}, {}: {}", exam.seed, exam.name(), fmt::join(exam.plan.words, "; "));
}

void show_truth(const Exam& exam) {
  const auto list = [](const std::vector<Answer>& answers) {
    constexpr std::size_t kShown = 8;
    std::vector<std::string> texts;
    std::ranges::transform(answers, std::back_inserter(texts), describe);
    if (texts.size() > kShown) texts.resize(kShown), texts.emplace_back("...");
    return fmt::format("{}", fmt::join(texts, " | "));
  };
  const Fault& fault = exam.trouble.faults[0];
  fmt::print("fault: {} of size {:.3g} from {:.2f} s to {:.2f} s, at workers [{}] {}\n  right: {}\n  tolerated: {}\n",
             exam.fault_name(), fault.size, seconds(exam.onset), seconds(exam.until),
             fmt::join(members(exam.trouble.culprits), " "), accuracy::name_of(fault.op), list(exam.trouble.right),
             list(exam.trouble.tolerated));
  const Diagnosis due = diagnose(exam.plan, exam.trouble);
  fmt::print("  cause: {}; restart_helps: {}\n",
             due.causes.empty() ? "any" : fmt::format("{}", fmt::join(due.causes, " | ")),
             due.restart_helps ? fmt::format("{}", *due.restart_helps) : "either");
}

void show(const Exam& exam, const Request& request) {
  const Layout& layout = exam.plan.job.layout;
  fmt::print("seed {}, {}, {} events\n  {}\n  processes {}\n  hosts     {}\n", exam.seed, exam.name(),
             exam.trial.recorded.size(), fmt::join(exam.plan.words, "\n  "), fmt::join(layout.process, " "),
             fmt::join(layout.host, " "));
  fmt::print("  tells {}\n", told_by(exam.plan));
  if (exam.kind != nullptr) show_truth(exam);
  const std::vector<Verdict> verdicts = verdicts_on(exam, request);
  const Marked marked = mark(exam, verdicts);
  fmt::print(
      "window, throughput and latency in ms (with/without the fault), harm, due, mark, health (said/due), verdict\n");
  for (std::size_t window = 0; window < exam.due.size(); ++window) {
    const Due& due = exam.due[window];
    const Verdict& verdict = verdicts[window];
    const Performance &with = exam.with[window], &without = exam.without[window];
    const char* state = due.owed                         ? "OWED"
                        : due.period == Period::faulty   ? "fault"
                        : due.period == Period::draining ? "drain"
                                                         : "";
    fmt::print("{:>3} {:>5.4g}/{:<5.4g} {:>5.4g}/{:<5.4g} x{:<5.2f} {:<5} {:<13} {}/{} {} {}: {}\n", window,
               with.throughput, without.throughput, with.latency / kMillisecond, without.latency / kMillisecond,
               due.harm, state, name_of(marked.marks[window]), verdict.health,
               kHealthNames[static_cast<std::size_t>(due.health)], said(verdict), verdict.incident, verdict.text);
  }
}

}  // namespace

bool score_jobs(const Request& request, unsigned threads, bool list_misses) {
  std::vector<std::optional<Sheet>> sheets(request.jobs);
  traces::Pool(threads).for_each(sheets.size(),
                                 [&](std::size_t index) { sheets[index] = sit(request.first_seed + index, request); });
  std::erase(sheets, std::nullopt);
  if (sheets.empty()) throw Error("no job matches the filter");
  Tally all;
  Figures figures;
  bool consistent = true;
  for (const std::optional<Sheet>& sheet : sheets) {
    all += sheet->tally;
    figures += sheet->figures;
    fmt::print("{}", sheet->contradictions);
    consistent &= sheet->contradictions.empty();
    if (list_misses) fmt::print("{}", sheet->misses);
  }
  for (std::size_t table = 0; table < kTitles.size(); ++table) {
    if (sheets[0]->labels[table].empty()) continue;
    std::map<std::string, Tally> rows;
    for (const std::optional<Sheet>& sheet : sheets) rows[sheet->labels[table]] += sheet->tally;
    fmt::print("\n");
    fmt::print(kColumns, kTitles[table], "jobs", "owed", "right%", "machine", "other", "none", "missed", "stale",
               "healthy", "false", "/hour", "at 2x", "at 1/5", "end", "incid", "health", "stand", "cause", "restart");
    for (const auto& [label, tally] : rows) print_tally(label, tally);
  }
  fmt::print("\n");
  print_tally("all", all);
  fmt::print(
      "\nowed to false count windows: the wrong machine, other wrong findings, `none` at twofold harm, other misses, "
      "and\n"
      "right answers kept too long. at 2x and at 1/5 are windows from onset to the lasting right answer, and end from\n"
      "recovery to release, as median/90th percentile. incid is incidents for each fault. The last four are right%.\n");
  for (std::size_t table = 0; table < kTitles.size(); ++table) {
    if (sheets[0]->labels[table].empty()) continue;
    std::map<std::string, Figures> rows;
    for (const std::optional<Sheet>& sheet : sheets) rows[sheet->labels[table]] += sheet->figures;
    print_figures(kTitles[table], rows);
  }
  print_summary(figures);
  return keeps(request.bounds, all) && consistent;
}

void show_jobs(const Request& request) {
  for (std::uint32_t index = 0; index < request.jobs; ++index) {
    if (const std::optional<Exam> exam = set_exam(request.first_seed + index, request)) show(*exam, request);
  }
}

void write_job(const Request& request, const std::string& directory) {
  const std::optional<Exam> exam = request.jobs == 1 ? set_exam(request.first_seed, request) : std::nullopt;
  if (exam && exam->trial.elastic) throw Error("--write gives its truth in plain numbers, so it takes no elastic job");
  if (!exam) throw Error("--write takes one job: --random 1 --first-seed SEED");
  std::vector<Interval> intervals;
  for (WindowId window = 0; window < std::ssize(exam->due); ++window) {
    const bool healthy = exam->due[window].period == Period::healthy;
    if (!healthy && !exam->due[window].owed) continue;
    if (intervals.empty() || intervals.back().windows.end != window || intervals.back().healthy != healthy) {
      intervals.push_back(
          {{window, window}, healthy, healthy ? std::vector<Answer>{{{"kind", "none"}}} : exam->trouble.right});
    }
    ++intervals.back().windows.end;
  }
  write_trial(exam->trial, about(*exam), intervals, directory);
}

}  // namespace holdup::accuracy::grammar
