// A report's suspects as text for a terminal.
#pragma once

#include "cli/render.hpp"

namespace holdup::cli {

// Empty if the report lists none.
std::string render_suspects(const Terminal& terminal, const Json& report);

}  // namespace holdup::cli
