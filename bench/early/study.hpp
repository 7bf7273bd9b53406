// Holds back some of a job's telemetry, and sets its early answers beside its reports.
#pragma once

#include "early/recorded_job.hpp"

namespace holdup::early_accuracy {

struct Share {
  std::size_t part = 0, of = 0;

  void count(bool holds) { *this += {holds ? 1U : 0U, 1}; }
  void operator+=(const Share& other) { *this = {part + other.part, of + other.of}; }
};

struct Tally {
  Share shown;              // of the windows that were analysed early
  Share wrong;              // of those that were shown: it names a machine that no report within 5 s names
  Share slow_kept;          // of the reports that accuse a present worker of slowness: the early answer does too
  Share silent_kept;        // likewise for a silent one
  std::size_t cleared = 0;  // all-clears from partial input

  void operator+=(const Tally& other);
};

struct Findings {
  std::map<std::string, Tally> rows;  // by who is late, and whether their requests still arrive
  std::string mistakes;               // a line for each row that has any
};

Findings study(RecordedJob& job, std::uint64_t seed);

}  // namespace holdup::early_accuracy
