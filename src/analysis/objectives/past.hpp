// What the measurement of objectives hands from one report to the next. It is kept apart from the judge's past, so that
// objectives cannot change a verdict, and nothing that the judge learns or forgets can change them.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "analysis/objectives/waiting_line.hpp"
#include "base/amount.hpp"
#include "base/pack.hpp"
#include "base/units.hpp"

namespace holdup::analysis {

// The records that ended in one window, and the windows since the last that had any.
struct Delivery {
  std::int64_t records = 0, windows = 0;
  MSGPACK_DEFINE(records, windows)
};

// unfinished.hpp explains it.
struct UnfinishedPast {
  using Edges = std::set<std::pair<std::uint32_t, std::uint32_t>>;  // from a stage to those that send to it, by hash

  std::map<WorkerId, WaitingLine> backlogs, messages;  // the oldest, by their worker's index in the whole job
  WaitingLine in_flight;
  Edges edges;  // that were seen since work became late
  Nanos age = 0, lately_oldest = 0;
  std::int64_t oldest_input_ms = 0, stood = 0;
  std::optional<std::int64_t> usually_behind_ms;

  MSGPACK_DEFINE(backlogs, messages, in_flight, edges, age, lately_oldest, oldest_input_ms, stood, usually_behind_ms)
};

// Times are in windows.
struct LevelsPast {
  // Which count of records stands for the job. It is kept, so that a window with none counts as 0.
  enum class Basis : std::uint8_t { none, stages, results, input };

  Basis basis = Basis::none;
  bool marks_outputs = false, tells_latency = false;
  // The rest is of one generation.
  std::int64_t age = 0, since_progress = 0;
  bool has_begun = false;                           // it has made progress
  std::vector<Delivery> deliveries;                 // the latest
  std::int64_t since_delivery = -1;                 // negative before the first
  std::int64_t doubted_for = 0;                     // the rate may lack the records of missing workers
  Nanos latency = -1;                               // of the latest results that count
  std::int64_t latency_age = 0, since_latency = 0;  // since those, and since any that had one
  Nanos path = 0;                                   // the length of the latest paths
  std::int64_t staged = 0;                          // records since the last output
  int backlog_tellers = 0;                          // in the last window that lacked no worker
  bool has_steady_outputs = false;                  // this too outlasts a generation
  bool has_untimed_outputs = false;                 // the last had no latency
  std::int64_t since_begun = 0, since_output = 0;
  std::int64_t unobserved = 0;  // the last progress may be so much older, as holdup has had a gap since
  std::int64_t since_gap = kMaxAmount;
  UnfinishedPast unfinished;

  MSGPACK_DEFINE(basis, marks_outputs, tells_latency, age, since_progress, has_begun, deliveries, since_delivery,
                 doubted_for, latency, latency_age, since_latency, path, staged, backlog_tellers, has_steady_outputs,
                 has_untimed_outputs, since_begun, since_output, unobserved, since_gap, unfinished)
};

struct BreachPast {
  bool was_measured = false;
  std::int64_t breached = 0, met = 0, met_in_a_row = 0;  // windows of the present breach
  MSGPACK_DEFINE(was_measured, breached, met, met_in_a_row)
};

struct ObjectivesPast {
  WindowId window = 0;
  std::uint32_t generation = 0;
  LevelsPast levels;
  std::map<int, BreachPast> breaches;  // by Measure
  MSGPACK_DEFINE(window, generation, levels, breaches)
};

}  // namespace holdup::analysis

MSGPACK_ADD_ENUM(holdup::analysis::LevelsPast::Basis);
