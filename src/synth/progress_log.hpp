// The real job's own account of how it fares, to check a cluster's reports against. It has nothing of holdup's
// analysis.
#pragma once

#include <fstream>
#include <map>
#include <mutex>
#include <vector>

#include "base/units.hpp"

namespace holdup::synth {

// What one worker saw since its last entry.
struct Progress {
  struct Output {
    Nanos due, latency;  // the end of its input, in the job's time, and how long after that it came
  };

  std::uint64_t records = 0;  // that it scored
  std::vector<Output> outputs;
  Nanos work = 0;      // the CPU time that it gave to records
  Nanos held_off = 0;  // the time in the midst of that when it did not run
  Nanos longest_flight = 0;
  WorkerId slowest_sender = 0;
};

// A JSON object on a line for each entry. Thread-safe.
class ProgressLog {
 public:
  // With an empty path, it does nothing. Throws Error.
  explicit ProgressLog(const std::string& path);

  // `time` counts from the job's start.
  void add(WorkerId worker, Nanos time, const Progress& progress);
  // As holdup_options::on_acknowledged, with a log as `context`. It adds when each window's last segment was.
  static void on_acknowledged(void* context, WorkerId worker, WindowId window, std::uint64_t events);

 private:
  std::mutex mutex_;
  std::ofstream file_;
  std::map<WorkerId, std::pair<WindowId, Nanos>> last_acknowledged_;
};

}  // namespace holdup::synth
