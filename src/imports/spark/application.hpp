// One attempt of a Spark application, as its event log tells it. Every time is on the driver's clock.
#pragma once

#include <array>
#include <deque>
#include <string>
#include <vector>

#include "base/units.hpp"

namespace holdup::imports::spark {

struct Executor {
  std::string id, host;
  int slots = 0;  // how many tasks it runs at once; 0 if the log does not say
  Nanos added = 0;
  Nanos removed = 0;  // 0 if it stayed
  bool is_lost = false;
  std::string reason;  // for its removal
};

struct Stage {
  int id = 0, attempt = 0;
  std::string site;  // such as "collect at etl.py:31"
  std::string op;    // the same for each execution of the same code
};

// The ways in which a task may be large.
enum Size : std::uint8_t { kRecordsRead, kBytesRead, kRecordsWritten, kSizes };

struct Task {
  enum class Outcome : std::uint8_t { done, killed, failed, lost, running };

  Nanos launch = 0, finish = 0;           // a running task finishes with the log
  std::uint32_t stage = 0, executor = 0;  // indices
  int partition = 0;
  Outcome outcome = Outcome::done;
  bool is_displaced = false;  // its input was outside its executor, as after a miss in the cache
  std::array<std::int64_t, kSizes> sizes{};
  std::int64_t spilled_bytes = 0;
  Nanos collecting = 0, fetching = 0;  // garbage, and shuffle blocks

  Nanos length() const { return finish - launch; }
};

// A job, or an SQL execution, which may hold jobs and further executions.
struct Request {
  Nanos start = 0, end = 0;
  bool is_result = false;  // it succeeded, and is part of no other
};

struct Application {
  std::string name, id, attempt;
  Nanos start = 0, end = 0;  // of the log
  bool has_ended = false;
  std::vector<Executor> executors;
  std::vector<Stage> stages;
  std::deque<Task> tasks;         // in order of launch
  std::vector<Request> requests;  // in order of start
  std::size_t failed_jobs = 0, unreadable_lines = 0, lacking_tasks = 0;
  std::string failure;  // of the last job that failed
};

}  // namespace holdup::imports::spark
