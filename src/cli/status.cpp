#include <fmt/format.h>

#include <algorithm>

#include "api/windows.hpp"
#include "cli/cluster.hpp"
#include "cli/render.hpp"

namespace holdup::cli::status_command {
namespace {

constexpr std::size_t kMostJobsShown = 40;

struct Options {
  ClusterOptions cluster;
  bool json = false, counters = false, all_jobs = false;
};

Table::Cell peer_state(const Json& peer) {
  if (!peer.at("live")) return {"down", Style::alarm};
  if (peer.at("drained")) return {"drained", Style::warning};
  if (const std::string awaited = peer.value("drain_awaits", ""); peer.at("draining")) {
    return {awaited.empty() ? "draining" : "draining: " + awaited, Style::warning};
  }
  if (peer.value("disk_full", false)) return {"disk full", Style::alarm};
  if (!peer.at("ready")) return {"catching up", Style::warning};
  return peer.at("accepting") ? Table::Cell("ready", Style::good) : Table::Cell("takes no events", Style::alarm);
}

Table peers_table(const Json& status) {
  const auto has_zone = [](const Json& peer) { return !peer.value("zone", "").empty(); };
  const bool has_zones = std::ranges::any_of(status.at("peers"), has_zone);
  Table table({"PEER", "STATE", "LEDGER", "CLOCK", has_zones ? "ZONE" : "", status.contains("cells") ? "CELL" : ""});
  for (const Json& peer : status.at("peers")) {
    table.add({peer.value("address", ""), peer_state(peer), peer.at("ledger_member") ? "member" : "",
               peer.at("live") ? format_duration(peer.value("clock_offset_us", Nanos{}) * kMicrosecond) : "",
               peer.value("zone", ""), peer.contains("cell") ? peer.at("cell").dump() : ""});
  }
  return table;
}

Table cells_table(const Json& status) {
  Table table({"CELL", "STATE", "RUNNING JOBS", "ROOM FOR"});
  for (const Json& cell : status.at("cells")) {
    const auto number = [&](const char* name) {
      return cell.value(name, Json()).is_null() ? "" : cell.at(name).dump();
    };
    const Table::Cell state = !cell.at("answers")          ? Table::Cell("does not answer", Style::alarm)
                              : !cell.at("joined")         ? Table::Cell("joining", Style::warning)
                              : cell.value("serves", true) ? Table::Cell("ready", Style::good)
                                                           : Table::Cell("not ready", Style::alarm);
    table.add({number("cell"), state, number("running_jobs"), number("room_for_jobs")});
  }
  return table;
}

std::string kept_events(const Json& job, Nanos now) {
  const Json& floor = job.at("floor");
  if (floor.is_null()) return "all";
  if (!job.at("running") && floor > job.at("published")) return "retired";
  return "last " + format_duration(now - window_start(floor));
}

// Those whose reports are late, then those that run, and then the latest to have ended.
Json most_urgent_jobs(Json jobs) {
  const auto place = [](const Json& job) {
    const WindowId last = job.at("published").is_null() ? 0 : job.at("published").get<WindowId>();
    return job.contains("waiting_for") ? std::pair(0, last)
           : is_running(job)           ? std::pair(1, WindowId{})
                                       : std::pair(2, -last);
  };
  std::ranges::stable_sort(jobs.get_ref<Json::array_t&>(), {}, place);
  jobs.get_ref<Json::array_t&>().resize(kMostJobsShown);
  return jobs;
}

Table jobs_table(const Json& status, const Json& jobs) {
  Table table({"JOB", "GENERATION", "WORKERS", "STATE", "LAST REPORT", "RAW EVENTS", "NEXT WAITS FOR"});
  for (const Json& job : jobs) {
    const Json& last = job.at("published");
    table.add({job.value("job", ""),
               job.at("generation").dump(),
               job.at("workers").dump(),
               is_running(job) ? "running" : "ended",
               last.is_null() ? "none" : format_duration(api::report_age(last, cluster_time(status))) + " ago",
               kept_events(job, cluster_time(status)),
               {job.value("waiting_for", waiting_for(job)), Style::warning}});
  }
  return table;
}

std::string render_jobs(const Json& status, const Terminal& terminal, bool all) {
  const Json& jobs = status.at("jobs");
  if (all || jobs.size() <= kMostJobsShown) return jobs_table(status, jobs).render(terminal);
  const auto late = std::ranges::count_if(jobs, [](const Json& job) { return job.contains("waiting_for"); });
  return jobs_table(status, most_urgent_jobs(jobs)).render(terminal) +
         fmt::format("{} of {} jobs; --all-jobs lists them all. Running: {}. With a late report: {}.\n", kMostJobsShown,
                     jobs.size(), std::ranges::count_if(jobs, is_running), late);
}

Table storage_table(const Json& status) {
  const auto used = [&](const char* data) {
    return fmt::format("{} of {}", format_bytes(status.at(data).at("bytes")),
                       format_bytes(status.at(data).at("budget_bytes")));
  };
  Table table({"ON " + printable(status.value("self", "")), "", ""});
  table.add({"raw events", used("segments"),
             fmt::format("{:.1f} minutes retained; {} written a day", status.value("retained_seconds", 0.0) / 60,
                         format_bytes(status.at("written_bytes_per_day")))});
  table.add({"second copies", status.at("repairing") ? "being restored" : "in place"});
  table.add({"reports", used("reports")});
  table.add({"pinned incidents", used("incidents"), "bundles: " + status.at("incidents").at("bundles").dump()});
  if (const Json room = status.value("room_for_jobs", Json()); !room.is_null())
    table.add({"room", room == 0 ? "none" : fmt::format("about {} more jobs", room.dump())});
  table.add({"ledger", status.value("ledger", "")});
  return table;
}

std::string render(const Json& status, const Options& options) {
  const Terminal terminal = Terminal::standard_output();
  const Json& problems = status.at("problems");
  std::string text;
  if (problems.empty()) {
    text = terminal.paragraph(Style::good, fmt::format("Healthy: all {} peers are ready", status.at("peers").size()));
  }
  for (const Json& problem : problems)
    text += terminal.paragraph(Style::warning, "Degraded: " + problem.get<std::string>());
  for (const Json& warning : status.value("warnings", Json::array()))
    text += terminal.paragraph(Style::warning, "Warning: " + printable(warning.get<std::string>()));
  if (status.contains("survives"))
    text += terminal.paragraph(Style::plain, printable(status.at("survives").value("text", "")));
  for (const Json& refusal : status.value("refusals", Json::array()))
    text += terminal.paragraph(Style::warning, "Refused: " + printable(refusal.get<std::string>()));
  if (status.contains("cells")) text += '\n' + cells_table(status).render(terminal);
  text += '\n' + peers_table(status).render(terminal);
  if (!status.at("jobs").empty()) text += '\n' + render_jobs(status, terminal, options.all_jobs);
  text += '\n' + storage_table(status).render(terminal);
  if (!options.counters) return text;
  Table counters({"COUNTER", "SINCE THIS PEER STARTED"});
  for (const auto& [name, value] : status.at("counters").items()) counters.add({name, value.dump()});
  return text + '\n' + counters.render(terminal);
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_flag("--json", options->json, "Print the status as JSON");
  app.add_flag("--counters", options->counters, "Also print the peer's counters");
  app.add_flag("--all-jobs", options->all_jobs, "List every job, and not only the 40 that matter most");
  options->cluster.add_to(app);
  app.footer(R"(Examples:
  holdup status
  holdup status --cluster 10.0.0.2:7420 --counters)");
  return [options] {
    const Json status = Cluster(options->cluster).status();
    print(options->json ? status.dump() + '\n' : render(status, *options));
    return 0;
  };
}

const Command command("status", "Show the analyzer's own health", setup);

}  // namespace
}  // namespace holdup::cli::status_command
