// Sets two stretches of a job's reports side by side, by operator.
//
// Two launches of the same code never cost quite the same, so a difference counts as a change only if it is large,
// steady and matters. Each side is cut into blocks, and a figure is the median of its blocks. It has changed if it
// differs by a quarter, the middle halves of the two sides' blocks do not overlap, and the difference is a tenth of all
// the job's work or a fifth of its critical path.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "api/http.hpp"
#include "api/windows.hpp"

namespace holdup::cli {

// What a report says of one operator, or the sum of several.
struct OperatorTotals {
  double busy = 0, share = 0, records = 0, record_ns = 0;  // `busy` is in seconds of a worker
  double workers = 0;                                      // the most
};

struct Side {
  struct Window {
    WindowId id = 0;
    double events = 0;
    std::map<std::string, OperatorTotals> operators;
  };

  // Reports that lack events are left out, and counted.
  void add(const api::Json& report);
  // Leaves out the first quarter, or 30 s if that is less, in which caches fill and a JVM compiles.
  void skip_warm_up();

  std::string label;
  std::vector<Window> windows;
  int partial = 0;
};

// As docs/reference/commands.md describes. Throws Error if a side has too few reports.
api::Json compare_sides(const Side& before, const Side& after);

}  // namespace holdup::cli
