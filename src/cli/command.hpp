#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

namespace holdup::cli {

inline constexpr int kExitError = 2;

// A subcommand. Each is a constant in a file and namespace of its own, and adds itself to the program.
struct Command {
  // Returns the exit code. What it throws is printed, and exits with kExitError.
  using Action = std::function<int()>;
  // Declares the options, and returns what to do once they are parsed.
  using Setup = Action (*)(CLI::App&);

  Command(const char* name, const char* summary, Setup setup);
  static std::vector<const Command*>& all();
  // The program's own, as they were given.
  static inline std::vector<std::string> arguments;

  const char* name;
  const char* summary;
  Setup setup;
};

}  // namespace holdup::cli
