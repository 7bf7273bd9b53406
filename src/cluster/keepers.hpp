// Asking the peers about reports that the ledger no longer has.
#pragma once

#include "cluster/canvass.hpp"

namespace holdup::cluster {

// The peers that may have reports after that window, this one included.
std::set<wire::Address> keepers(const Context& context, WindowId after);

// Asks them about jobs that the ledger has forgotten. Returns nothing unless the replies cover all such jobs' reports:
// one is from a peer that has caught up on them, or only one peer is missing, since a report has two copies.
wire::Task<std::optional<Replies<Recall>>> recall_forgotten(Context& context, Recall request);

}  // namespace holdup::cluster
