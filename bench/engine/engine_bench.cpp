// The engine's CPU time for each event, on one core and with no cluster. It cuts a few windows of the virtual job, in
// which worker 7 is a straggler, into segments, and analyses them several times. The first run also pays for fresh
// memory. It exits with 1 unless the last window names the straggler.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "analysis/slice/question.hpp"
#include "base/hash.hpp"
#include "recording.hpp"
#include "segment/segment.hpp"

namespace holdup {
namespace {

constexpr WorkerId kStraggler = 7;
constexpr std::array<std::string_view, 6> kParts{"survey", "look-up", "audit", "walk", kAddingUp, kReporting};

struct Run {
  std::array<double, kParts.size()> cpu_ns{};
  std::string reports;
  std::vector<double> report_ms;
  nlohmann::json verdict;  // the last

  double total_ns() const { return std::reduce(cpu_ns.begin(), cpu_ns.end()); }
};

double cpu_ns() { return 1e9 / CLOCKS_PER_SEC * static_cast<double>(std::clock()); }

std::size_t part_of(std::string_view step) {
  if (const auto* named = std::ranges::find(kParts, step); named != kParts.end()) return named - kParts.begin();
  return static_cast<std::size_t>(std::min(analysis::topic_of(step), analysis::Topic::walk));
}

// One comes and goes in each window's last slice, so the other nine are surveyed twice.
void add_visitors(WorkerId first, WindowId end, Recording& recording) {
  for (WindowId window = kFirst; window < end; ++window) {
    const segment::Segment visit{.header{.slice = first_slice(window + 1) - 1, .key{first++, 1}},
                                 .events{{.kind = segment::Kind::wait}, {.offset_ns = 1, .kind = segment::Kind::end}}};
    recording[visit.header.slice].push_back(segment::encode(visit));
  }
}

Run time_run(Recording& recording, const analysis::WindowSpec& spec, WindowId end, analysis::Matching matching) {
  Run run;
  double clock_ns = cpu_ns();
  const std::vector<std::string> reports = analyse(recording, spec, end, matching, [&](std::string_view step) {
    const double before_ns = std::exchange(clock_ns, cpu_ns());
    run.cpu_ns.at(part_of(step)) += clock_ns - before_ns;
    if (step == kReporting) run.report_ms.push_back((clock_ns - before_ns) / 1e6);
  });
  for (const std::string& report : reports) run.reports += report;
  run.verdict = nlohmann::json::parse(reports.back()).at("verdict");
  return run;
}

int bench(int argc, char** argv) {
  synth::Settings settings{.workers = 400, .rate = 150'000};
  synth::Scenario scenario{.seed = static_cast<std::uint64_t>(std::time(nullptr))};
  int repeats = 5, backlog_s = 0, between_halves_ms = 0, silent = 0;
  int windows = 3;  // a fault that is there from the start is named in the third
  bool elastic = false, churn = false, full = false, all_rows = false;
  CLI::App app("Times the analysis engine on the virtual synthetic job");
  app.add_option("--workers", settings.workers)->check(CLI::Range(8, 16'384));
  app.add_option("--rate", settings.rate, "Events a second from each worker");
  app.add_option("--seed", scenario.seed);
  app.add_option("--shape", scenario.shape)->transform(CLI::CheckedTransformer(synth::kShapes));
  app.add_option("--windows", windows)->check(CLI::PositiveNumber);
  app.add_option("--silent-windows", silent, "Further ones, in which every worker is missing");
  app.add_option("--islands", scenario.island_size);
  app.add_option("--backlog-seconds", backlog_s);
  app.add_option("--between-halves-ms", between_halves_ms);
  app.add_option("--repeats", repeats)->check(CLI::PositiveNumber);
  app.add_flag("--elastic", elastic, "The job does not declare its workers");
  app.add_flag("--churn", churn, "A worker joins and leaves in every window")->needs("--elastic");
  app.add_flag("--full", full, "Match all messages, as in a small job");
  app.add_flag("--all-rows", all_rows, "Judge every worker, as in a small job");
  CLI11_PARSE(app, argc, argv);
  scenario.backlog = backlog_s * kSecond;
  scenario.between_halves = between_halves_ms * kMillisecond;
  scenario.start = window_start(kFirst - backlog_s);
  settings.faults.all.push_back({.worker = kStraggler, .factor = 3});

  const WindowId end = kFirst + windows;
  Recording recording = record(settings, scenario, end);
  if (silent > 0) recording.erase(recording.lower_bound(first_slice(end)), recording.end());
  if (churn) add_visitors(settings.workers, end, recording);
  double events = 0, stored = 0;
  for (SliceId id = first_slice(kFirst); id < first_slice(end); ++id) {
    for (const Blob& bytes : recording[id]) {
      events += segment::peek(bytes.view()).events;
      stored += static_cast<double>(bytes.size());
    }
  }
  fmt::print("seed {}: {:.1f}M events a second, of {:.2f} bytes\n", scenario.seed, events / windows / 1e6,
             stored / events);
  analysis::WindowSpec spec{"bench", 1, elastic ? 0 : settings.workers, kFirst, window_at(scenario.start)};
  if (all_rows) spec.focus = UINT32_MAX;
  bool right = true;
  std::vector<double> costs;
  for (int repeat = 0; repeat < repeats; ++repeat) {
    const Run run =
        time_run(recording, spec, end + silent, full ? analysis::Matching::full : analysis::Matching::by_size);
    fmt::print("{:5.2f} ns an event:", run.total_ns() / events);
    for (std::size_t part = 0; part < kParts.size(); ++part)
      fmt::print(" {} {:.2f},", kParts.at(part), run.cpu_ns.at(part) / events);
    fmt::print(" {} {}, digest {:08x}\n", run.verdict.value("kind", ""), run.verdict.value("worker", -1),
               static_cast<std::uint32_t>(hash(run.reports)));
    fmt::print("  ms for each report: {:.2f}; {} kB each\n", fmt::join(run.report_ms, " "),
               run.reports.size() / run.report_ms.size() / 1000);
    costs.push_back(run.total_ns() / events);
    right &= silent > 0 || run.verdict.value("worker", -1) == kStraggler;
  }
  std::ranges::sort(costs);
  fmt::print("median {:.2f} ns an event, from {:.2f} to {:.2f}\n", costs[costs.size() / 2], costs.front(),
             costs.back());
  return right ? 0 : 1;
}

}  // namespace
}  // namespace holdup

int main(int argc, char** argv) try { return holdup::bench(argc, argv); } catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
