#include <fmt/format.h>

#include <filesystem>
#include <ranges>

#include "cli/comparison.hpp"
#include "cli/phrases.hpp"
#include "cli/report_reader.hpp"
#include "cli/terminal.hpp"
#include "cli/time_range.hpp"

namespace holdup::cli::compare_command {
namespace {

constexpr WindowId kMostWindows = 600;  // of a version or a run
constexpr std::size_t kMostRows = 20;

struct Options {
  ClusterOptions cluster;
  std::string job;
  std::vector<std::string> sides;
  bool json = false;
};

ReportReader reader_into(Side& side) {
  return {{"missing", "given_up", "unanalysed", "events", "operators"},
          [&side](const Json& report) { side.add(report); }};
}

std::string run_of(const Json& period) { return "run:" + text(period, "generation"); }
std::string version_of(const Json& period) { return text(period, "job_version"); }

// A job's reports, by version, run or time.
class History {
 public:
  explicit History(const Options& options)
      : cluster_(options.cluster), jobs_(cluster_.jobs()), job_(Cluster::choose_job(jobs_, options.job)) {
    reported_windows(job_, {0, api::kLastWindow});
    tell_if_cut_off(jobs_, job_, {0, api::kLastWindow});
    cluster_.get_json(api::job_path(name_, "timeline") + "buckets=1").at("periods").get_to(periods_);
  }

  // The last two versions, or else the last two runs.
  std::vector<std::string> last_two() const {
    for (const auto label_of : {version_of, run_of}) {
      if (const std::vector<std::string> all = labels(label_of); all.size() >= 2) return {all[1], all[0]};
    }
    throw Error(printable(fmt::format(
        "job '{}' has had only one version and one run, so give two time ranges, such as 20m..10m and 10m..", name_)));
  }

  Side read(const std::string& wanted) {
    for (const auto label_of : {version_of, run_of}) {
      if (std::ranges::count(periods_, wanted, label_of) > 0) return read_periods(wanted, label_of);
    }
    const std::size_t dots = wanted.find("..");
    if (dots == wanted.npos) {
      const std::vector<std::string> versions = labels(version_of);
      throw Error(printable(fmt::format("'{}' is not FROM..TO, nor a version or a run of job '{}', which has had {}{}",
                                        wanted, name_, versions.empty() ? "" : api::list_names(versions) + "; and ",
                                        api::list_names(labels(run_of)))));
    }
    const api::Windows range =
        TimeRange{.from = wanted.substr(0, dots), .to = wanted.substr(dots + 2)}.windows(cluster_time(jobs_), job_);
    Side side{wanted};
    reader_into(side).read(cluster_, name_, {range.from, std::min(range.to, reported_windows(job_, range).to)});
    return side;
  }

 private:
  using LabelOf = std::string (*)(const Json&);

  // Newest first.
  std::vector<std::string> labels(LabelOf label_of) const {
    std::vector<std::string> all;
    for (const Json& period : periods_ | std::views::reverse) {
      if (const std::string label = label_of(period); !label.empty() && std::ranges::count(all, label) == 0)
        all.push_back(label);
    }
    return all;
  }

  // The last unbroken stretch of them.
  Side read_periods(const std::string& label, LabelOf label_of) {
    const auto has_it = [&](const Json& period) { return label_of(period) == label; };
    const auto last = std::find_if(periods_.rbegin(), periods_.rend(), has_it);
    const WindowId to = last->at("to"), from = (std::find_if_not(last, periods_.rend(), has_it) - 1)->at("from");
    Side side{label};
    reader_into(side).read(cluster_, name_, {std::max(from, to + 1 - kMostWindows), to});
    side.skip_warm_up();
    return side;
  }

  Cluster cluster_;
  const Json jobs_, job_;
  const std::string name_ = job_.at("job");
  std::vector<Json> periods_;
};

std::string render_operators(const Terminal& terminal, const Json& operators) {
  Table table({"OPERATOR", "PER RECORD", "RECORDS/S", "BUSY", "WORKERS", "ON THE PATH"});
  for (const Json& row : operators.get_ref<const Json::array_t&>() | std::views::take(kMostRows)) {
    const auto both = [&](const char* field, auto format) {
      const auto one = [&](const Json& side) { return side.contains(field) ? format(side[field].get<double>()) : "-"; };
      return one(row.at("before")) + " -> " + one(row.at("after"));
    };
    const auto whole = [](double value) { return fmt::format("{:.0f}", value); };
    table.add(
        {text(row, "op"), both("ns_per_record", [](double ns) { return format_duration(static_cast<Nanos>(ns)); }),
         both("records_per_s", whole), both("busy_workers", [](double busy) { return fmt::format("{:.2f}", busy); }),
         both("workers", whole), both("share", format_percent)});
  }
  return table.render(terminal);
}

std::string render(const Json& comparison) {
  const Terminal terminal = Terminal::standard_output();
  const Json& changes = comparison.at("changes");
  const std::string sides =
      fmt::format("from {} to {}", text(comparison["before"], "label"), text(comparison["after"], "label"));
  std::string result =
      changes.empty()
          ? terminal.paragraph(Style::good, fmt::format("Nothing that matters has changed {}.", sides))
          : terminal.paragraph(Style::bold, fmt::format("What changed most {}: {}", sides, text(changes[0], "text")));
  for (std::size_t i = 1; i < std::min(changes.size(), kMostRows); ++i)
    result += terminal.paragraph(Style::plain, "Also: " + text(changes[i], "text"));
  result += '\n' + render_operators(terminal, comparison.at("operators")) + '\n';
  for (const Json& side : {comparison["before"], comparison["after"]}) {
    const int partial = side.at("partial");
    result += terminal.paragraph(
        Style::dim, fmt::format("{}: {} reports from {} to {}{}", text(side, "label"), text(side, "reports"),
                                api::utc(side.at("from")), api::utc(side.at("to")),
                                partial == 0 ? "" : fmt::format(", without {} that lack events", partial)));
  }
  return result;
}

Json compare(const Options& options) {
  const auto is_file = [](const std::string& path) {
    std::error_code ignored;
    return std::filesystem::exists(path, ignored);
  };
  if (options.job.empty() && !options.sides.empty() && std::ranges::all_of(options.sides, is_file)) {
    std::array sides{Side{options.sides[0]}, Side{options.sides[1]}};
    for (Side& side : sides) reader_into(side).read_file(side.label);
    return compare_sides(sides[0], sides[1]);
  }
  History history(options);
  const std::vector<std::string> sides = options.sides.empty() ? history.last_two() : options.sides;
  const Side before = history.read(sides[0]);
  return compare_sides(before, history.read(sides[1]));
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option(
         "SIDES", options->sides,
         "Before and after. Each is a version, run:N, or FROM..TO; or with no --job, both are traces or bundles. "
         "By default they are the last two versions, or else runs")
      ->expected(2);
  add_job_option(app, options->job);
  app.add_flag("--json", options->json, "Print the comparison as JSON");
  options->cluster.add_to(app);
  app.footer(R"(Examples:
  holdup compare --job fraud-scoring
  holdup compare --job fraud-scoring v41 v42
  holdup compare --job fraud-scoring 2h..110m 10m..
  holdup compare monday.bundle tuesday.bundle)");
  return [options] {
    const Json comparison = compare(*options);
    print(options->json ? comparison.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n' : render(comparison));
    return 0;
  };
}

const Command command("compare", "Say what changed between two versions, runs or time ranges of a job", setup);

}  // namespace
}  // namespace holdup::cli::compare_command
