#include "cli/cluster.hpp"
#include "cli/terminal.hpp"

namespace holdup::cli::accept_command {
namespace {

constexpr std::chrono::seconds kOrderPatience{15};

struct Options {
  ClusterOptions cluster;
  std::string job;
};

int run(const Options& options) {
  Cluster cluster(options.cluster, options.job);
  const Json order{{"order", "accept"}, {"job", Cluster::choose_job(cluster.jobs(), options.job).at("job")}};
  std::string answer;
  cluster.with_peer([&](const api::Client& peer) { answer = peer.post("/api/v1/orders", order, kOrderPatience); });
  print(printable(Json::parse(answer).value("done", "")) + '\n');
  return 0;
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_job_option(app, options->job);
  options->cluster.add_to(app);
  app.footer(R"(A job that has become slower stays harmed for as long as it is. If that is meant, as after a deploy that
does more for each record, this ends the incident. Later faults are measured against the new pace.

Example:
  holdup accept --job fraud-scoring)");
  return [options] { return run(*options); };
}

const Command command("accept", "Take a job's present pace as its usual", setup);

}  // namespace
}  // namespace holdup::cli::accept_command
