// A finding's keys and stack, as lines of text. There are none if it lacks them.
#pragma once

#include <string>
#include <vector>

#include "api/http.hpp"

namespace holdup::cli {

std::vector<std::string> key_lines(const api::Json& finding);
// The frames around the job's own line, which is marked, and the innermost.
std::vector<std::string> stack_lines(const api::Json& finding);

}  // namespace holdup::cli
