#pragma once

#include "early/drafter.hpp"

namespace holdup::early {

struct Quiet {
  // Those of a draft's late workers, in order, that have no source which has lately asked a peer for the time. There
  // are none unless most peers can say so.
  std::vector<WorkerId> workers;
  bool is_pending = false;  // another source has missed a request, so it will soon either ask again or be quiet
};

// The draft must outlive the task.
wire::Task<Quiet> find_quiet(cluster::Context& context, const Draft& draft);

}  // namespace holdup::early
