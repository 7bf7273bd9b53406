// How a stream's records flow, in records a second.
//
// Its *demand* is the input that arrives: what is read, plus the growth of the backlog. Its *throughput* is the input
// that it works through, which is not the rows that come out, since windows and filters decide those. A rate on a
// backlog is its *capacity*, and says nothing of how much input is usual.
#pragma once

#include <optional>

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// A job whose readers count no records has none of these.
struct Flow {
  std::optional<std::int64_t> worked, demand, backlog;
  bool short_of_input = false;  // its readers had time to spare, and nothing more to read
  bool on_backlog = false;      // it had more to read than had just arrived
  bool caught_up = false;       // it has read all that there is, as far as its readers tell
  bool drains = false;          // it works through more than arrives
};

// Brings `past` up to this window.
Flow measure_flow(const Case& now, FlowPast& past);

// Whether the job has passed from a backlog to its demand, or the other way for good, so that its usual rates no longer
// apply. `recovers` is the symptom's.
bool changes_basis(const Case& now, const Flow& flow, bool recovers, FlowPast& past);

// Whether it reads all that can be expected. The end of a backlog or of a surge is no lack of input.
bool has_its_input(const Case& now, const Flow& flow);

// For a window in which the job is well.
void learn_flow(const Case& now, const Flow& flow, FlowPast& past);

}  // namespace holdup::analysis
