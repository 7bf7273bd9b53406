#include <fmt/format.h>

#include <cmath>
#include <iostream>

#include "api/words.hpp"
#include "cli/report_reader.hpp"
#include "cli/terminal.hpp"
#include "cli/time_range.hpp"

namespace holdup::cli::profile_command {
namespace {

constexpr WindowId kDefaultWindows = 60;

struct Options {
  ClusterOptions cluster;
  TimeRange range;
  std::string job, path;
};

// Adds up the profiles of reports.
class Folder {
 public:
  ReportReader reader() {
    return {{"profile"}, [this](const Json& report) {
              if (report.contains("profile")) add_stacks(report["profile"]);
            }};
  }

  // Heaviest first, each with its milliseconds.
  std::string lines() const {
    if (milliseconds_.empty()) {
      throw Error(
          "no stacks were sampled on the critical path then. Flink, Spark, PyTorch and Dask jobs are sampled while "
          "they work, and others call holdup_stack");
    }
    std::vector<std::pair<std::string_view, double>> sorted(milliseconds_.begin(), milliseconds_.end());
    std::ranges::stable_sort(sorted, std::greater(), [](const auto& entry) { return entry.second; });
    std::string text;
    for (const auto& [stack, time] : sorted) text += fmt::format("{} {}\n", stack, std::max(1LL, std::llround(time)));
    return text;
  }

 private:
  static std::string as_frame(const std::string& name) {
    std::string frame = printable(name);
    std::ranges::replace(frame, ';', ',');
    return frame;
  }

  void add_stacks(const Json& profile) {
    for (const Json& stack : profile.at("stacks")) {
      const std::string op = stack.at("op");
      std::string folded = op.empty() ? "work" : as_frame(op);
      if (stack.contains("dependency")) folded += ";wait for " + as_frame(stack["dependency"]);
      for (const std::size_t frame : stack.at("frames")) folded += ';' + as_frame(profile.at("frames").at(frame));
      milliseconds_[folded] += stack.at("share").get<double>() * kWindowLength / kMillisecond;
    }
  }

  std::map<std::string, double> milliseconds_;
};

// Returns the exit code, which is an error if reports of the range that was asked for may be lacking.
int read_cluster(const Options& options, Folder& folder) {
  Cluster cluster(options.cluster);
  const Json jobs = cluster.jobs();
  const Json job = Cluster::choose_job(jobs, options.job);
  api::Windows range = options.range.windows(cluster_time(jobs), job);
  const bool is_cut_off = tell_if_cut_off(jobs, job, range);
  const api::Windows held = reported_windows(job, range);
  if (!options.range.from.empty() && range.from < held.from)
    std::cerr << "holdup: the job's reports begin at " << api::utc(held.from) << '\n';
  range.to = std::min(range.to, held.to);
  if (options.range.from.empty() && options.range.last.empty()) range.from = range.to + 1 - kDefaultWindows;
  folder.reader().read(cluster, job.at("job"), range);
  return is_cut_off && options.range.given() ? kExitError : 0;
}

int run(const Options& options) {
  Folder folder;
  const int code = options.path.empty() ? read_cluster(options, folder) : 0;
  if (!options.path.empty()) folder.reader().read_file(options.path);
  print(folder.lines());
  return code;
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_job_option(app, options->job);
  options->range.add_to(app);
  options->cluster.add_to(app);
  app.add_option("TRACE", options->path, "Read all of this trace or bundle, and no cluster")
      ->excludes("--job", "--last", "--from", "--to");
  app.footer(R"(Each line is an operator and a stack, outermost frame first, and then its milliseconds on the path.
By default it covers the job's last minute of reports.

Examples:
  holdup profile --job fraud-scoring | head -3
  holdup profile --job fraud-scoring --last 10m | flamegraph.pl > path.svg)");
  return [options] { return run(*options); };
}

const Command command("profile", "Print the stacks on a job's critical path, in folded form", setup);

}  // namespace
}  // namespace holdup::cli::profile_command
