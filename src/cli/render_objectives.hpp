// A report's objectives, and its bad settings, in words. The text is safe to print.
#pragma once

#include "cli/render.hpp"

namespace holdup::cli {

// "latency at most 2 s"
std::string limit_in_words(const Json& objective);
// What the objectives make of a report that would otherwise be an all-clear.
Answer answer_by_objectives(const Json& report);
// "latency breached", to end a line; empty if all are met.
std::string objectives_in_brief(const Terminal& terminal, const Json& report);
// The figures that objectives can limit, on one line.
std::string render_measures(const Json& report);
// A line for each; empty if the job has none.
std::string render_objectives(const Terminal& terminal, const Json& report);

}  // namespace holdup::cli
