// Kinds of option that several commands share.
#pragma once

#include <CLI/CLI.hpp>

namespace holdup::cli {

// Turns "1.5GB" into a number of bytes. KB and KiB both mean 1,024.
CLI::Validator as_bytes();
// Turns "7d" into a whole number of seconds. A bare number already is one.
CLI::Validator as_seconds();

// Makes a leading ~ mean the home directory in each of `app`'s paths. A shell leaves it alone in --dir=~/data, and
// never sees one in a configuration file or a variable.
void expand_home_in_paths(CLI::App& app);
// Lets each option be given as a variable: HOLDUP_SEGMENT_BYTES for --segment-bytes.
void read_options_from_environment(CLI::App& app);

// Declares --log-level, which takes effect as it is parsed.
void add_log_level_option(CLI::App& app);
// Logs to standard error under `name`, with the time and its zone.
void start_logging(const std::string& name);

}  // namespace holdup::cli
