#include <fmt/format.h>

#include "cli/cluster.hpp"
#include "cli/download.hpp"
#include "cli/phrases.hpp"
#include "cli/terminal.hpp"
#include "cli/time_range.hpp"
#include "traces/bundle.hpp"

namespace holdup::cli::workers_command {
namespace {

struct Options {
  ClusterOptions cluster;
  std::string job, at;
  bool json = false;
};

// The window is analysed here, from its events, so the peers pay only for sending those.
Json with_all_rows(Cluster& cluster, const std::string& job, WindowId window) {
  traces::ScratchFile file;
  download_bundle(cluster, job, {window, window}, file);
  traces::Input input(file.duplicate(), "the window's events");
  traces::BundleReader bundle(input);
  traces::Pool pool;
  std::string report;
  // Once the raw events are gone, the bundle is a whole pin.
  const auto keep = [&](const std::string& recomputed, const std::string& /*published*/) {
    if (Json::parse(recomputed).at("window") == window) report = recomputed;
  };
  replay(bundle, pool, keep, [](analysis::WindowSpec& spec) { spec.focus = UINT32_MAX; });
  if (report.empty()) throw Error(fmt::format("the events of window {} are no longer kept", window));
  return Json::parse(report);
}

std::string render_rows(const Json& rows) {
  Table table({"WORKER", "NAME", "PROCESS", "HOST", "OPERATOR", "BUSY", "PATH", "EVENTS"});
  for (const Json& row : rows) {
    table.add({text(row, "worker"), text(row, "name"), text(row, "process"), text(row, "host"), text(row, "op"),
               format_percent(row.at("busy")), format_percent(row.at("share")), text(row, "events")});
  }
  return table.render(Terminal::standard_output());
}

int run(const Options& options) {
  Cluster cluster(options.cluster, options.job);
  const Json jobs = cluster.jobs();
  const Json job = Cluster::choose_job(jobs, options.job);
  const std::string name = job.at("job");
  if (job.at("last").is_null()) throw Error(fmt::format("job '{}' has no report", name));
  const WindowId window = options.at.empty() ? job["last"].get<WindowId>() : parse_time(options.at, cluster_time(jobs));
  const std::string line = cluster.get_soonest(api::job_path(name, "reports") + range_query({window, window}));
  if (line.empty()) throw Error(fmt::format("job '{}' has no report of window {}", name, window));
  Json report = Json::parse(line);
  if (report.contains("focus")) report = with_all_rows(cluster, name, window);
  std::string lines;
  for (const Json& row : options.json ? report.at("workers") : Json::array()) lines += row.dump() + '\n';
  print(options.json ? lines : render_rows(report.at("workers")));
  return 0;
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_job_option(app, options->job);
  app.add_option("--at", options->at, "The second: a window, a date and time, or a time ago (default: the latest)");
  app.add_flag("--json", options->json, "Print each worker's row as a line of JSON");
  options->cluster.add_to(app);
  app.footer(
      R"(A report of over 1,024 workers has only some of their rows. All are then worked out from that second's events,
for as long as the peers keep those.

Examples:
  holdup workers --job fraud-scoring | grep host-12
  holdup workers --job fraud-scoring --at 5m --json)");
  return [options] { return run(*options); };
}

const Command command("workers", "List all of a job's workers in one second", setup);

}  // namespace
}  // namespace holdup::cli::workers_command
