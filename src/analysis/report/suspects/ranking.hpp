// A report's `suspects`: the places that have changed, the likeliest first. README.md explains the scale.
#pragma once

#include "analysis/judge/verdict.hpp"
#include "analysis/report/json.hpp"

namespace holdup::analysis {

// Brings `past` up to this window. No verdict depends on it.
Json list_suspects(const Case& now, const Verdict& verdict, SuspectsPast& past);

}  // namespace holdup::analysis
