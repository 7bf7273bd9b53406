#include <fmt/format.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/command.hpp"
#include "cli/progress.hpp"
#include "cli/terminal.hpp"
#include "traces/bundle.hpp"

namespace holdup::cli::replay_command {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kExitDifferent = 1;
constexpr std::size_t kMaxListed = 10;

struct Options {
  std::string path;
  bool json = false;
};

std::string describe_difference(const Json& ours, const Json& published) {
  std::vector<std::string> fields;
  for (const auto& [field, value] : ours.items()) {
    if (!published.contains(field) || published[field] != value) fields.push_back(field);
  }
  return fmt::format("window {} differs{}{}\n", ours.at("window").get<WindowId>(),
                     fields.empty() ? "" : " in: ", fmt::join(fields, ", "));
}

int run(const Options& options) {
  traces::Input input(options.path);
  traces::BundleReader bundle(input);
  traces::Pool pool;
  Progress progress;
  const auto tell = [&](const std::string& text) {
    progress.hide();
    options.json ? void(std::cerr << text) : print(text);
  };
  std::size_t reports = 0, different = 0;
  int engine = analysis::kEngine;
  replay(bundle, pool, [&](const std::string& recomputed, const std::string& published) {
    ++reports;
    if (options.json) print(recomputed + '\n');
    progress.show("replaying", input.fraction_read());
    if (recomputed == published) return;
    const Json theirs = Json::parse(published, nullptr, false);
    if (theirs.contains("engine") && theirs["engine"].is_number_integer() && theirs["engine"] != analysis::kEngine) {
      engine = theirs["engine"];
    }
    if (++different <= kMaxListed) tell(describe_difference(Json::parse(recomputed), theirs));
  });
  if (reports == 0) throw Error(input.name() + " holds no reports");
  if (different == 0) {
    tell(fmt::format("All {} reports are byte-identical to the published ones.\n", reports));
    return 0;
  }
  tell(fmt::format("{} of {} reports differ from the published ones.\n", different, reports));
  if (engine != analysis::kEngine) {
    tell(fmt::format("Engine {} made them, and this holdup has engine {}, so differences are to be expected.\n", engine,
                     analysis::kEngine));
  }
  return kExitDifferent;
}

Command::Action setup(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("BUNDLE", options->path, "A file from `holdup export --format bundle`, or -")->required();
  app.add_flag("--json", options->json, "Also print each recomputed report, as a line of JSON");
  app.footer(R"(Exit codes:
  0  every report is byte-identical to the published one
  1  some differ
  2  an error, such as a damaged bundle

Example:
  holdup replay incident.bundle)");
  return [options] { return run(*options); };
}

const Command command("replay", "Recompute a bundle's reports, and compare them with the published ones", setup);

}  // namespace
}  // namespace holdup::cli::replay_command
