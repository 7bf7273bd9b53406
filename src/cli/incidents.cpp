#include <fmt/format.h>

#include <iostream>

#include "api/words.hpp"
#include "cli/cluster.hpp"
#include "cli/render.hpp"
#include "cli/time_range.hpp"

namespace holdup::cli::incidents_command {
namespace {

struct Options {
  ClusterOptions cluster;
  TimeRange range;
  std::string job;
  int limit = 1000;
  bool json = false;
};

// What the absence of incidents in a range is worth.
std::string coverage(const Json& job, const Json& timeline) {
  if (timeline.at("buckets").empty())
    return fmt::format("Job '{}' was not running then, or the cluster was down.", job.value("job", ""));
  const Json& totals = timeline.at("buckets").front();
  return fmt::format("Job '{}' had no incident in its {} reports from {} to {}; {} of them were partial.",
                     job.value("job", ""), totals.value("reports", 0), api::utc(totals.at("from")),
                     api::utc(totals.at("to")), totals.value("partial", 0));
}

// In words, if a job that has no report in `range` may have had some; or empty.
std::string aged_out_of(Cluster& cluster, const Json& job, api::Windows range) {
  const std::string name = job.at("job");
  if (job.value("aged_out", false))
    return range.from <= job.value("aged_out_through", api::kLastWindow) ? api::all_aged_out(name) : "";
  if (job.at("first") < range.from) return "";
  const api::Windows until_first{std::max<WindowId>(range.from, 1), job.at("first")};
  return cluster.get_json(api::job_path(name, "timeline") + range_query(until_first) + "&buckets=1")
      .value("aged_out", "");
}

int run(const Options& options) {
  Cluster cluster(options.cluster, options.job);
  const Json all = cluster.jobs();
  const Json jobs = options.job.empty() ? all.at("jobs") : Json::array({Cluster::choose_job(all, options.job)});
  const Terminal terminal = Terminal::standard_output();

  Json incidents = Json::array();
  std::string notes = jobs.empty() ? "The cluster has no jobs yet.\n" : "";
  const auto is_unheard = [&](const Json& job) {
    return tell_if_cut_off(all, job, options.range.windows(cluster_time(all), job));
  };
  const bool is_cut_off = jobs.empty() ? is_unheard(Json::object()) : std::ranges::any_of(jobs, is_unheard);
  int code = is_cut_off && options.range.given() ? kExitError : 0;
  const auto tell_of_lack = [&](const std::string& what) {
    std::cerr << "holdup: " << printable(what) << '\n';
    if (!options.range.from.empty()) code = kExitError;
  };
  for (const Json& job : jobs) {
    const std::string name = job.at("job");
    const api::Windows range = options.range.windows(cluster_time(all), job);
    if (job.at("running") && !is_current(job)) {
      notes += render_stale(terminal, job, cluster_time(all));
      if (options.json) std::cerr << render_stale({}, job, cluster_time(all));
    }
    std::string lacking = job.value("aged_out", false) ? api::all_aged_out(name) : "";
    if (!job.at("last").is_null() && !range.overlaps({job.at("first"), job.at("last")})) {
      lacking = api::no_reports_then(name, {job.at("first"), job.at("last")});
    }
    if (!lacking.empty() && !options.job.empty()) throw Error(printable(lacking));
    if (!lacking.empty()) {
      notes += terminal.paragraph(Style::dim, lacking);
      if (const std::string lost = aged_out_of(cluster, job, range); !lost.empty()) tell_of_lack(lost);
    }
    if (!lacking.empty() || job.at("last").is_null()) continue;
    Json found = cluster.get_json(
        fmt::format("{}{}&limit={}", api::job_path(name, "incidents"), range_query(range), options.limit));
    settle_incidents(found.at("incidents"), job);
    for (const Json& incident : found.at("incidents")) incidents.push_back(incident);
    if (found.at("more"))
      std::cerr << printable(fmt::format("holdup: job '{}' has earlier incidents: see --limit and --to", name)) << '\n';
    const Json timeline = cluster.get_json(api::job_path(name, "timeline") + range_query(range) + "&buckets=1");
    if (!lacking_in(timeline).empty()) tell_of_lack(lacking_in(timeline));
    const bool is_forgotten = !lacking_in(timeline).empty() && timeline.at("buckets").empty();
    if (found.at("incidents").empty() && !is_forgotten)
      notes += terminal.paragraph(Style::plain, coverage(job, timeline));
  }

  std::ranges::stable_sort(incidents.get_ref<Json::array_t&>(), {},
                           [](const Json& one) { return one.value("from", WindowId{}); });
  if (options.json) {
    for (const Json& incident : incidents) print(incident.dump() + '\n');
  } else {
    print((incidents.empty() ? "" : render_incidents(terminal, incidents)) + notes);
  }
  return code;
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("--job", options->job, "The job (default: all)")->type_name("JOB");
  app.add_flag("--json", options->json, "Print each incident as a line of JSON");
  app.add_option("--limit", options->limit, "At most this many of each job, the newest")
      ->check(CLI::Range(1, 10000))
      ->capture_default_str();
  options->range.add_to(app);
  options->cluster.add_to(app);
  app.footer(R"(Examples:
  holdup incidents
  holdup incidents --job fraud-scoring --last 8h --json)");
  return [options] { return run(*options); };
}

const Command command("incidents", "List past and present incidents", setup);

}  // namespace
}  // namespace holdup::cli::incidents_command
