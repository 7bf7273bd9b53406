// Reads what the previous report hands on, and writes it for the next.
#pragma once

#include "analysis/judge/past.hpp"
#include "analysis/objectives/past.hpp"
#include "analysis/report/chain.hpp"
#include "analysis/report/changes.hpp"
#include "analysis/report/json_writer.hpp"

namespace holdup::analysis {

struct Precedent {
  std::string digest;
  Past past;              // with a member for each worker
  Numbering numbering;    // of the new report's rows
  Deployment deployment;  // as of the new window
  Victims victims;
  ObjectivesPast objectives;
};

// What is usual for the job outlives a gap in the windows and a restart. Of an engine whose past has another layout,
// the figures that it published serve instead. Throws Error if `report` is neither empty nor a report.
// In an elastic job, `present` are the workers that the window's events show.
Precedent read_precedent(std::string_view report, const WindowSpec& spec, const Numbering& present = {});

void write_state(const Past& past, const ObjectivesPast& objectives, JsonWriter& json);

}  // namespace holdup::analysis
