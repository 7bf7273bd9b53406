#include <fmt/format.h>

#include <iostream>

#include "api/words.hpp"
#include "cli/cluster.hpp"
#include "cli/early_answer.hpp"
#include "cli/render.hpp"
#include "cli/time_range.hpp"

namespace holdup::cli::why_command {
namespace {

struct Options {
  ClusterOptions cluster;
  TimeRange range;
  std::string job;
  bool json = false, explain = false, final = false;
};

std::string fetch_report(Cluster& cluster, const std::string& job, WindowId window) {
  const std::string path = api::job_path(job, "reports") + range_query({window, window});
  std::string line = cluster.get_soonest(path);
  if (!line.empty()) return line;
  cluster.with_peer([&](const api::Client& peer) {
    line = peer.get(path, Cluster::kPatience);
    if (line.empty()) throw api::Unreachable("it does not have the report yet");
  });
  return line;
}

// With --json only a report goes to standard output.
void warn(const Options& options, const std::function<std::string(const Terminal&)>& render) {
  if (options.json) {
    std::cerr << render({});
  } else {
    print(render(Terminal::standard_output()));
  }
}

std::string details(const Options& options, const Terminal& terminal, const Json& report) {
  return render_evidence(terminal, report) + (options.explain ? render_explanation(terminal, report) : "");
}

// `line` is a report or an early answer that stands for the present.
Answer show_latest(const Options& options, const Json& job, const std::string& line, Nanos now) {
  const Json report = Json::parse(line);
  const Terminal terminal = Terminal::standard_output();
  print(options.json ? line : render_latest(terminal, job, report, now) + details(options, terminal, report));
  return answer_of(report);
}

Answer answer_now(const Options& options, Cluster& cluster, const Json& job, Nanos now) {
  const std::string early = options.final ? "" : fetch_early_answer(cluster, job);
  if (!early.empty()) return show_latest(options, job, early, now);
  const bool current = is_current(job);
  if (!current) warn(options, [&](const Terminal& terminal) { return render_stale(terminal, job, now); });
  if (job.at("last").is_null()) return Answer::cannot_tell;

  const std::string line = fetch_report(cluster, job.at("job"), job.at("last"));
  if (current) return show_latest(options, job, line, now);
  if (options.json) {
    print(line);
  } else if (job.value("overdue", false) || is_running(job)) {
    print(fmt::format("For what was so until then, add --from {0} --to {0}\n", job.at("last").dump()));
  } else {
    print("\nThat old report said:\n" + render_line({}, Json::parse(line)));
  }
  return Answer::cannot_tell;
}

std::string render_unreported(const Terminal& terminal, const Json& job, Nanos now) {
  if (!is_current(job) || !is_running(job) || job.at("last").is_null()) return render_stale(terminal, job, now);
  return terminal.paragraph(
      Style::warning,
      fmt::format("Cannot tell: there is no report yet of the time after window {}, which closed {} ago.",
                  job.at("last").dump(), format_duration(api::report_age(job.at("last"), now))));
}

// Shows the range's most telling report: the peak of its longest incident, or else one that is not complete.
Answer answer_range(const Options& options, Cluster& cluster, const Json& job, Nanos now) {
  const std::string name = job.at("job");
  const api::Windows range = options.range.windows(now, job);
  const auto unreported = [&](const Terminal& terminal) { return render_unreported(terminal, job, now); };
  if (job.at("last").is_null() || job.at("last") < range.from) {
    warn(options, unreported);
    return Answer::cannot_tell;
  }
  const Json timeline = cluster.get_json(api::job_path(name, "timeline") + range_query(range) + "&buckets=1");
  const Json& buckets = timeline.at("buckets");
  const std::string lacking = timeline.value("down", lacking_in(timeline));
  if (!lacking.empty()) {
    warn(options, [&](const Terminal& terminal) {
      return terminal.paragraph(Style::warning, "Cannot tell for all of that range: " + lacking + ".") + '\n';
    });
  }
  if (buckets.empty()) {
    if (lacking.empty())
      warn(options,
           [](const Terminal&) { return "Cannot tell: the job was not running then, or the cluster was down.\n"; });
    return Answer::cannot_tell;
  }
  const Json& totals = buckets.front();
  const std::string line = fetch_report(cluster, name, totals.at("window"));
  const Json report = Json::parse(line);
  // Reports that are still to come could hold anything, whereas a job that has ended has had its say. A range with no
  // end goes up to the latest report, if that is current.
  const bool awaited = job.at("last") < range.to && (job.value("overdue", false) || is_running(job)) &&
                       !(options.range.to.empty() && is_current(job));
  if (awaited) warn(options, unreported);
  const bool is_unwatched = job.contains("refused") && job.at("last") < range.to;
  const bool in_part = awaited || is_unwatched || !lacking.empty();

  if (options.json) {
    print(line);
  } else {
    const Terminal terminal = in_part ? Terminal{} : Terminal::standard_output();
    Json listed = cluster.get_json(api::job_path(name, "incidents") + range_query(range) + "&limit=10");
    settle_incidents(listed.at("incidents"), job);
    if (awaited) print("\nUntil then:\n");
    print(render_verdict(terminal, report, "the most telling window") + details(options, terminal, report) + '\n');
    print(terminal.paragraph(
        Style::plain,
        fmt::format("{} reports {}: {} with a finding, {} partial, {} unknown.", totals.value("reports", 0),
                    api::describe({totals.at("from"), totals.at("to")}), totals.value("findings", 0),
                    totals.value("partial", 0), totals.value("unknown", 0))));
    if (!listed.at("incidents").empty()) print(render_incidents(terminal, listed.at("incidents")));
    if (listed.at("more")) print("`holdup incidents` lists the earlier ones too.\n");
  }
  return in_part && answer_of(report) == Answer::all_clear ? Answer::cannot_tell : answer_of(report);
}

Answer run(const Options& options) {
  Cluster cluster(options.cluster, options.job);
  const Json jobs = cluster.jobs();
  if (jobs.at("jobs").empty() && options.job.empty()) {
    warn(options, [](const Terminal&) { return "Cannot tell: the cluster has no jobs yet.\n"; });
    return Answer::cannot_tell;
  }
  const Json job = Cluster::choose_job(jobs, options.job);
  const Nanos now = cluster_time(jobs);
  const bool is_cut_off = tell_if_cut_off(jobs, job, options.range.windows(now, job));
  if (job.contains("refused")) {
    warn(options,
         [&](const Terminal& terminal) { return terminal.paragraph(Style::warning, job.value("refused", "")) + '\n'; });
  }
  if (!options.range.given()) return answer_now(options, cluster, job, now);
  const Answer answer = answer_range(options, cluster, job, now);
  return is_cut_off && answer == Answer::all_clear ? Answer::cannot_tell : answer;
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_job_option(app, options->job);
  app.add_flag("--json", options->json, "Print the report itself");
  app.add_flag("--explain", options->explain, "Also show how the verdict was reached");
  app.add_flag("--final", options->final, "Use only published reports, and no early answer");
  options->range.add_to(app);
  options->cluster.add_to(app);
  app.footer(
      R"(While the next report waits for someone, the answer is from the events that have arrived. It is then marked
as early, and may change.

Exit codes:
  0  no culprit, and no events are missing
  1  a finding, or a breached objective
  2  an error
  3  cannot tell: events are missing, the next report is overdue, reports of the range are lacking, or an
     objective is not measured

Examples:
  holdup why
  holdup why --job fraud-scoring --last 10m
  holdup why --explain
  holdup why --json | jq .verdict)");
  return [options] { return static_cast<int>(run(*options)); };
}

const Command command("why", "Say what is holding a job up", setup);

}  // namespace
}  // namespace holdup::cli::why_command
