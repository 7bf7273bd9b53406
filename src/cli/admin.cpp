#include "cli/cluster.hpp"
#include "cli/terminal.hpp"

namespace holdup::cli::admin_command {
namespace {

// Removing a peer may have to move its member of the ledger.
constexpr std::chrono::seconds kOrderPatience{120};

struct Options {
  ClusterOptions cluster;
  std::string order, peer;
};

int run(const Options& options) {
  std::string answer;
  Cluster(options.cluster).with_any_peer([&](const api::Client& peer) {
    try {
      answer = peer.post("/api/v1/orders", {{"order", options.order}, {"peer", options.peer}}, kOrderPatience);
    } catch (const api::Unreachable& error) {
      throw Error(peer.url() + ": " + error.what() + "; `holdup status` shows whether the order took effect");
    }
  });
  print(printable(Json::parse(answer).value("done", "")) + '\n');
  return 0;
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("ORDER", options->order, "What to do")
      ->required()
      ->check(CLI::IsMember({"drain", "remove", "give-up"}));
  app.add_option("PEER", options->peer, "The peer's address, as `holdup status` lists it")->required();
  options->cluster.add_to(app);
  app.footer(R"(Orders:
  drain    give the peer no more slices, and copy what it holds to the others
  remove   forget a drained or dead peer, and move its member of the ledger
  give-up  let reports go on without what a dead peer held; they say that events may be absent

Example:
  holdup admin drain 10.0.0.4:7420 && holdup status)");
  return [options] { return run(*options); };
}

const Command command("admin", "Drain, remove or give up a peer", setup);

}  // namespace
}  // namespace holdup::cli::admin_command
