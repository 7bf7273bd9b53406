#include "cli/config_file.hpp"

#include <fmt/core.h>
#include <toml++/toml.h>

#include "base/error.hpp"

namespace holdup::cli {
namespace {

[[noreturn]] void refuse(const toml::source_region& place, std::string_view cause) {
  throw Error(fmt::format("{}, line {}: {}", *place.path, place.begin.line, cause));
}

void add_value(CLI::Option& option, const toml::node& value) {
  if (const auto* text = value.as_string()) {
    option.add_result(text->get());
  } else if (const auto* number = value.as_integer()) {
    option.add_result(std::to_string(number->get()));
  } else if (const auto* list = value.as_array()) {
    for (const toml::node& item : *list) add_value(option, item);
  } else {
    throw CLI::ConversionError("a value must be text in quotes, a whole number or a list");
  }
}

void read_config(CLI::App& app, const std::string& path) try {
  for (const auto& [key, value] : toml::parse_file(path)) {
    CLI::Option* option = app.get_option_no_throw(fmt::format("--{}", key.str()));
    if (option == nullptr || option == app.get_help_ptr() || key == "config") {
      refuse(value.source(),
             fmt::format("'{}' is not a setting; `holdup {} --help` lists them", key.str(), app.get_name()));
    }
    if (!option->empty()) continue;
    try {
      add_value(*option, value);
      option->run_callback();
    } catch (const CLI::Error& error) {
      refuse(value.source(), error.what());
    }
  }
} catch (const toml::parse_error& error) {
  refuse(error.source(), error.description());
}

}  // namespace

void add_config_option(CLI::App& app) {
  const auto read = [&app](const std::string& path) { read_config(app, path); };
  app.add_option_function<std::string>("--config", read, "A TOML file whose keys are the options below")
      ->check(CLI::ExistingFile);
}

}  // namespace holdup::cli
