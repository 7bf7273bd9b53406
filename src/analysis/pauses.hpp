// In many jobs every worker pauses now and then, to collect garbage. Such a pause says nothing about its worker.
#pragma once

#include "analysis/workload.hpp"

namespace holdup::analysis {

inline constexpr Nanos kLeastPause = 15 * kMillisecond;

// How long a pause two other processes than this worker's have had lately; or 0.
Nanos common_pause(const Case& now, WorkerId worker);

// Fades the remembered pauses and adds this window's. Call it once `next.tracks` is settled.
void remember_pauses(const Case& now, const Workload& window, History& next);

}  // namespace holdup::analysis
