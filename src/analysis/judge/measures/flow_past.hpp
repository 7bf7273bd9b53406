// What the measurement of a stream's flow hands from one report to the next. flow.hpp explains it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "analysis/numbers.hpp"
#include "base/pack.hpp"

namespace holdup::analysis {

// How a stage's records follow the input.
struct Yield {
  std::int64_t records = 0, read = 0;  // fading sums, over the windows in which no queue grew between the two
  std::int64_t last = 0;               // its records in the last window
  Ratio unrest = 0;                    // the part by which those change from one window to the next
  int windows = 0;

  MSGPACK_DEFINE(records, read, last, unrest, windows)
};

struct FlowPast {
  // What the job's usual rates were learnt on.
  enum class Basis { nothing, backlog, demand };

  std::map<std::string, Yield> yields;
  std::int64_t queued = -1;  // records that have been read and wait inside the job; negative if no stage has a queue
  // As in the last window. The backlog is negative if it was not told.
  std::int64_t backlog = -1, event_time_ms = 0, last_worked = 0;
  Basis basis = Basis::nothing;
  int recovering = 0;  // windows in a row
  int overrun = 0;     // likewise, in which a worker that usually has time to spare had none
  // In each of the latest windows: the records that it worked through, and those of its usual that never arrived.
  std::vector<std::int64_t> worked, spared;
  Ratio unrest = 0;                // the part by which `worked` usually changes from one window to the next
  std::int64_t lasting_input = 0;  // it rises only over minutes, so the end of a surge is no fall

  MSGPACK_DEFINE(yields, queued, backlog, event_time_ms, basis, recovering, overrun, worked, spared, unrest,
                 lasting_input, last_worked)
};

}  // namespace holdup::analysis

MSGPACK_ADD_ENUM(holdup::analysis::FlowPast::Basis);
