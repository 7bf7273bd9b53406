// The report's JSON, which docs/reference/reports.md describes.
#pragma once

#include "analysis/window/observation.hpp"

namespace holdup::analysis {

// Throws Error if `previous` is neither empty nor a report.
std::string write_report(const Observation& observed, std::string_view previous);

}  // namespace holdup::analysis
