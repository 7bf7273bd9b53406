// The wait-for graph at a window's end, as far as the waits themselves give it.
#pragma once

#include <optional>

#include "analysis/window/observation.hpp"

namespace holdup::analysis {

// By worker: the worker that it waits on, or whose message its wait names.
using Blockers = std::vector<std::optional<WorkerId>>;

// The worker that the slice's last wait is on, or whose message it names; or kNoPeer.
WorkerId waited_for(const WorkerSummary& slice);

// Timers may cut a wait into short ones. So a worker still counts as waiting if it does next to nothing between them.
bool only_waits(const WorkerSummary& slice);

// Of the workers that have only waited, for one worker, for `least`. That must be under a window.
Blockers find_blockers(const Observation& seen, Nanos least);

// Each cycle of waits, in their order, from its lowest worker.
std::vector<std::vector<WorkerId>> find_cycles(const Blockers& blockers);

// Whether the receiver's wait names this message, or an earlier one on its channel, which was then sent too.
bool is_named(const Observation& seen, const Undelivered& message);

}  // namespace holdup::analysis
