#include <fmt/format.h>

#include <iostream>
#include <thread>

#include "api/words.hpp"
#include "cli/cluster.hpp"
#include "cli/render.hpp"
#include "cli/time_range.hpp"

namespace holdup::cli::reports_command {
namespace {

using namespace std::chrono_literals;

// A stream sends something four times a second, so this much silence means a paused peer.
constexpr auto kFollowPatience = 750ms;
constexpr auto kRetryPeriod = 100ms;
constexpr auto kQuietOutage = 3s;

struct Options {
  ClusterOptions cluster;
  TimeRange range;
  std::string job;
  bool follow = false, json = false;
};

// Prints a job's reports from a stream of server-sent events, and can resume on any peer after the last one printed.
class Printer {
 public:
  // `first` is the job's first report, as far as is known.
  Printer(const Options& options, std::string job, api::Windows range, const Json& first)
      : options_(options),
        job_(std::move(job)),
        begins_within_(!first.is_null() && first < range.from),
        range_(range),
        after_(std::max<WindowId>(range.from - 1, 0)) {}

  // Returns once the range has ended.
  void read_from(const api::Client& peer) {
    unread_.clear();
    peer_ = &peer;
    const std::string path = fmt::format("{}{}&after={}{}", api::job_path(job_, "stream"), range_query(range_), after_,
                                         options_.json ? "" : "&outline=1");
    try {
      peer.stream(path, options_.follow ? kFollowPatience : Cluster::kPatience,
                  [&](std::string_view part) { return take(part); });
    } catch (const api::Refusal& refusal) {
      if (refusal.code != api::Code::gone) throw;
      gap_ = refusal.what();
      throw api::Unreachable(gap_);  // another peer may still have them
    }
    if (!ended_) throw api::Unreachable("it has lost touch with the ledger, or is stopping");
    if (printed_ != 0 && printed_ < range_.to) tell_of_hole({printed_, range_.to});
  }
  // Whether the job ran at some time in the range, and got no reports.
  bool has_hole() const { return has_hole_; }
  WindowId printed() const { return printed_; }
  // If no peer has the next reports of the range, says so and goes on with what is left.
  bool skip_gap() {
    if (gap_.empty() || after_ == 0) return false;
    std::cerr << "holdup: " << printable(std::exchange(gap_, {})) << '\n';
    range_.from = std::exchange(after_, 0) + 1;
    return true;
  }
  // Why a peer could not go on without skipping reports, if none has sent anything since.
  const std::string& gap() const { return gap_; }
  std::chrono::steady_clock::duration silence() const { return std::chrono::steady_clock::now() - heard_; }

 private:
  void tell_of_hole(api::Windows around) {
    const std::string hole = unreported_in(*peer_, job_, around);
    if (hole.empty()) return;
    std::cerr << "holdup: " << printable(hole) << '\n';
    has_hole_ = true;
  }

  bool take(std::string_view part) {
    heard_ = std::chrono::steady_clock::now();
    gap_.clear();
    for (std::size_t end = 0; (end = part.find('\n')) != part.npos; part.remove_prefix(end + 1)) {
      unread_ += part.substr(0, end + 1);
      take_line(std::exchange(unread_, {}));
    }
    unread_ += part;
    return !ended_;
  }

  void take_line(std::string_view line) {
    constexpr std::string_view kId = "id: ", kData = "data: ";
    if (line == "event: end\n") ended_ = true;
    if (line.starts_with(kId)) window_ = std::stoll(std::string(line.substr(kId.size())));
    if (!line.starts_with(kData)) return;
    line.remove_prefix(kData.size());
    if (after_ != 0 && window_ > after_ + 1 && (printed_ != 0 || begins_within_)) tell_of_hole({after_ + 1, window_});
    print(options_.json ? std::string(line) : render_line(terminal_, Json::parse(line)));
    after_ = printed_ = window_;
  }

  const Options& options_;
  const Terminal terminal_ = Terminal::standard_output();
  const std::string job_;
  const bool begins_within_;  // the job has reports from before the range
  api::Windows range_;
  std::string unread_, gap_;
  WindowId after_;  // no later report may be skipped; 0 to start anywhere
  WindowId window_ = 0, printed_ = 0;
  const api::Client* peer_ = nullptr;  // that it is reading from
  bool ended_ = false, has_hole_ = false;
  std::chrono::steady_clock::time_point heard_ = std::chrono::steady_clock::now();
};

// Returns the exit code, which is an error if reports of the range that was asked for may be lacking.
int print_published(const Options& options, Cluster& cluster) {
  const Json jobs = cluster.jobs();
  const Json job = Cluster::choose_job(jobs, options.job);
  const api::Windows range = options.range.windows(cluster_time(jobs), job);
  int code = tell_if_cut_off(jobs, job, range) && (options.range.given() || job.value("last", Json()).is_null())
                 ? kExitError
                 : 0;
  if (job.value("aged_out", false)) throw Error(printable(api::all_aged_out(job.at("job"))));
  if (job.at("last").is_null()) return code;
  const api::Windows held{job.at("first"), job.at("last")};
  if (!range.overlaps(held)) throw Error(printable(api::no_reports_then(job.at("job"), held)));
  Printer printer(options, job.at("job"), {range.from, std::min(range.to, held.to)}, held.from);
  // Peers hang up on a reader that pauses, as a pager does, so it tries for as long as it gets anywhere.
  for (;;) {
    const WindowId printed = printer.printed();
    try {
      cluster.with_peer([&](const api::Client& peer) { printer.read_from(peer); });
      if (printer.printed() == 0) throw Error(printable(api::no_reports_then(job.at("job"), held)));
      return printer.has_hole() ? kExitError : code;
    } catch (const api::Unreachable&) {
      if (printer.skip_gap()) {
        if (!options.range.from.empty() || printer.printed() != 0) code = kExitError;
      } else if (printer.printed() == printed) {
        throw;
      }
    }
  }
}

// Outlasts the loss of any peer, or for a while of all.
int follow(const Options& options, Cluster& cluster) {
  Json jobs = cluster.jobs();
  std::vector<std::string> names;
  for (const Json& job : jobs.at("jobs")) names.push_back(job.at("job"));
  const bool has_begun = options.job.empty() ? !names.empty() : std::ranges::count(names, options.job) > 0;
  const Json job = has_begun ? Cluster::choose_job(jobs, options.job) : Json::object();
  const api::Windows range = options.range.windows(cluster_time(jobs), job);
  if (!has_begun) {
    std::cerr << "holdup: "
              << printable(options.job.empty() ? "the cluster has no jobs yet" : api::no_such_job(options.job, names))
              << "; waiting for it to begin\n";
  }
  while (options.job.empty() && jobs.at("jobs").empty()) {
    std::this_thread::sleep_for(kRetryPeriod);
    try {
      jobs = cluster.jobs();
    } catch (const api::Unreachable&) {
      continue;
    }
  }

  Printer printer(options, options.job.empty() ? Cluster::choose_job(jobs, "").value("job", "") : options.job, range,
                  job.value("first", Json()));
  for (bool warned = false;; std::this_thread::sleep_for(kRetryPeriod)) {
    try {
      cluster.with_peer([&](const api::Client& peer) { printer.read_from(peer); });
      return printer.has_hole() ? kExitError : 0;
    } catch (const api::Unreachable& error) {
      if (options.range.from.empty() && printer.printed() == 0 && printer.skip_gap()) continue;
      const bool outage = printer.silence() > kQuietOutage;
      if (outage && !printer.gap().empty()) throw Error(printable(printer.gap()));
      if (outage && !warned) std::cerr << "holdup: still trying, but " << error.what() << '\n';
      warned = outage;
    }
  }
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_job_option(app, options->job);
  app.add_flag("-f,--follow", options->follow, "Go on printing reports as they are published");
  app.add_flag("--json", options->json, "Print each report itself, as a line of JSON");
  options->range.add_to(app);
  options->cluster.add_to(app);
  app.footer(R"(Examples:
  holdup reports --job fraud-scoring --last 30s --follow
  holdup reports --job fraud-scoring --from 2027-01-15T08:00Z --to 2027-01-15T08:05Z --json)");
  return [options] {
    Cluster cluster(options->cluster);
    return (options->follow ? follow : print_published)(*options, cluster);
  };
}

const Command command("reports", "Print a job's reports in order, one a line", setup);

}  // namespace
}  // namespace holdup::cli::reports_command
