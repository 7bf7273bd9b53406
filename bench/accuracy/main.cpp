// The accuracy suite; bench/accuracy/README.md describes its method.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

#include "base/error.hpp"
#include "contradictions.hpp"
#include "grammar/command.hpp"
#include "print.hpp"
#include "product.hpp"
#include "traces/pool.hpp"

namespace holdup::accuracy {
namespace {

struct Options {
  Selection selection;
  grammar::Request random;
  std::string filter, directory;
  unsigned threads = std::clamp(std::thread::hardware_concurrency(), 1U, 8U);
  std::size_t misaccusations = 0;  // the most that pass
  bool show = false, failures = false, proofread = false;
};

std::vector<Case> filtered_cases(const Options& options) {
  const std::regex filter(options.filter);
  std::vector<Case> cases = select_cases(options.selection);
  std::erase_if(cases, [&filter](const Case& chosen) { return !std::regex_search(chosen.name(), filter); });
  if (cases.empty()) throw Error("no case matches the filter");
  return cases;
}

void write_case(const std::vector<Case>& cases, const std::string& directory) {
  if (cases.size() > 1) throw Error(fmt::format("--write takes one case, and the filter matches {}", cases.size()));
  const std::optional<Trial> trial = run_trial(cases[0]);
  if (!trial) throw Error("this job has no place for its fault");
  write_trial(*trial, cases[0].name(), intervals_of(*trial), directory);
}

void show_cases(const std::vector<Case>& cases) {
  for (const Case& chosen : cases) {
    const std::optional<Trial> trial = run_trial(chosen);
    if (!trial) continue;
    fmt::print("{}\n", chosen.name());
    print_truths(*trial);
    const std::vector<Verdict> verdicts = analyze(*trial);
    print_windows(verdicts, grade(*trial, verdicts));
  }
}

std::optional<Result> run_case(const Case& chosen) {
  const std::optional<Trial> trial = run_trial(chosen);
  if (!trial) return std::nullopt;
  const std::vector<Verdict> verdicts = analyze(*trial);
  const Grade graded = grade(*trial, verdicts);
  return Result{chosen, graded.score, complain(*trial, verdicts, graded), list_contradictions(chosen.name(), verdicts)};
}

std::vector<Result> run_cases(const std::vector<Case>& cases, unsigned threads) {
  std::vector<std::optional<Result>> slots(cases.size());
  traces::Pool(threads).for_each(cases.size(), [&](std::size_t index) {
    try {
      slots[index] = run_case(cases[index]);
    } catch (const Error& error) {
      throw Error(fmt::format("{}: {}", cases[index].name(), error.what()));
    }
  });
  std::vector<Result> results;
  for (std::optional<Result>& slot : slots) {
    if (slot) results.push_back(std::move(*slot));
  }
  return results;
}

// Returns whether the bounds were kept.
bool score_cases(const std::vector<Case>& cases, const Options& options) {
  const std::vector<Result> results = run_cases(cases, options.threads);
  bool consistent = true;
  for (const Result& result : results) {
    fmt::print("{}", result.contradictions);
    consistent &= result.contradictions.empty();
    if (options.failures && !result.complaint.empty()) fmt::print("{}  {}\n", result.chosen.name(), result.complaint);
  }
  print_tables(results);
  Score all;
  for (const Result& result : results) all += result.score;
  return consistent && all.misaccusations() <= options.misaccusations &&
         100.0 * static_cast<double>(all.count(Outcome::right)) >=
             options.random.bounds.right * static_cast<double>(all.owed);
}

// Returns whether the bounds were kept.
bool run_random(const Options& options) {
  const std::regex filter(options.filter);
  grammar::Request request = options.random;
  request.wanted = [&filter](const std::string& name) { return std::regex_search(name, filter); };
  if (!options.directory.empty()) {
    grammar::write_job(request, options.directory);
  } else if (options.show) {
    grammar::show_jobs(request);
  } else {
    return grammar::score_jobs(request, options.threads, options.failures);
  }
  return true;
}

// Returns whether none of them contradicts itself.
bool proofread(std::istream& reports) {
  Proofreader proofreader;
  std::vector<Verdict> verdicts;
  for (std::string line; std::getline(reports, line);)
    verdicts.emplace_back().contradiction = proofreader.read(nlohmann::json::parse(line));
  const std::string found = list_contradictions("the input", verdicts);
  fmt::print("{}", found);
  return found.empty();
}

// Each gives a seed another job than the plain grammar does, so none is the default.
void add_grammars(CLI::App& app, grammar::Grammar& chosen, CLI::Option* jobs) {
  using enum grammar::Grammar;
  constexpr std::tuple<grammar::Grammar, const char*, const char*> kFlags[] = {
      {wider, "--wider", "Give each random job one element of the wider grammar"},
      {everyday, "--everyday", "Give each random job one element of the everyday grammar"},
      {crowd, "--crowd", "Run each random job on 12 or more noisy hosts"},
      {large_crowd, "--large-crowd", "Run a stream on hundreds of machines that lose time in bursts"},
      {tasks, "--tasks", "Draw jobs of tasks, whose partitions move among the workers"},
      {rescale, "--rescale", "Draw jobs that gain or lose workers"},
      {lasting, "--lasting", "Let each fault last for minutes"},
      {lookalikes, "--lookalikes", "Let the work or the fault look like a slow machine"},
      {interludes, "--interludes", "Interrupt each job's work, its input or its events for some seconds"},
      {changes, "--changes", "Let each job's work change without harm, or shed some of its windows"},
      {mixed, "--mixed", "Draw each job from one of all the grammars"}};
  std::vector<CLI::Option*> added;
  for (const auto& [grammar, flag, help] : kFlags) {
    CLI::Option* option = app.add_flag_callback(
                                 flag, [&chosen, value = grammar] { chosen = value; }, help)
                              ->needs(jobs);
    for (CLI::Option* other : added) option->excludes(other);
    added.push_back(option);
  }
}

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Runs simulated jobs with known faults through the analysis, and grades its verdicts.");
  app.footer(
      "Exits with 0 if the bounds were kept, 1 if one was broken or a report contradicts itself, and 2 on an error.");
  app.add_option("filter", options.filter, "Only the cases whose name matches this regular expression");
  app.add_flag("--held-out", options.selection.held_out, "The shapes that are kept out of tuning, and no others");
  app.add_option("--rounds", options.selection.rounds, "Draw the whole set this many times")
      ->check(CLI::Range(1, 1000));
  app.add_option("--first-round", options.selection.first_round, "Each round has seeds of its own; begin with this one")
      ->check(CLI::Range(0, 1'000'000));
  app.add_option("--healthy-hours", options.selection.healthy_hours, "Only healthy jobs, for this much simulated time")
      ->check(CLI::Range(0.0, 1000.0));
  app.add_option("--threads", options.threads, "Cases to run at once")->check(CLI::Range(1, 1024));
  app.add_flag("--failures", options.failures, "List each case with a miss, and what was said");
  app.add_flag("--show", options.show, "Print each case's truth, and its verdicts window by window");
  app.add_option("--write", options.directory, "Write one case to this directory, as trace.jsonl and truth.json");
  app.add_flag("--proofread", options.proofread,
               "Only check one job's reports, from standard input, against themselves");
  grammar::Request& random = options.random;
  CLI::Option* jobs = app.add_option("--random", random.jobs,
                                     "Draw this many jobs from the grammar instead; the filter then picks faults")
                          ->check(CLI::Range(1, 10'000'000));
  app.add_option("--first-seed", random.first_seed, "The first random job's seed")->needs(jobs);
  add_grammars(app, random.grammar, jobs);
  app.add_option("--tell", random.telling, "The percentage of jobs whose events have each of the optional fields")
      ->check(CLI::Range(0, 100))
      ->needs(jobs);
  app.add_flag("--elastic", random.elastic, "Call each job elastic, and give its workers sparse numbers")->needs(jobs);
  CLI::Option* shed = app.add_option("--shed", random.shed,
                                     "Shed this many slices of each window from the fourth on, as under overload")
                          ->check(CLI::Range(0, kSlicesPerWindow - 1))
                          ->needs(jobs);
  app.add_option("--program", random.program, "Grade this `holdup` program's verdicts, to compare two builds")
      ->check(CLI::ExistingFile)
      ->excludes(shed)
      ->needs(jobs);
  app.add_option("--min-right", random.bounds.right, "Fail if fewer percent of the owed windows are right");
  app.add_option("--max-wrong", options.misaccusations, "Fail above this many wrong, stale or false windows")
      ->capture_default_str()
      ->excludes(jobs);
  app.add_option("--max-wrong-machine", random.bounds.wrong_machine, "Fail above this many windows for 1,000 owed")
      ->needs(jobs);
  app.add_option("--max-false-none", random.bounds.false_none, "Fail above this many windows of `none` at twofold harm")
      ->needs(jobs);
  app.add_option("--max-false-per-hour", random.bounds.false_per_hour, "Fail above this many false findings an hour")
      ->needs(jobs);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  if (options.proofread) return proofread(std::cin) ? 0 : 1;
  if (random.jobs > 0) return run_random(options) ? 0 : 1;
  const std::vector<Case> cases = filtered_cases(options);
  if (!options.directory.empty()) {
    write_case(cases, options.directory);
  } else if (options.show) {
    show_cases(cases);
  } else if (!score_cases(cases, options)) {
    return 1;
  }
  return 0;
}

}  // namespace
}  // namespace holdup::accuracy

int main(int argc, char** argv) {
  try {
    return holdup::accuracy::run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "accuracy: {}\n", error.what());
    return 2;
  }
}
