// Which jobs are far behind, and which of those go first.
#pragma once

#include "assembler/turnstile.hpp"
#include "cluster/context.hpp"

namespace holdup::assembler {

// Whether the job's next report is of a window so old that it cannot be waiting for a source.
bool has_backlog(const cluster::Job& job, WindowId open);
// Whether an outage ended in the last few seconds. A source sends its present ahead only once its backlog is seen to go
// quickly, and in a full fleet the analysis of all backlogs would leave too little CPU for that.
bool is_just_back(const cluster::LedgerState& ledger, WindowId open);
// Whether a peer that has seen the stream's present, ahead of its backlog, says that it looks harmed.
bool looks_harmed(const cluster::Context& context, StreamId stream);
// What the job's next steps count as. `job` may be null.
Turnstile::Work work_of(const cluster::Context& context, const cluster::Job* job);

}  // namespace holdup::assembler
