// The parts of a report that say where the time went.
#pragma once

#include "analysis/report/chain.hpp"
#include "analysis/report/json_writer.hpp"

namespace holdup::analysis {

// The fields from `path` to `trace`.
void write_path(const Case& now, const Blocked& blocked, std::span<const Hop> chain, JsonWriter& json);

// A use's `records` and `ns_per_record`, if it has any.
void write_speed(const OpUse& use, JsonWriter& json);

}  // namespace holdup::analysis
