// What sampling costs in answers. It draws large virtual jobs with a fault each, analyses them with all messages
// matched and with a sample, and grades both. It exits with 1 if sampling loses a fault, or accuses a machine that
// is innocent and that full matching never accuses.
//
// With --focus it does the same for the judge's focus, against all rows, on jobs of thousands of workers.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <mutex>
#include <nlohmann/json.hpp>
#include <random>
#include <set>

#include "recording.hpp"
#include "traces/pool.hpp"

namespace holdup {
namespace {

constexpr int kHealthyWindows = 4, kFaultyWindows = 6;
// A step of training takes seconds, so such a job runs this many times as long.
constexpr int kTrainingStretch = 4;
constexpr std::array kFields{"worker", "from", "to", "process", "host", "from_host", "to_host"};

struct Job {
  std::string shape, fault;
  int stretch = 1;
  std::set<nlohmann::json> guilty;  // workers, and their processes and hosts
  synth::Settings settings;
  synth::Scenario scenario;
};

Job draw(std::uint64_t seed, std::uint32_t most_workers, bool for_focus) {
  std::mt19937_64 random(seed);
  const auto between = [&](double least, double most) {
    return least * std::pow(most / least, std::uniform_real_distribution()(random));
  };
  const auto& [shape_name, shape] =
      *std::next(synth::kShapes.begin(), static_cast<int>(random() % synth::kShapes.size()));
  const bool sparse = shape == synth::Shape::sparse || is_training(shape);
  Job job{.shape = shape_name, .scenario = {.start = window_start(kFirst), .seed = seed, .shape = shape}};
  job.settings.workers = static_cast<std::uint32_t>(between(most_workers / 8.0, most_workers)) * (sparse ? 8 : 1);
  job.settings.rate = sparse ? 5000 : 150'000;
  if (for_focus) {
    job.settings.workers = static_cast<std::uint32_t>(between(2048, 4096));
    job.settings.rate = is_training(shape) ? 300 : sparse ? 1000 : 2000;
  }
  job.stretch = is_training(shape) ? kTrainingStretch : 1;
  const WorkerId worker = random() % job.settings.workers;
  const WorkerId other = (worker + 1 + random() % (job.settings.workers - 1)) % job.settings.workers;
  const auto delay_ms = static_cast<int>(between(2, 200));
  const std::array faults{fmt::format("straggler:worker={},factor={:.1f}", worker, between(1.5, 5)),
                          fmt::format("skew:worker={},factor={:.1f}", worker, between(2, 6)),
                          fmt::format("pause:worker={},for={}ms,every=500ms", worker, 20 + delay_ms),
                          fmt::format("network:worker={},delay={}ms", worker, 1 + delay_ms / 4),
                          fmt::format("link:from={},to={},delay={}ms", worker, other, delay_ms)};
  const std::size_t kind = random() % (is_training(shape) ? 3 : faults.size());  // which has no links
  job.fault = fmt::format("{},at={}ms", faults.at(kind), 1000 * kHealthyWindows * job.stretch + random() % 1000);
  for (const WorkerId end : {worker, kind + 1 == faults.size() ? other : worker})
    job.guilty.insert({nlohmann::json(end), nlohmann::json(process_of(end)), nlohmann::json(host_of(end))});
  job.settings.faults.all.push_back(synth::parse_fault(job.fault, job.settings.workers));
  return job;
}

struct Grades {
  std::string windows;  // '+' if it names the fault, 'x' if something else, and '.' if nobody
  std::set<nlohmann::json> wrongly_accused;
  int suspected = 0;  // windows of the fault in which it is the first suspect

  int count(char grade) const { return static_cast<int>(std::ranges::count(windows, grade)); }
};

std::vector<nlohmann::json> names_in(const nlohmann::json& finding) {
  std::vector<nlohmann::json> named;
  for (const char* field : kFields) {
    if (finding.contains(field)) named.push_back(finding[field]);
  }
  return named;
}

Grades grade(const Job& job, Recording& recording, WindowId end, analysis::Matching matching, bool all_rows) {
  Grades grades;
  analysis::WindowSpec spec{"bench", 1, job.settings.workers, kFirst, kFirst};
  if (all_rows) spec.focus = UINT32_MAX;
  for (const std::string& report : analyse(recording, spec, end, matching, [](std::string_view /*step*/) {})) {
    const nlohmann::json parsed = nlohmann::json::parse(report);
    const auto is_right = [&](const nlohmann::json& finding) {
      return std::ssize(grades.windows) >= kHealthyWindows * job.stretch &&
             std::ranges::any_of(names_in(finding),
                                 [&](const nlohmann::json& name) { return job.guilty.contains(name); });
    };
    const std::vector<nlohmann::json> named = names_in(parsed.at("verdict"));
    const bool right = is_right(parsed["verdict"]);
    grades.suspected += !parsed.at("suspects").empty() && is_right(parsed["suspects"][0]) ? 1 : 0;
    grades.windows += named.empty() ? '.' : right ? '+' : 'x';
    if (!right) grades.wrongly_accused.insert(named.begin(), named.end());
  }
  return grades;
}

int bench(int argc, char** argv) {
  std::uint64_t first_seed = 0;
  std::size_t jobs = 100;
  std::uint32_t most_workers = 400;
  unsigned threads = 1;
  bool focus = false;
  CLI::App app("Compares the verdicts of sampled and of full matching on large virtual jobs");
  app.add_option("--jobs", jobs);
  app.add_option("--first-seed", first_seed);
  app.add_option("--most-workers", most_workers, "Of a busy job; a sparse one has eight times as many")
      ->check(CLI::Range(64, 1000));
  app.add_flag("--focus", focus, "Compare the judge's focus with all rows, in jobs of 2,048 to 4,096 workers");
  app.add_option("--threads", threads)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  struct Count {
    int jobs = 0, found = 0, right = 0, wrong = 0, suspected = 0;

    void add(const Grades& grades) {
      *this = {jobs + 1, found + std::min(grades.count('+'), 1), right + grades.count('+'), wrong + grades.count('x'),
               suspected + grades.suspected};
    }
  };
  std::map<std::string, std::pair<Count, Count>> counts;
  int worse = 0;
  std::mutex mutex;
  traces::Pool(threads).for_each(jobs, [&](std::size_t number) {
    const Job job = draw(first_seed + number, most_workers, focus);
    const WindowId end = kFirst + (kHealthyWindows + kFaultyWindows) * job.stretch;
    Recording recording = record(job.settings, job.scenario, end);
    const Grades full =
        grade(job, recording, end, focus ? analysis::Matching::sampled : analysis::Matching::full, true);
    const Grades sampled = grade(job, recording, end, analysis::Matching::sampled, !focus);
    const bool is_worse = (full.count('+') > 0 && sampled.count('+') == 0) ||
                          !std::ranges::includes(full.wrongly_accused, sampled.wrongly_accused, std::less());
    const std::lock_guard lock(mutex);
    worse += is_worse ? 1 : 0;
    for (const std::string& row : {job.shape, std::string("all")}) {
      counts[row].first.add(full);
      counts[row].second.add(sampled);
    }
    if (full.windows == sampled.windows && !is_worse) return;
    fmt::print("seed {}, {} of {}, {}: {} but sampled {}{}\n", job.scenario.seed, job.shape, job.settings.workers,
               job.fault, full.windows, sampled.windows, is_worse ? " WORSE" : "");
  });
  fmt::print("In full, and sampled:\n");
  for (const auto& [shape, both] : counts) {
    const auto& [full, sampled] = both;
    fmt::print("{:9} {} jobs; faults found {} {}; right windows {} {}; wrong windows {} {}; first suspect {} {}\n",
               shape, full.jobs, full.found, sampled.found, full.right, sampled.right, full.wrong, sampled.wrong,
               full.suspected, sampled.suspected);
  }
  return worse == 0 ? 0 : 1;
}

}  // namespace
}  // namespace holdup

int main(int argc, char** argv) try { return holdup::bench(argc, argv); } catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
