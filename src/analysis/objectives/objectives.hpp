// A report's `measures`, `objectives` and `labels`. They read the verdict, and never change it.
#pragma once

#include "analysis/judge/verdict.hpp"
#include "analysis/objectives/past.hpp"
#include "analysis/report/json_writer.hpp"

namespace holdup::analysis {

// Returns what the next report needs.
ObjectivesPast write_objectives(const Case& now, const Verdict& verdict, ObjectivesPast past, JsonWriter& json);

}  // namespace holdup::analysis
