// What each process loses to its machine, by its vital signs alone.
//
// A thread that waits for a core, or is throttled, paused or collected, for a part p of its busy time takes 1 / (1 - p)
// times as long over any work. That needs no records, no run that has ended and no comparable work elsewhere, and it is
// far steadier than a cost. All figures are sums over a process's workers, so its threads cannot take turns.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// Of one worker in a process that loses clearly more than the job's others do, and than they usually do.
struct MachineLoss {
  WorkerId worker = 0;
  Ratio part = 0, typical = 0;  // of its busy time, and of a typical process's
  Bias bias;                    // of its process
  Cause cause = Cause::unknown;
  Ratio cause_part = 0;    // of the window
  bool own_rival = false;  // as in Finding

  Ratio factor() const { return ratio(kOne - typical, kOne - part); }
};

std::vector<MachineLoss> find_machine_losses(const Case& now);

// Whether the threads of its process that are no workers account for its wait for a core. It then has no rival.
bool is_crowded_by_helpers(const Case& now, WorkerId id);

// For each worker, the part of its busy time in which it waited for a core, if that is much, its process's other
// workers did so too, and few processes are without such waits; or 0.
std::vector<Ratio> find_shared_waits(const Case& now);

// For a window in which the job is well.
void learn_machines(const Case& now, Past& next);

}  // namespace holdup::analysis
