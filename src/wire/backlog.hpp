// What sources and peers agree on when a job is far behind, as after an outage. Its present then goes first, for early
// answers (src/early/README.md), while its reports are worked off in order.
#pragma once

#include "base/units.hpp"

namespace holdup::wire {

// A job that is more windows behind than this has a backlog. It is past the longest wait for a source.
inline constexpr WindowId kBacklogWindows = 10;
// The present begins so many closed windows back, so that the judge has evidence at once.
inline constexpr WindowId kLeadInWindows = 3;

}  // namespace holdup::wire
