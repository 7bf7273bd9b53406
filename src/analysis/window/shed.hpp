// Under overload a window's first slices are only counted. The rest is a whole graph of a shorter time.
#pragma once

#include "analysis/window/observation.hpp"

namespace holdup::analysis {

// These make the window what it would be if its shed slices were like those that were analysed, so that its rates can
// be set beside those of whole windows. Counts of events stay exact. The first follows the surveys, and the second the
// walk.
void fill_shed_slices(Observation& seen);
// It adds a row for each worker that only the shed slices have.
void count_shed_slices(Observation& seen);

}  // namespace holdup::analysis
