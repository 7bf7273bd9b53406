// The whole job in one window, as figures that can be added up across ranges of workers: sums, minima and maxima.
//
// Every figure of the whole job comes from these, and never from a rule's own loop over the workers' rows. So the rules
// will still hold when they are given rows for only some of a large job's workers.
#pragma once

#include <map>
#include <string>

#include "analysis/window/members.hpp"

namespace holdup::analysis {

// One operator, in the workers that are not readers.
struct StageTotals {
  std::int64_t records = 0;
  Nanos busy = 0, done_time = 0;  // in the window, and in the whole of the runs that had those records
  Ratio busiest = 0;  // the part of the window for which the busiest of its workers was at work, in any operator

  // Its records, without the chance of which short runs happened to end in the window.
  std::int64_t progress(int span) const {
    return span == 1 && done_time > 0 ? scale(records, busy, done_time) : records;
  }
};

// A *reader* brings a stream's input into the job, and takes no message from another worker.
struct ReaderTotals {
  int count = 0;
  int resting = 0, held = 0;                // those that often waited for input, and for other workers
  int telling = 0;                          // those that tell their backlog
  std::int64_t records = 0;                 // that they read
  std::int64_t event_time_ms = kMaxAmount;  // of the one that is furthest behind, among those that tell one
};

bool is_held_back(const WorkerFacts& reader);

// The workers that tell a backlog, be they readers or a driver.
struct BacklogTotals {
  int count = 0, resting = 0;
  std::int64_t backlog = 0;  // at the window's end
  std::int64_t least = 0;    // within the window, as batches may come and go in that time
  std::int64_t read = 0;
  WorkerId fullest = 0;  // the one with the largest backlog

  // A log's own markers, such as those of Kafka's transactions, may count as a backlog that is never read.
  static constexpr std::int64_t kMostMarkers = 16;
};

// It leaves out bystanders, and workers that are not alive. Only `input` and `lacking` count those whose events are
// lacking.
struct JobTotals {
  std::map<std::string, StageTotals> stages;  // those that counted records
  ReaderTotals readers;
  BacklogTotals input;
  int lacking = 0;
  std::int64_t sent = 0, received = 0;
  Ratio busy = 0, usual_busy = 0;          // in windows
  Ratio busiest = 0, usually_busiest = 0;  // of any one worker
  int busier = 0;                          // workers that are notably busier than usual
  int overrun = 0;                         // workers that have no time to spare, and usually have
  int workers = 0, usually_flat_out = 0;
  Ratio most_overtime = 0;
  int sources = 0;  // workers that wait for outside input or a timer
  Nanos sources_idle = 0;
  Nanos throttled = 0;   // of their time at work
  Nanos unanswered = 0;  // the longest wait for the first answer to any asynchronous request
  WorkerId longest_asker = 0;
  bool in_lock_step = false;
  // The workers that mark outputs; those of them that also deal out work; and those that do so on a trigger.
  int markers = 0, drivers = 0, triggered = 0;
  Ratio most_outputs = 0;   // that one worker usually marks in a window
  Nanos cycle = 0;          // the usual time between two outputs, or between two collectives if that is longer
  bool is_regular = false;  // those outputs have come several times

  // Of workers in lock step that tell their results: those of a mean step, and of a typical worker's.
  std::int64_t step_size = 0, typical_step_size = 0;

  Nanos output_interval() const { return scale(kWindowLength, kOne, most_outputs); }
  // Whether each output ends a batch that a driver dealt out.
  bool goes_in_batches() const { return markers == 1 && drivers == 1; }
};

bool is_reader(const Member& member, const WorkerFacts& worker);

// Whether it has had time to spare, in waits for input or a timer.
bool has_rested(const Observation& seen, const WorkerFacts& worker, Ratio part);

JobTotals add_up(const Observation& seen, std::span<const Member> members);

}  // namespace holdup::analysis
