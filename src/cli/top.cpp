#include <fmt/format.h>
#include <poll.h>
#include <sys/signalfd.h>
#include <termios.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "api/harm.hpp"
#include "api/summary.hpp"
#include "base/descriptor.hpp"
#include "base/parse.hpp"
#include "cli/cluster.hpp"
#include "cli/early_answer.hpp"
#include "cli/phrases.hpp"
#include "cli/render.hpp"
#include "cli/time_range.hpp"

namespace holdup::cli::top_command {
namespace {

constexpr int kRefreshMs = 500;
constexpr int kRecentIncidents = 4;

struct Options {
  ClusterOptions cluster;
  std::string job;
};

// The whole terminal, with keys read as they are pressed. It is put back as it was, also on a signal to stop.
class Screen {
 public:
  Screen()
      : signals_(check_call(watch_signals(), "watch for signals")), has_keys_(tcgetattr(STDIN_FILENO, &saved_) == 0) {
    enter();
  }
  ~Screen() { leave(); }

  void draw(const std::string& text, std::size_t rows) const {
    std::vector<std::string_view> lines = split(text, '\n');
    lines.resize(std::min(lines.size(), rows));
    print(fmt::format("\x1b[H{}\x1b[K\x1b[J", fmt::join(lines, "\x1b[K\n")));
  }

  // The next key; 'q' on a signal to stop, and 0 if there is none in time.
  char wait_for_key(int timeout_ms) {
    std::array<pollfd, 2> sources{{{signals_.number(), POLLIN}, {has_keys_ ? STDIN_FILENO : -1, POLLIN}}};
    poll(sources.data(), sources.size(), timeout_ms);
    char key = 0;
    if (sources[1].revents != 0 && read(STDIN_FILENO, &key, 1) != 1) return 'q';
    signalfd_siginfo signal{};
    if (sources[0].revents == 0 || read(signals_.number(), &signal, sizeof signal) < 0) return key;
    if (signal.ssi_signo == SIGTSTP) {
      leave();
      std::raise(SIGSTOP);
      enter();
    }
    return signal.ssi_signo == SIGWINCH || signal.ssi_signo == SIGTSTP ? key : 'q';
  }

 private:
  static int watch_signals() {
    sigset_t signals{};
    for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGTSTP, SIGWINCH}) sigaddset(&signals, signal);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    return signalfd(-1, &signals, SFD_CLOEXEC);
  }

  // The alternate screen, with no cursor, on which a long line is cut and not wrapped.
  void enter() const {
    termios keys = saved_;
    keys.c_lflag &= ~static_cast<tcflag_t>(ICANON | ECHO);
    if (has_keys_) tcsetattr(STDIN_FILENO, TCSANOW, &keys);
    std::fputs("\x1b[?1049h\x1b[?25l\x1b[?7l", stdout);
  }
  void leave() const {
    std::fputs("\x1b[?7h\x1b[?25h\x1b[?1049l", stdout);
    std::fflush(stdout);
    if (has_keys_) tcsetattr(STDIN_FILENO, TCSANOW, &saved_);
  }

  Descriptor signals_;
  termios saved_{};
  bool has_keys_;
};

// A character a second, up to now: the culprit's share as a height, or a dot, or '?' for a partial report.
std::string recent_past(const Terminal& terminal, Cluster& cluster, const Json& job, Nanos now) {
  static constexpr std::array kHeights{"▁", "▂", "▃", "▄", "▅", "▆", "▇", "█"};
  const auto seconds = static_cast<WindowId>(std::clamp<std::size_t>(terminal.columns, 20, 120));
  const api::Windows range{window_at(now) - seconds, window_at(now) - 1};
  if (job.at("last") < range.from) return "";
  const Json timeline =
      cluster.get_json(api::job_path(job.at("job"), "timeline") + range_query({range.from, api::kLastWindow}));
  std::vector<std::string> cells(seconds, " ");
  for (const Json& bucket : timeline.at("buckets")) {
    if (bucket.at("from") > range.to) continue;
    const auto height =
        std::min(static_cast<std::size_t>(bucket.value("share", 0.0) * kHeights.size()), kHeights.size() - 1);
    cells.at(bucket.at("from").get<WindowId>() - range.from) =
        bucket.at("findings") > 0
            ? terminal.paint(bucket.value("harmed", 1) > 0 ? Style::alarm : Style::warning, kHeights[height])
        : bucket.at("partial") > 0 || bucket.at("unknown") > 0 ? terminal.paint(Style::warning, "?")
                                                               : terminal.paint(Style::good, "·");
  }
  const std::string title = fmt::format("The last {} s: a bar is the culprit's share, ? a partial report", seconds);
  return fmt::format("\n{}\n{}\n", terminal.paint(Style::dim, title), fmt::join(cells, ""));
}

// What is wrong with a job, in a word or two; empty if nothing is.
std::string trouble_of(const Json& job, Nanos now) {
  if (job.value("unavailable", false)) return "its cell does not answer";
  if (!job.value("admitted", true)) return "refused";
  for (const char* down : {"silent", "failed"}) {
    if (job.value(down, false) && window_at(now) - job.at("last").get<WindowId>() < api::HarmClock::kDownWindows)
      return down;
  }
  if (!is_running(job) || job.value("starting", false) || job.at("last").is_null()) return "";
  if (!is_current(job)) return "overdue";
  if (const std::string kind = job.value("kind", "none"); api::is_finding(kind)) return spaced(kind);
  if (job.value("breached", false)) return "breached";
  return job.value("complete", true) ? "" : "partial";
}

std::string others_in_trouble(const Terminal& terminal, const Json& jobs, std::ptrdiff_t shown, Nanos now) {
  std::vector<std::string> others;
  for (const Json& job : jobs) {
    if (&job != &jobs[shown] && !trouble_of(job, now).empty())
      others.push_back(fmt::format("{} ({})", text(job, "job"), trouble_of(job, now)));
  }
  return others.empty() ? "" : terminal.paragraph(Style::warning, "Other jobs in trouble: " + api::some_of(others));
}

std::string recent_incidents(const Terminal& terminal, Cluster& cluster, const Json& job) {
  const std::string path = fmt::format("{}limit={}", api::job_path(job.at("job"), "incidents"), kRecentIncidents);
  Json incidents = cluster.get_json(path).at("incidents");
  settle_incidents(incidents, job);
  return incidents.empty() ? "" : '\n' + render_incidents(terminal, incidents);
}

// What an overdue report waits for goes before even the `notices`.
std::string job_view(const Terminal& terminal, Cluster& cluster, const Json& job, Nanos now,
                     const std::string& notices) {
  const bool has_reports = !job.at("last").is_null();
  const std::string list = has_reports ? recent_incidents(terminal, cluster, job) : "";
  const std::string past = has_reports ? recent_past(terminal, cluster, job, now) : "";
  const std::string early = fetch_early_answer(cluster, job);
  if (early.empty() && !is_current(job)) return '\n' + render_stale(terminal, job, now) + notices + past + list;
  const Json report = early.empty() ? cluster.get_json(api::job_path(job.at("job"), "latest")) : Json::parse(early);
  return notices + '\n' + render_latest(terminal, job, report, now) + past + render_evidence(terminal, report) + list;
}

class View {
 public:
  explicit View(const Options& options) : cluster_(options.cluster), job_(options.job) {
    const Json jobs = cluster_.jobs();
    if (!job_.empty()) Cluster::choose_job(jobs, job_);
  }

  // Moves `step` jobs on, and shows that job. If the cluster cannot answer it shows only that, never the last answer.
  std::string frame(const Terminal& terminal, int step) {
    try {
      const Json jobs = cluster_.jobs();
      const Json status = cluster_.status();
      const Json& list = jobs.at("jobs");
      const std::ptrdiff_t index = choose(list, step, cluster_time(jobs));
      std::string text =
          terminal.paint(Style::dim,
                         fmt::format("holdup top   job {} of {}   {} peers   n: next job   p: previous   q: quit",
                                     index + 1, list.size(), status.at("peers").size())) +
          '\n';
      std::string notices = others_in_trouble(terminal, list, index, cluster_time(jobs));
      for (const Json& problem : status.at("problems"))
        notices += terminal.paragraph(Style::warning, "Degraded: " + problem.get<std::string>());
      if (list.empty())
        return text + notices + '\n' + terminal.paragraph(Style::warning, "Cannot tell: the cluster has no jobs yet");
      return text + job_view(terminal, cluster_, list.at(index), cluster_time(jobs), notices);
    } catch (const Error& error) {
      return terminal.paragraph(Style::warning, "Cannot tell") + error.what() + '\n';
    }
  }

 private:
  // The index of the job to show, or -1. It is first the one in trouble, if there is one, and then stays put.
  std::ptrdiff_t choose(const Json& jobs, int step, Nanos now) {
    if (jobs.empty()) return -1;
    const auto rank = [&](const Json& job) {
      return std::tuple(job.at("job") == job_,
                        job.at("fresh") && api::is_finding(job.value("kind", "none")) && !job.value("standing", false),
                        !trouble_of(job, now).empty(), job.value("running", false), job.at("last"));
    };
    const auto best =
        std::max_element(jobs.begin(), jobs.end(), [&](const Json& a, const Json& b) { return rank(a) < rank(b); });
    const std::ptrdiff_t index = (best - jobs.begin() + step + std::ssize(jobs)) % std::ssize(jobs);
    if (step != 0 || jobs.at(index).at("running")) job_ = jobs.at(index).at("job");
    return index;
  }

  Cluster cluster_;
  std::string job_;
};

int run(const Options& options) {
  View view(options);
  if (Terminal::standard_output().rows == 0) {
    print(view.frame({}, 0));
    return 0;
  }
  Screen screen;
  for (char key = 0; key != 'q'; key = screen.wait_for_key(kRefreshMs)) {
    const Terminal terminal = Terminal::standard_output();
    screen.draw(view.frame(terminal, key == 'n' || key == '\t' ? 1 : key == 'p' ? -1 : 0), terminal.rows);
  }
  return 0;
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("--job", options->job, "The job to show first (default: one that is in trouble)")->type_name("JOB");
  options->cluster.add_to(app);
  app.footer(R"(When the output is not a terminal, it prints the view once.

Example:
  holdup top --job fraud-scoring)");
  return [options] { return run(*options); };
}

const Command command("top", "Watch the answer live, on the whole terminal", setup);

}  // namespace
}  // namespace holdup::cli::top_command
