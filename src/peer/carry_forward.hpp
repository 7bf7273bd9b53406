// A ledger that was restored from a backup may know fewer of a job's reports than a peer with a later backup holds.
// Those were published, so the job is to go on after them, and not publish their windows again.
#pragma once

#include "cluster/context.hpp"

namespace holdup::peer {

enum class Carried {
  not_yet,  // it may be tried again
  yes,      // the ledger's last report of the job is no earlier than this peer's
  forked,   // the ledger has gone on otherwise
};

// Makes the store's report of window `last` the job's last in the ledger. Other peers then fetch those before it.
wire::Task<Carried> carry_forward(cluster::Context& context, store::ReportStore& store, std::string name,
                                  WindowId last);

}  // namespace holdup::peer
