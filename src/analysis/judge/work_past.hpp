// What the search for slow or uneven work hands from one report to the next. visits.hpp and newcomers.hpp explain it.
#pragma once

#include <map>
#include <string>

#include "analysis/messages.hpp"
#include "base/pack.hpp"
#include "base/units.hpp"

namespace holdup::analysis {

// Why a worker took longer than its like.
enum class Overrun { dearer, in_machine, larger, more_runs };

}  // namespace holdup::analysis

MSGPACK_ADD_ENUM(holdup::analysis::Overrun);

namespace holdup::analysis {

// The turns in a row in which one worker took longer than its like.
struct Visit {
  WorkerId worker = 0;
  Overrun why = Overrun::dearer;
  Nanos lost = 0, run = 0;           // in its worst turn: the time beyond what was expected, and the longest run
  Ratio slowness = 0;                // the logarithm of how many times longer than expected that was
  std::int64_t partition = kUntold;  // if one task took most of that time, and it was the same in each turn
  int turns = 0;                     // in which a run of it ended
  int began = 0, age = 0;            // the stage's turns since its first, and since its last
  bool passed = false;               // the worker has since worked at the usual speed
  bool held_up = false;              // the job did not go on meanwhile
  bool rare = false;                 // it is taken for one of the stage's rare long tasks
  // The visits that led up to it, each passing as the next began; and the last one's turns and slowness.
  int handed = 0, last_turns = 0;
  Ratio last_slowness = 0;

  MSGPACK_DEFINE(worker, why, lost, run, slowness, partition, turns, began, age, passed, held_up, rare, handed,
                 last_turns, last_slowness)
};

// A long run that has ended.
struct Returned {
  WorkerId worker = 0;
  Nanos run = 0;

  MSGPACK_DEFINE(worker, run)
};

// How long a partition's latest task took, or has taken so far.
struct LatestTask {
  std::int64_t partition = kUntold, round = kUntold;
  Nanos length = 0;
  MSGPACK_DEFINE(partition, round, length)
};

// What a stage's runs are set beside, since a window may show only the one that is late.
struct Typical {
  Nanos run = 0;          // a worker's longest in a turn
  std::int64_t cost = 0;  // as in `Instance`

  std::vector<LatestTask> tasks;  // of a few partitions, the oldest first
  MSGPACK_DEFINE(run, cost, tasks)
};

// The recent visits in one stage.
struct Visits {
  std::vector<Visit> list;

  int windows = 0;  // that `cost` is the mean of
  Ratio cost = 0;   // the part of the job's time that visits have lately taken
  Typical typical;
  bool dealt = false;              // a worker has been seen with several partitions
  std::vector<Returned> returned;  // the longest, as rare_tasks.hpp explains

  MSGPACK_DEFINE(list, windows, cost, typical, dealt, returned)
};

struct LateReplies {
  Nanos latest = 0;
  int late = 0;    // evidence, from the latest windows in a row in which they were
  int untold = 0;  // windows since the latest

  MSGPACK_DEFINE(latest, late, untold)
};

// How long an outside system takes to answer a stage's asynchronous requests.
struct Replies {
  Nanos usual = 0, usual_slowest = 0;  // of the askers' mean, and of whichever asker waits longest
  int lessons = 0;
  bool several_ask = false;
  LateReplies all;
  std::map<WorkerId, LateReplies> askers;  // those that are late
  std::map<WorkerId, Nanos> slow;          // the usual of those that have always been slow

  MSGPACK_DEFINE(usual, usual_slowest, lessons, several_ask, all, askers, slow)
};

// A cost or a load as a multiple of its like's: usually, and when it was first seen.
struct Bias {
  Ratio usual = kOne, first = kOne;

  MSGPACK_DEFINE(usual, first)
};

// What processes lose to their machines, as machines.hpp explains.
struct MachinePast {
  struct Process {
    Bias bias;      // how many times longer its losses make work take
    Nanos cpu = 0;  // that its workers usually get in a window

    MSGPACK_DEFINE(bias, cpu)
  };

  Ratio usual_loss = 0;                      // the part of a typical process's busy time
  std::map<std::string, Process> processes;  // in a large job, only those that usually lose most

  MSGPACK_DEFINE(usual_loss, processes)
};

// A stage's latest round of tasks.
struct Round {
  std::int64_t number = kUntold, tasks = 0;

  MSGPACK_DEFINE(number, tasks)
};

struct WorkPast {
  std::map<std::string, Visits> visits;  // by operator
  std::map<WorkerId, int> newcomers;     // windows since each began
  // The path's time in collectives that all have entered, in a window: over about a step, and while the job was well.
  Nanos in_collectives = 0, usual_in_collectives = 0;
  std::map<std::string, Replies> replies;  // by operator
  // The windows in which a slow worker has lately recovered by itself, on the path or off it; and those since the last.
  int recoveries = 0, since_recovery = 0;
  int slow_wake_ups = 0;  // the recent windows in which slower calls may have been only that, less the others
  MachinePast machines;
  std::map<std::string, Round> rounds;  // of the operators that ran tasks in the last window
  std::string limit;                    // the stage that the last window named for a harm with no other culprit
  std::map<std::string, std::int64_t> turn_costs;  // of a record, when an on-demand job last left each stage behind
  std::vector<Ratio> bursts;  // the largest that ended in each of the latest windows (measures/overtime.hpp)
  Ratio next_in_line = 0;     // the usual slowness of that machine, as crowd.hpp explains

  MSGPACK_DEFINE(visits, newcomers, in_collectives, usual_in_collectives, replies, recoveries, since_recovery,
                 slow_wake_ups, machines, rounds, limit, turn_costs, bursts, next_in_line)
};

}  // namespace holdup::analysis
