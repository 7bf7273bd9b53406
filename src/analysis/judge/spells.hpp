// On shared hardware each worker has slow spells, which pass by themselves in seconds. They are real, but a restart
// cures none of them. So once they are known to be common, a slowness of their size has to outlast them.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// Adds a window's finding to the track's `lasted` and `depth`. Call it before the finding is recorded.
void measure_spell(Track& track, const Finding& finding);

// Whether this may be only such a spell as other processes have had lately.
bool may_pass(const Case& now, const Track& track);

// Fades the remembered spells, and adds those that have just passed. Call it once `next.tracks` is settled.
void remember_spells(const Case& now, History& next);

}  // namespace holdup::analysis
