// What the oracle's checks share.
#pragma once

#include <fmt/format.h>
#include <simdjson.h>

#include "sim/oracle.hpp"

namespace holdup::sim {

template <class... Arguments>
void require(bool condition, const std::string& job, WindowId window, fmt::format_string<Arguments...> format,
             Arguments&&... arguments) {
  if (condition) return;
  throw Violation(fmt::format("{} ({} window {})", fmt::format(format, std::forward<Arguments>(arguments)...), job,
                              Stage::since_start(window)));
}

// Valid until the next call.
inline simdjson::dom::element parse(const store::Published& published) {
  static simdjson::dom::parser parser;
  return parser.parse(published.report());
}

}  // namespace holdup::sim
