#include <fmt/format.h>

#include <span>

#include "api/words.hpp"
#include "cli/cluster.hpp"
#include "cli/terminal.hpp"

namespace holdup::cli::dismiss_command {
namespace {

constexpr std::chrono::seconds kOrderPatience{15};
constexpr std::size_t kWorkersInAnOrder = 128;  // a request has room for them beside a long name

struct Options {
  ClusterOptions cluster;
  std::string job;
  std::vector<WorkerId> workers;
};

int run(const Options& options) {
  Cluster cluster(options.cluster, options.job);
  const std::string job = Cluster::choose_job(cluster.jobs(), options.job).at("job");
  const Json report = cluster.get_json(api::job_path(job, "latest"));
  std::vector<WorkerId> missing;
  for (const Json& each : report.at("missing")) {
    if (each.at("reason") == "silent" || each.value("replaced", false)) missing.push_back(each.at("worker"));
  }
  if (missing.empty()) throw Error(fmt::format("the latest report of '{}' lists no worker as silent", printable(job)));
  for (const WorkerId worker : options.workers) {
    if (std::ranges::count(missing, worker) == 0)
      throw Error(fmt::format("the latest report of '{}' does not list worker {} as silent", printable(job), worker));
  }
  const std::vector<WorkerId>& workers = options.workers.empty() ? missing : options.workers;
  std::string answer;
  for (std::span rest(workers); !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), kWorkersInAnOrder));
    const Json order{{"order", "dismiss"}, {"job", job}, {"workers", std::vector(some.begin(), some.end())}};
    cluster.with_peer([&](const api::Client& peer) { answer = peer.post("/api/v1/orders", order, kOrderPatience); });
    rest = rest.subspan(some.size());
  }
  print(
      fmt::format("Dismissed: {}.\n{}\n", fmt::join(workers, ", "), printable(Json::parse(answer).value("done", ""))));
  return 0;
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_job_option(app, options->job);
  app.add_option("--worker", options->workers, "A worker, and the rest of its process (default: all that are silent)");
  options->cluster.add_to(app);
  app.footer(
      R"(A process that falls silent may only be cut off, so reports list it until somebody says that it has gone.
Check that it has, and then say so with this.

Example:
  holdup dismiss --job fraud-scoring --worker 7)");
  return [options] { return run(*options); };
}

const Command command("dismiss", "Stop listing a job's workers that have gone for good", setup);

}  // namespace
}  // namespace holdup::cli::dismiss_command
