#pragma once

#include "cluster/proposals.hpp"

namespace holdup::peer {

// A job's next run goes on from its last report, perhaps long after the keepers have let its reports go. So once a job
// has ended, a keeper puts that report into the ledger in place of its digest. Until then Archive does not retire it.
// This runs for ever.
wire::Task<> keep_last_reports_whole(cluster::Context& context, cluster::Proposals& proposals);

}  // namespace holdup::peer
