// The parts of a report that have an entry for each worker, which are most of a large job's.
#pragma once

#include "analysis/judge/case.hpp"
#include "analysis/report/json_writer.hpp"

namespace holdup::analysis {

// The fields from `complete` to `conflicts`.
void write_gaps(const Case& now, JsonWriter& json);

// Events that were acknowledged count, though they were another launch's.
std::uint64_t counted_events(const Observation& seen, WorkerId id);

// What the rows would say of the whole job, in a report that has only those of a focus.
void write_focus(const Case& job, JsonWriter& json);

// `workers` and `refused_events`.
void write_workers(const Case& now, JsonWriter& json);

}  // namespace holdup::analysis
