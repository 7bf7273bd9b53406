// A process that is restarted and cannot reach the cluster shows in no event if it only receives, or only enters
// collectives. Its workers read as ended, so these tell where that reading must not be relied on.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// It ended in an earlier window, and nothing shows that it has run since.
bool had_ended(const Case& now, WorkerId id);

// The workers that had ended, and that the job still sends to.
int count_ended_receivers(const Case& now);

// Whether a successor of this worker could look like a slow network, or like harm with no cause.
bool may_have_unseen_successor(const Case& now, WorkerId id);

}  // namespace holdup::analysis
