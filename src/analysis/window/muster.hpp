// Which workers a window is analysed with.
//
// A slice first gives rows only to the workers that it has segments of, as it is surveyed before its window is sealed.
// The window needs one numbering for all ten: their workers, and those that their events name.
// The judge needs rows for more: those that are silent, or that the previous report knew.
#pragma once

#include "analysis/window/renumbering.hpp"

namespace holdup::analysis {

Numbering numbering_of(const Survey& survey, const WindowSpec& spec);
Numbering muster(const WindowSpec& spec, std::span<const Survey> surveys);

// `wider` has all of its workers. The others have no segments.
Observation widened(Observation seen, const Numbering& wider);
// Of all but the paths, the numbering and the order of the rows.
void renumber_contents(const Renumbering& moves, Observation& seen);

// The previous report of a large job has names only for its focus. So those of a worker that has just fallen silent
// come from the survey of the slice before the window.
bool lacks_last_names(const Observation& seen);
void add_last_names(const Survey& slice_before, Observation& seen);

}  // namespace holdup::analysis
