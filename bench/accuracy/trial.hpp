// Turns a case into a trace and its truth, by running the job with and without each fault.
#pragma once

#include "cases.hpp"

namespace holdup::accuracy {

struct Performance {
  double throughput = 0;  // steps or batches a second
  double latency = 0;     // in nanoseconds: 0 if the job has none, infinite if results stopped coming
};

// Windows count from the job's first.
struct Windows {
  WindowId first = 0, end = 0;

  bool has(WindowId window) const { return window >= first && window < end; }
  bool empty() const { return first >= end; }
};

// What one fault did, and what the reports owe it.
struct Truth {
  Injection injection;
  Performance with, without;  // while it lasted
  double impact = 1;          // the larger of the throughput and latency ratios
  Windows whole;              // wholly inside it, however the clocks are off
  Windows owed;               // those after the lag allowed, if it hurt by 20% or more and the events can show it
  Windows allowed;            // it may be named
  WindowId over = 0;          // the first window after it was last felt
};

struct Trial {
  Layout layout;
  bool named = false;
  Trace ideal;     // as it happened
  Trace recorded;  // as the analyzer gets it
  std::vector<Truth> truths;
  WindowId windows = 0;
  WindowId slack = 0;  // how far wrong clocks may move a window
  int shed = 0;        // slices of each of these windows
  Windows shed_in{3, kNever / kWindowLength};
  bool elastic = false;  // the product is told so, and gets the numbers of sparse_numbers.hpp
};

// Nothing, if the job has no place for the case's fault.
std::optional<Trial> run_trial(const Case& chosen);

}  // namespace holdup::accuracy
