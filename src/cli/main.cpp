#include <algorithm>
#include <iostream>
#include <map>
#include <string_view>

#include "cli/command.hpp"
#include "cli/options.hpp"
#include "cli/terminal.hpp"

namespace holdup::cli {

Command::Command(const char* name, const char* summary, Setup setup) : name(name), summary(summary), setup(setup) {
  all().push_back(this);
}

std::vector<const Command*>& Command::all() {
  static std::vector<const Command*> commands;
  return commands;
}

}  // namespace holdup::cli

int main(int argc, char** argv) {
  using holdup::cli::Command;
  Command::arguments.assign(argv, argv + argc);
  CLI::App app("Tells which worker, operator or message is holding up a running dataflow job.", "holdup");
  app.set_version_flag("--version", HOLDUP_VERSION);
  app.require_subcommand(1);

  std::ranges::sort(Command::all(), {}, [](const Command* command) { return std::string_view(command->name); });
  std::map<const CLI::App*, Command::Action> actions;
  for (const Command* command : Command::all()) {
    CLI::App* subcommand = app.add_subcommand(command->name, command->summary);
    actions[subcommand] = command->setup(*subcommand);
    holdup::cli::expand_home_in_paths(*subcommand);
  }

  try {
    app.parse(argc, argv);
    return actions.at(app.get_subcommands().front())();
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() != 0 && app.get_subcommands().empty()) {
      if (argc > 1) std::cerr << "holdup: '" << holdup::cli::printable(argv[1]) << "' is not a command\n\n";
      std::cerr << app.help();
      return holdup::cli::kExitError;
    }
    return app.exit(error) == 0 ? 0 : holdup::cli::kExitError;
  } catch (const std::exception& error) {
    std::cerr << "holdup: " << error.what() << '\n';
    return holdup::cli::kExitError;
  }
}
