// Reads what the previous report hands on, and writes it for the next.
#pragma once

#include "analysis/focus/roll.hpp"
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
  FocusAges focus;  // or empty, if it had a row for every worker
};

// What is usual for the job outlives a gap in the windows and a restart. Of an engine whose past has another layout,
// the figures that it published serve instead. Throws Error if `report` is neither empty nor a report.
// In an elastic job, `present` are the workers that the window's events show.
Precedent read_precedent(std::string_view report, const WindowSpec& spec, const Numbering& present = {});

// `roll` is empty unless the past is of a focus.
void write_state(const Past& past, const ObjectivesPast& objectives, std::string_view roll, JsonWriter& json);

}  // namespace holdup::analysis
