#pragma once

#include <CLI/CLI.hpp>

namespace holdup::cli {

// Adds `--config FILE`: TOML whose keys are the command's long options. The command line wins over the file.
// Call it before any other option is added, since CLI11 takes options in the order in which they were declared.
void add_config_option(CLI::App& app);

}  // namespace holdup::cli
