// What a job may tell beyond its runs, waits and messages: its results, its tasks, and the message that a wait is for.
// Each is optional, so each has a value that means "not told". Summaries hold them, and surveys as raw bytes.
#pragma once

#include <tuple>
#include <vector>

#include "base/amount.hpp"
#include "segment/event.hpp"

namespace holdup::segment {

// The outputs of a worker, or of several, of which at least one told its count or its input's time.
// A result's *latency* is the time from its input to its output.
struct Results {
  std::int64_t worker = 0;
  std::int64_t records = 0;  // the results that all those outputs stand for; an output without a count stands for one
  std::int64_t counted = 0;  // the outputs that told a count
  std::int64_t timed = 0;    // the results whose latency is told. Without any, the fields below are 0
  Nanos mean_latency = 0, least_latency = 0, most_latency = 0;
  Nanos newest_input = 0;  // from the epoch

  constexpr void add(const Results& more) {
    records = bounded(records + more.records);
    counted += more.counted;
    if (more.timed == 0) return;
    least_latency = timed == 0 ? more.least_latency : std::min(least_latency, more.least_latency);
    most_latency = std::max(most_latency, more.most_latency);
    newest_input = std::max(newest_input, more.newest_input);
    mean_latency += static_cast<Nanos>(__int128{more.mean_latency - mean_latency} * more.timed / (timed + more.timed));
    timed = bounded(timed + more.timed);
  }
};

// Stands for a partition or a round that is not told.
inline constexpr std::int64_t kUntold = -1;

// One worker's runs of one operator, for one partition in one round. At least one of those two is told.
struct TaskUse {
  WorkerId worker = 0;
  OpId op = 0;
  std::int64_t partition = kUntold, round = kUntold;
  Nanos busy = 0;  // within the slice or window
  // The whole of each run that ended here, wherever it began.
  Nanos done_time = 0;
  std::int64_t done_records = 0, done_runs = 0;
  // The whole of the run that is still going at the end, if it is one of these. Otherwise both are 0.
  Nanos open_time = 0;
  std::int64_t open_records = 0;

  constexpr auto key() const { return std::tuple(op, partition, round); }
  constexpr void add(const TaskUse& more) {
    busy += more.busy;
    done_time += more.done_time;
    done_records = bounded(done_records + more.done_records);
    done_runs += more.done_runs;
    open_time += more.open_time;
    open_records += more.open_records;
  }
};

// In one slice.
inline constexpr std::size_t kMaxTasksPerWorker = 64;

// Adds up one worker's uses by key, and leaves at most `most`: its open run and its heaviest. The lighter ones are
// added up over their rounds, which become kUntold, and the lightest of those sums are left out.
void keep_weightiest(std::vector<TaskUse>& tasks, std::size_t most);

// The message that a wait is for.
struct Expected {
  static constexpr WorkerId kNobody = ~WorkerId{0};

  WorkerId from = kNobody;
  std::uint32_t ch = 0;
  std::uint64_t seq = 0;  // kNextSeq for whichever comes next on the channel

  constexpr bool is_told() const { return from != kNobody; }
  bool operator==(const Expected&) const = default;
};

}  // namespace holdup::segment
