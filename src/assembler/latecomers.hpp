// Processes that are first heard of after a window with their events has been sealed. That window's report is final,
// so the next one to be sealed says whose events were missed, and waits for them.
#pragma once

#include "assembler/fence.hpp"

namespace holdup::assembler {

// The workers of a source that is not let in, if it has events in a sealed window that does not list them.
cluster::BitSet missed_of(const wire::Join& request, const cluster::Job& job);
// Whether the segment is of a running process that the job's windows know nothing of, and do not wait for.
bool is_stranger(const cluster::Job& job, const wire::Late& late);

// What late segments mean for the job's next window.
struct Latecomers {
  Latecomers(const cluster::Job& job, const Fenced& fenced);

  cluster::BitSet missed;              // workers with events in earlier windows that neither count nor list them
  cluster::BitSet absent;              // workers that a stranger runs, which has not delivered this window either
  cluster::BitSet lacking;             // workers with a segment of this window that their source has given up
  cluster::BitSet shut_out;            // likewise, where that source is a second launch
  std::vector<wire::Late> successors;  // lives that ran a worker after the last that was counted
};

}  // namespace holdup::assembler
