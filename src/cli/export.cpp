#include <fmt/format.h>

#include <iostream>

#include "api/words.hpp"
#include "base/limits.hpp"
#include "base/parse.hpp"
#include "cli/download.hpp"
#include "cli/progress.hpp"
#include "cli/recording.hpp"
#include "cli/terminal.hpp"
#include "cli/time_range.hpp"
#include "traces/jsonl_writer.hpp"
#include "traces/output.hpp"
#include "traces/perfetto_writer.hpp"
#include "traces/playback.hpp"

namespace holdup::cli::export_command {
namespace {

using traces::FileKind;

// A longer list of workers might not fit in a request, so all are then fetched.
constexpr std::size_t kMostNamed = 360;

const std::map<std::string, FileKind> kFormats{
    {"bundle", FileKind::bundle}, {"jsonl", FileKind::jsonl}, {"perfetto", FileKind::perfetto}};

struct Options {
  ClusterOptions cluster;
  TimeRange range;
  std::string job, format, out, trace, workers;
  bool refused = false;
};

traces::Input read_back(const traces::ScratchFile& file) { return {file.duplicate(), "the exported bundle"}; }

// An export begins a margin after the first window whose horizon is whole.
constexpr WindowId kHoleEndsWithin = 3;

// A bundle has no holes, so it begins after the last. Without one it begins a horizon and a margin above the floor.
// A pin may begin anywhere, and stands in for events above the floor only if those have a hole.
bool begins_after_a_hole(Cluster& cluster, const Json& job, api::Windows wanted, api::Windows served) {
  constexpr WindowId kNearWindows = analysis::kHorizonWindows + 5;
  for (const Json& state : cluster.status().value("jobs", Json::array())) {
    if (state.at("job") != job.at("job")) continue;
    const WindowId floor = state.at("floor").is_null() ? 0 : state.at("floor").get<WindowId>();
    if (served.to < wanted.to && wanted.from > floor + kNearWindows) return true;
    return served.from > std::max<WindowId>(floor + kNearWindows, job.at("first"));
  }
  return false;
}

// What was served lacks of the windows that were asked for; as lines for stderr. Whoever asks for all that there
// is need not hear that older events have aged out.
std::string left_out(Cluster& cluster, api::Windows asked, bool is_ranged, const Json& job, api::Windows served) {
  if (job.at("first").is_null()) return "";
  const api::Windows wanted{std::max<WindowId>(asked.from, job.at("first")),
                            std::min<WindowId>(asked.to, job.at("last"))};
  std::string lines;
  if (wanted.from < served.from && begins_after_a_hole(cluster, job, wanted, served)) {
    lines += fmt::format(
        "holdup: the events {} are not in it, as some of them are missing and an export has no holes; export again "
        "with --to {} for the earlier ones\n",
        api::describe({wanted.from, served.from - 1}), served.from - kHoleEndsWithin);
  } else if (wanted.from < served.from && is_ranged) {
    lines += fmt::format("holdup: the events {} have aged out, and are not in it\n",
                         api::describe({wanted.from, served.from - 1}));
  }
  if (wanted.to > served.to) {
    lines += fmt::format(
        "holdup: the events {} are not in it, as some of them are missing, or it is a pinned incident whose raw events "
        "have aged out or are out of reach; export them separately for any that are left\n",
        api::describe({served.to + 1, wanted.to}));
  }
  cluster.with_any_peer([&](const api::Client& peer) {
    const std::string hole = served.overlaps(wanted) ? unreported_in(peer, job.at("job"), served) : "";
    if (!hole.empty()) lines += "holdup: " + printable(hole) + '\n';
  });
  return lines;
}

traces::Input download(const Options& options, std::optional<Shown> shown, std::string& warnings) {
  Cluster cluster(options.cluster);
  const Json jobs = cluster.jobs();
  // A job's pins may outlive all else that the cluster knew of it.
  const auto is_named = [&](const Json& job) { return job.at("job") == options.job; };
  const Json job = options.job.empty() || std::ranges::any_of(jobs.at("jobs"), is_named)
                       ? Cluster::choose_job(jobs, options.job)
                       : Json{{"job", options.job}, {"first", nullptr}};
  const api::Windows asked = options.range.windows(cluster_time(jobs), job);
  tell_if_cut_off(jobs, job, asked);
  traces::ScratchFile file;
  const api::Windows served =
      download_bundle(cluster, job.at("job"), asked, file, options.refused ? "refused" : "bundle", std::move(shown));
  if (!options.refused) warnings = left_out(cluster, asked, options.range.given(), job, served);
  return read_back(file);
}

traces::Input bundle_of_file(const Options& options) {
  traces::Pool pool;
  Recording recording(options.trace, pool);
  if (traces::Input* bundle = recording.bundle()) return std::move(*bundle);
  recording.warn();
  traces::Trace trace = recording.read_trace();
  traces::ScratchFile file;
  write_bundle(trace, options.job.empty() ? "trace" : options.job, pool,
               [&](std::string_view bytes) { file.append(bytes); });
  return read_back(file);
}

// Counting is far quicker than writing, so it gets a pass of its own. Returns the same bundle, unread.
traces::Input checked_for_perfetto(traces::Input input, traces::PerfettoLimit& limit) {
  std::optional<traces::ScratchFile> copy;
  if (!input.can_read_again()) copy.emplace();
  traces::BundleReader bundle(input, [&](std::string_view bytes) {
    if (copy) copy->append(bytes);
  });
  limit.count(bundle);
  if (copy) return read_back(*copy);
  input.rewind();
  return input;
}

FileKind format_of(const Options& options) {
  if (!options.format.empty()) return kFormats.at(options.format);
  const std::optional<FileKind> named = traces::kind_by_name(options.out);
  return named && named != FileKind::page ? *named : FileKind::bundle;
}

int run(const Options& options) {
  const FileKind format = format_of(options);
  std::set<WorkerId> workers;
  if (!options.workers.empty()) {
    if (format != FileKind::perfetto) throw Error("--workers is for --format perfetto: an analysis needs every worker");
    for (const WorkerId worker : parse_workers(options.workers, kWorkerNumbers)) workers.insert(worker);
  }
  if (!options.trace.empty() && options.range.given())
    throw Error("a time range needs a cluster; --trace converts a whole file");
  if (options.refused && (format == FileKind::bundle || !options.trace.empty()))
    throw Error("--refused needs a cluster, and --format jsonl or perfetto: those events have no reports to replay");
  traces::Output output(options.out, format, options.trace);
  std::string warnings;
  std::optional<Shown> shown;
  if (format == FileKind::perfetto)
    shown = {workers.size() > kMostNamed ? "" : fmt::format("{}", fmt::join(workers, ",")),
             traces::PerfettoLimit(workers)};
  traces::Input input = options.trace.empty() ? download(options, shown, warnings) : bundle_of_file(options);
  if (shown && !options.trace.empty()) input = checked_for_perfetto(std::move(input), shown->limit);
  Progress progress;
  const traces::ByteSink sink = [&](std::string_view bytes) {
    output.write(bytes);
    progress.show("writing", input.fraction_read());
  };
  traces::BundleReader bundle(input, format == FileKind::bundle ? sink : nullptr);
  if (format == FileKind::jsonl) {
    write_jsonl(bundle, sink);
  } else if (format == FileKind::perfetto) {
    write_perfetto(bundle, workers, sink);
  } else {
    while (bundle.next()) {
    }
  }
  if (!bundle.last()) throw Error(input.name() + " holds no windows");
  output.commit();
  progress.hide();
  std::cerr << printable(fmt::format("holdup: exported job '{}' {}", bundle.last()->job,
                                     api::describe({bundle.first_window(), bundle.last()->window})))
            << '\n'
            << warnings;
  return 0;
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_job_option(app, options->job);
  app.add_option("--format", options->format, "bundle: to keep and replay; jsonl: a trace; perfetto: Chrome trace JSON")
      ->check(CLI::IsMember({"bundle", "jsonl", "perfetto"}));
  app.add_option("-o,--out", options->out, "The file to write, compressed if it ends in .gz; or -")->required();
  app.add_option("--workers", options->workers, "For perfetto: the workers to show, such as 0-3,37 (default: all)");
  app.add_flag("--refused", options->refused,
               "Export the events of second launches, which reports count but do not analyse");
  app.add_option("--trace", options->trace, "Convert this trace file or bundle, instead of asking a cluster");
  options->range.add_to(app);
  options->cluster.add_to(app);
  app.footer(
      R"(Without a time range it exports all that the cluster still has. If events are missing, as after a restore, it begins
after them, and says how to get the earlier ones. Without --format, a name that ends in .jsonl gets a trace, one in
.json gets perfetto, and any other a bundle. It replaces only an earlier export of the same format.

Examples:
  holdup export --job fraud-scoring --last 30s --out incident.bundle
  holdup export --job fraud-scoring --last 2s --workers 37,212 --format perfetto --out incident.json
  holdup export --trace incident.bundle --format jsonl --out incident.jsonl.gz)");
  return [options] { return run(*options); };
}

const Command command("export", "Save a job's events, to keep or to look at", setup);

}  // namespace
}  // namespace holdup::cli::export_command
