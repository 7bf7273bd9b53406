#include "cli/command.hpp"
#include "launcher/launch.hpp"

namespace holdup::cli::run_command {
namespace {

Command::Action setup(CLI::App& app) {
  app.add_option("COMMAND", "The program and its arguments, after --")->required()->expected(1, -1)->allow_extra_args();
  app.positionals_at_end();
  app.footer(launcher::kDescription);
  // CLI11 would take a word in brackets for a list.
  return [] { return launcher::launch(Command::arguments, 2); };
}

const Command command("run", launcher::kSummary, setup);

}  // namespace
}  // namespace holdup::cli::run_command
