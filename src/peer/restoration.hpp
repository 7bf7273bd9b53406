// After a restore, any peer's backup may hold reports that the ledger's lacks. So the ledger takes no reports until
// every peer has carried it forward (carry_forward.hpp), or an operator has given that peer up or removed it.
#pragma once

#include "cluster/context.hpp"

namespace holdup::peer {

// The peers that reports wait for in that way.
std::vector<wire::Address> awaited_backups(const cluster::Context& context);

// Lets reports go on once there are none, also without events that no backup has. This runs for ever.
wire::Task<> end_restorations(cluster::Context& context);

}  // namespace holdup::peer
