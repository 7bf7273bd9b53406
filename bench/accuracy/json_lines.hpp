#pragma once

#include "trial.hpp"

namespace holdup::accuracy {

// The recorded trace, in the format of docs/reference/traces.md.
std::string as_json_lines(const Trial& trial);

}  // namespace holdup::accuracy
