#include "cli/options.hpp"

#include <fmt/format.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <set>

#include "base/error.hpp"
#include "base/parse.hpp"

namespace holdup::cli {
namespace {

// What `convert` throws becomes the option's complaint.
CLI::Validator converter(std::string (*convert)(const std::string&), const std::string& description) {
  const auto apply = [convert](std::string& text) -> std::string {
    try {
      text = convert(text);
      return "";
    } catch (const Error& error) {
      return error.what();
    }
  };
  return {apply, description};
}

std::string to_bytes(const std::string& text) {
  constexpr std::string_view kPrefixes = "kmgtp";
  constexpr double kMostBytes = 1e18;
  const std::size_t digits = std::min(text.find_first_not_of("0123456789."), text.size());
  std::string unit = CLI::detail::to_lower(CLI::detail::trim_copy(text.substr(digits)));
  const std::size_t power = unit.empty() ? 0 : kPrefixes.find(unit[0]) + 1;
  unit.erase(0, power > 0 ? 1 : 0);
  if (digits == 0 || !(unit.empty() || unit == "b" || (power > 0 && (unit == "i" || unit == "ib")))) {
    throw Error(fmt::format("'{}' is not a size from 64KB up, such as 500MB or 1.5GB", text));
  }
  const double bytes = parse_number(text.substr(0, digits)) * std::pow(kKiB, power);
  return std::to_string(std::llround(std::min(bytes, kMostBytes)));
}

std::string to_seconds(const std::string& text) {
  const Nanos duration = parse_duration(text);
  if (duration % kSecond != 0) throw Error(fmt::format("'{}' is not a whole number of seconds", text));
  return std::to_string(duration / kSecond);
}

std::string with_home(const std::string& path) {
  if (!path.starts_with('~')) return path;
  const char* home = std::getenv("HOME");
  if (path != "~" && !path.starts_with("~/"))
    throw Error(fmt::format("give the whole path in place of {0:?}, or ./{0}", path));
  if (home == nullptr || *home == '\0') throw Error(fmt::format("'{}' begins with ~, and HOME is not set", path));
  return home + path.substr(1);
}

}  // namespace

CLI::Validator as_bytes() { return converter(to_bytes, "SIZE"); }

CLI::Validator as_seconds() { return converter(to_seconds, "DURATION"); }

void expand_home_in_paths(CLI::App& app) {
  static const std::set<std::string> kPaths{"--acks", "--config", "--credentials", "--dir", "--html",
                                            "--out",  "--trace",  "BUNDLE",        "TRACE"};
  for (CLI::Option* option : app.get_options()) {
    if (kPaths.contains(option->get_name())) option->transform(converter(with_home, ""));
  }
}

void read_options_from_environment(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    // HOLDUP_CREDENTIALS is also set for other commands and roles, so it stays a default that a file overrides.
    if (option == app.get_help_ptr() || option->get_name() == "--credentials") continue;
    std::string name = "HOLDUP_" + option->get_single_name();
    for (char& letter : name) letter = letter == '-' ? '_' : static_cast<char>(std::toupper(letter));
    option->envname(name);
  }
}

void add_log_level_option(CLI::App& app) {
  const auto set = [](const std::string& level) { spdlog::set_level(spdlog::level::from_str(level)); };
  app.add_option_function<std::string>("--log-level", set, "The least that is logged [info]")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}));
}

void start_logging(const std::string& name) {
  spdlog::set_default_logger(spdlog::stderr_color_mt(name));
  spdlog::set_pattern("[%Y-%m-%d %H:%M:%S.%e%z] [%n] [%^%l%$] %v");
}

}  // namespace holdup::cli
