// Whether chance can explain an instance's long or large runs.
//
// Where runs are few and uneven, some worker leads in every window, and sums over several windows only show the same
// lucky run again. So each run is weighed once, against how far that operator's runs usually scatter, and the weights
// add up as in Page's cumulative sum: the log-odds that the instance has changed, which never fall below zero.
#pragma once

#include "analysis/judge/contrast.hpp"

namespace holdup::analysis {

// Adds the runs of `window` to the leads. Overdue runs count only if `with_overdue`, since they will be seen again.
std::vector<Lead> weigh_runs(const History& before, const Workload& load, const Workload& window, bool with_overdue);

// Moves each operator's scatter toward this window's. Call it once `next.tracks` is settled.
void learn_scatter(const Case& now, const Workload& load, const Workload& window, History& next);

// The evidence that the group's runs cost more, or hold more, than chance allows: kOne is enough to accuse. Several
// workers need twice as much as one, so that one of them cannot convict the rest.
Ratio certainty(const std::vector<Lead>& leads, const Contrast& c, const Group& group, Trait trait);

// Whether the group's runs cost more than chance allows, and no other instance's do.
bool leads_alone(const std::vector<Lead>& leads, const Contrast& c, const Group& group);

// Whether the contrast is so wide that no history is needed.
bool beyond_chance(const History& before, const Contrast& c, Trait trait);

}  // namespace holdup::analysis
