#include <fmt/format.h>

#include "analysis/objectives/terms.hpp"
#include "api/words.hpp"
#include "cli/cluster.hpp"
#include "cli/render_objectives.hpp"

namespace holdup::cli::objectives_command {
namespace {

constexpr std::chrono::seconds kOrderPatience{15};

struct Options {
  ClusterOptions cluster;
  std::string job;
  std::vector<std::string> items;
  bool clear = false, json = false;
};

std::string spaced_items(std::string text) {
  std::ranges::replace(text, ',', ' ');
  return printable(text);
}

std::string render_terms(const Json& terms) {
  const std::string job = printable(terms.value("job", ""));
  const std::string ordered = spaced_items(terms.at("set_by_command")), own = spaced_items(terms.at("set_by_job"));
  std::string result = terms.at("objectives").empty()
                           ? fmt::format("'{}' has no objectives, so it pages on the harm that holdup measures.\n", job)
                           : fmt::format("'{}' pages once one of these has been breached for {} s:\n", job,
                                         terms.at("for_s").get<std::int64_t>());
  for (const Json& objective : terms.at("objectives")) result += "  " + limit_in_words(objective) + '\n';
  if (!ordered.empty()) result += fmt::format("Set by this command: {}\n", ordered);
  if (!own.empty()) result += fmt::format("Set by the job{}: {}\n", ordered.empty() ? "" : ", and overridden", own);
  for (const std::string problem : terms.at("problems")) result += fmt::format("Ignored: {}\n", printable(problem));
  return result;
}

int run(const Options& options) {
  // The shell has split such a value as 500 ms.
  std::string text;
  for (const std::string& item : options.items)
    text += (text.empty() ? "" : item.find('=', 1) == item.npos ? " " : ",") + item;
  if (const auto problems = analysis::parse_objectives(text).problems; !problems.empty())
    throw Error(printable(fmt::format("{}", fmt::join(problems, "; "))));
  if (text.empty() && !options.items.empty()) throw Error("an objective is empty; --clear removes them");

  Cluster cluster(options.cluster, options.job);
  const Json chosen = Cluster::choose_job(cluster.jobs(), options.job);
  const std::string job = chosen.at("job");
  Json terms = cluster.get_json(api::job_path(job, "objectives"));
  const std::string earlier = terms.at("set_by_command");
  const bool changes = options.clear || !text.empty();
  if (changes) {
    const Json order{{"order", "objectives"}, {"job", job}, {"objectives", text}};
    cluster.with_peer(
        [&](const api::Client& peer) { terms = Json::parse(peer.post("/api/v1/orders", order, kOrderPatience)); });
  }
  print(options.json ? terms.dump() + '\n' : render_terms(terms));
  if (options.json) return 0;
  if (changes && !earlier.empty() && earlier != text) print(fmt::format("Replaced: {}\n", spaced_items(earlier)));
  if (!changes && is_current(chosen)) print(render_measures(cluster.get_json(api::job_path(job, "latest"))));
  return 0;
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_job_option(app, options->job);
  auto* const items = app.add_option("objectives", options->items, "Each as NAME=VALUE, or none");
  app.add_flag("--clear", options->clear, "Go back to the job's own objectives, if it has any")->excludes(items);
  app.add_flag("--json", options->json, "Print the objectives as JSON");
  options->cluster.add_to(app);
  app.footer(
      R"(A job with objectives pages when one is breached, and not for being slower while all are met. Those given
here replace all earlier ones, and the job's own HOLDUP_OBJECTIVES. Without any, it prints the present ones.

  latency=2s       the greatest time from an input to its result
  backlog=10000    the most unread input
  throughput=500   the least records a second
  progress=5m      the longest time with no output
  for=30s          how long a breach must last to page (default: 1m)

Examples:
  holdup objectives --job fraud-scoring latency=2s backlog=10000 for=30s
  holdup objectives --job fraud-scoring --clear)");
  return [options] { return run(*options); };
}

const Command command("objectives", "Say what counts as harm for a job", setup);

}  // namespace
}  // namespace holdup::cli::objectives_command
