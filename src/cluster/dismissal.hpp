// An operator's word that some of a job's missing workers have gone for good. It waits in the job's table of sources,
// and the window in which it was given takes them off the roster.
#pragma once

#include <set>

#include "cluster/context.hpp"

namespace holdup::cluster {

// Returns what was done, in words. Throws Error if the job is not running, or the ledger cannot be reached.
wire::Task<std::string> dismiss_workers(Context& context, std::string job, std::set<WorkerId> workers);

}  // namespace holdup::cluster
