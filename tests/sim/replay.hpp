#pragma once

#include "sim/report.hpp"

namespace holdup::sim {

// Computes a job's reports again from what its sources sent: all of them from the start, and short runs from bundles
// that have only the slices that a pin would keep. Throws Violation if one differs.
void check_replay(const History& history, const Reports& reports);

}  // namespace holdup::sim
