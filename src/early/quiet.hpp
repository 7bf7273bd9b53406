#pragma once

#include "early/drafter.hpp"

namespace holdup::early {

// Those of the draft's late workers, in order, that have no source which has lately asked a peer for the time. There
// are none unless most peers can say so. The draft must outlive the task.
wire::Task<std::vector<WorkerId>> find_quiet(cluster::Context& context, const Draft& draft);

}  // namespace holdup::early
