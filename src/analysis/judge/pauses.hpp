// In many jobs every worker pauses now and then, to collect garbage. Such a pause says nothing about its worker.
#pragma once

#include "analysis/judge/contrast.hpp"

namespace holdup::analysis {

inline constexpr Nanos kLeastPause = 15 * kMillisecond;

// The length of the pause that a finding is about, or 0.
Nanos pause_in(const Finding& finding);

// For each worker, the longest time for which it failed to wake. One late message alone may be its link's doing, unless
// the worker has lately been seen to pause for as long.
std::vector<Nanos> find_stops(const Case& now);

// Whether a slow link or network is only the late waking of a receiver that pauses, or that is slow.
bool is_echo_of_pauses(const Case& now, const Finding& finding, const std::vector<Finding>& findings);

// A pause adds little to the time for a record, but all that passes through the worker waits for it. If one worker's
// `finding` is better explained by a pause, in a run or in a wait, this makes it say so.
void weigh_pauses(const Case& now, const std::vector<Nanos>& stops, const std::vector<Contrast>& contrasts,
                  const Standing& standing, Finding& finding);

// Fades the remembered pauses and adds this window's. Call it once `next.tracks` is settled.
void remember_pauses(const Case& now, const Workload& window, History& next);

}  // namespace holdup::analysis
