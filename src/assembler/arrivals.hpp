// When to fence a window. A wrong choice here makes a report late or partial, never untrue.
#pragma once

#include "cluster/canvass.hpp"

namespace holdup::assembler {

using cluster::kGrace;
// For a worker that was silent in the last window, and has not been heard from since.
inline constexpr Nanos kShortGrace = kSecond;

struct Awaited {
  std::vector<WorkerId> workers;
  std::set<wire::Address> peers;
  bool returns = false;  // of workers that have ended, and whose processes do not say that they still are
  Nanos grace_used = 0;  // as in Poll

  bool empty() const { return workers.empty() && peers.empty() && !returns; }
};

// Whom the job's next window is still worth waiting for, by what its holders say. Unless `hurried`, grace does not
// run out.
Awaited awaited(const cluster::LedgerState& ledger, const cluster::JobRecord& job, const wire::Span& span,
                const cluster::Replies<cluster::Poll>& replies, bool hurried);

}  // namespace holdup::assembler
