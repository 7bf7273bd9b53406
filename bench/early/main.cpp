// How often early answers are wrong; bench/answers/README.md describes the method.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <regex>
#include <thread>

#include "accuracy/grammar/exam.hpp"
#include "early/study.hpp"
#include "traces/pool.hpp"

namespace holdup::early_accuracy {
namespace {

constexpr unsigned kTelling = 50;

struct Options {
  std::size_t jobs = 100;
  std::uint64_t first_seed = 0;
  unsigned threads = std::clamp(std::thread::hardware_concurrency(), 1U, 8U);
  std::string filter;
  bool elastic = false, failures = false;
  double most_wrong = 3, least_kept = 0;
};

double in_parts(const Share& share, double whole) {
  return share.of == 0 ? 0 : whole * static_cast<double>(share.part) / static_cast<double>(share.of);
}

Findings study_seed(std::uint64_t seed, const Options& options) {
  namespace grammar = accuracy::grammar;
  const std::regex filter(options.filter);
  const auto wanted = [&](const std::string& name) { return std::regex_search(name, filter); };
  std::optional<grammar::Exam> exam = grammar::set_exam(seed, grammar::Grammar::plain, wanted, kTelling);
  if (!exam) return {};
  exam->trial.elastic = options.elastic;
  RecordedJob job(exam->trial, exam->due.size() + 1);
  Findings findings = study(job, seed);
  if (!findings.mistakes.empty()) findings.mistakes.insert(0, fmt::format("seed {} {}\n", seed, exam->name()));
  return findings;
}

void print_row(const std::string& name, const Tally& tally) {
  const auto kept = [](const Share& share) { return fmt::format("{:.1f}% of {}", in_parts(share, 100), share.of); };
  fmt::print("{:<20}{:>9}{:>8}{:>7}{:>12.2f}{:>10.2f}{:>18}{:>18}{:>11}\n", name, tally.shown.of, tally.shown.part,
             tally.wrong.part, in_parts({tally.wrong.part, tally.shown.of}, 1000), in_parts(tally.wrong, 1000),
             kept(tally.slow_kept), kept(tally.silent_kept), tally.cleared);
}

bool keeps_bounds(const Options& options) {
  std::vector<Findings> all(options.jobs);
  traces::Pool(options.threads).for_each(all.size(), [&](std::size_t i) {
    all[i] = study_seed(options.first_seed + i, options);
  });
  std::map<std::string, Tally> rows;
  Tally total;
  for (const Findings& findings : all) {
    if (options.failures) fmt::print("{}", findings.mistakes);
    for (const auto& [name, tally] : findings.rows) {
      rows[name] += tally;
      total += tally;
    }
  }
  fmt::print("{:<20}{:>9}{:>8}{:>7}{:>12}{:>10}{:>18}{:>18}{:>11}\n", "LATE", "ANALYSED", "SHOWN", "WRONG",
             "/1000 ANAL.", "/1000 SH.", "SLOW KEPT", "SILENT KEPT", "ALL-CLEAR");
  for (const auto& [name, tally] : rows) print_row(name, tally);
  print_row("all", total);
  return total.cleared == 0 && in_parts(total.wrong, 1000) <= options.most_wrong &&
         std::min(in_parts(total.slow_kept, 100), in_parts(total.silent_kept, 100)) >= options.least_kept;
}

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Holds back telemetry of simulated jobs, and sets their early answers beside their reports.");
  app.footer(
      "Exits with 0 if the bounds were kept, 1 if not or if partial input gave an all-clear, and 2 on an error.");
  app.add_option("filter", options.filter, "A regular expression for the jobs' family/fault");
  app.add_option("--jobs", options.jobs, "Draw this many from the accuracy suite's grammar")->capture_default_str();
  app.add_option("--first-seed", options.first_seed, "The first job's seed");
  app.add_option("--threads", options.threads, "Jobs to study at once")->check(CLI::Range(1, 1024));
  app.add_flag("--elastic", options.elastic, "Call each job elastic, and give its workers sparse numbers");
  app.add_flag("--failures", options.failures, "List each job with a wrong answer");
  app.add_option("--max-wrong", options.most_wrong, "Fail above this many wrong answers for 1,000 that are shown")
      ->capture_default_str();
  app.add_option("--min-kept", options.least_kept, "Fail if fewer percent of the reports' accusations come early");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  return keeps_bounds(options) ? 0 : 1;
}

}  // namespace
}  // namespace holdup::early_accuracy

int main(int argc, char** argv) {
  try {
    return holdup::early_accuracy::run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "early_accuracy: {}\n", error.what());
    return 2;
  }
}
