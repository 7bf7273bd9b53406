// Adds up the surveys' rows of each worker. It goes a worker at a time, as a large job's rows are many times larger
// than the cache.
#pragma once

#include "analysis/side_by_side.hpp"
#include "analysis/window/observation.hpp"

namespace holdup::analysis {

// The survey must have names for that row.
segment::Names names_in(const Survey& survey, WorkerId row);

// Gives the empty vector so many rows.
void make_rows(std::vector<WorkerFacts>& rows, std::size_t count);

// Fills in those of the observation's workers, all but their frames; and with the first, its `code`. It must have its
// operators. Throws Error if a survey is not of this job.
void add_rows(Observation& seen, std::span<const Survey> surveys, WorkerRange range);

}  // namespace holdup::analysis
