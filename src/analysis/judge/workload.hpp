// How much each instance of each operator worked: in this window, or over several when the job's runs are long.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

// Only finished runs count, and a run still going once it is plainly overdue.
struct Instance {
  WorkerId worker = 0;
  Nanos time = 0, longest_run = 0;
  std::int64_t work = 0;  // records, or runs if the operator counts none; in parts, because pooled sums fade
  std::int64_t runs = 0;  // in parts
  bool overdue = false;   // its run has not ended

  void add(const Instance& other) {
    time += other.time;
    longest_run = std::max(longest_run, other.longest_run);
    work = bounded(work + other.work);
    runs += other.runs;
    overdue |= other.overdue;
  }
  // Picoseconds for a unit of work.
  std::int64_t cost() const { return scale(time, 1000 * kParts, work); }
  // Thousandths of a unit of work in a run.
  std::int64_t size() const { return scale(work, 1000, runs); }
  static constexpr std::int64_t kParts = 64;
};

constexpr Nanos time_for(std::int64_t work, std::int64_t cost) { return scale(work, cost, 1000 * Instance::kParts); }
constexpr Nanos to_nanos(std::int64_t picoseconds) { return (picoseconds + 500) / 1000; }

struct Stage {
  bool counts_records = false;
  std::vector<Instance> instances;  // in order of worker

  const char* cost_measure() const { return counts_records ? "ns_per_record" : "ns_per_run"; }
  const Instance* find(WorkerId worker) const;
  // Replaces the one of the same worker, if there is one.
  void put(const Instance& instance);
  std::int64_t typical(std::int64_t Instance::*field) const;
  std::int64_t total(std::int64_t Instance::*field) const;
  std::int64_t typical_cost() const;
};

struct Workload {
  std::map<std::string, Stage> stages;
  std::vector<Ratio> shares, busy;  // of each worker, over the same windows
  std::set<std::string> fillers;    // as in History
  Ratio windows = kOne;
  bool pooled = false;
};

// This window's alone.
Workload measure_window(const Case& now);

// Adds this window to the history's pool and step, and returns what to judge by. Both it and `window` gain the overdue
// runs.
Workload pool_window(const Case& now, Workload& window, History& next);

// Moves the habits toward this window's. Those of a job in trouble should be left as they were.
void learn_habits(const Workload& load, History& next);

}  // namespace holdup::analysis
