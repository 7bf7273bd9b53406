// A report's `health`, `verdict` and `explanation`.
#pragma once

#include "analysis/report/json.hpp"
#include "analysis/report/wording.hpp"

namespace holdup::analysis {

// Its kind and its place.
Json culprit_json(const Case& now, const Finding& finding);
Json health_json(const Verdict& verdict);
Json verdict_json(const Case& now, const Verdict& verdict, std::span<const Hop> chain);
Json explanation_json(const Case& now, const Verdict& verdict);

}  // namespace holdup::analysis
