// A ledger that was restored from a backup may go on from an earlier report than some peers hold. The job's history has
// then forked, and the ledger's branch is the one that counts.
#pragma once

#include "cluster/context.hpp"

namespace holdup::peer {

// The store's first report from that window on. Throws Error if there is none.
wire::Task<store::Published> held_from(wire::Loop& loop, store::ReportStore& store, std::string job, WindowId window);

bool is_receipt_of(const cluster::Receipt& receipt, const store::Published& report);

// Whether an operator has given up any peer since that window, and so accepts that its report may be lost.
bool is_loss_accepted(const cluster::LedgerState& ledger, WindowId window);

// The window through which the store's reports of the job are of the ledger's history, given that the one of window
// `disputed` is not. Nothing if no peer can tell at present. Throws Error.
wire::Task<std::optional<WindowId>> find_fork(cluster::Context& context, store::ReportStore& store, std::string job,
                                              WindowId disputed);

}  // namespace holdup::peer
