// Hands a trial to the product: in this process, or as files.
#pragma once

#include <filesystem>

#include "grade.hpp"

namespace holdup::traces {
class Trace;
}

namespace holdup::accuracy {

// Fills an empty trace with what was recorded, and closes it.
void record(const Trial& trial, traces::Trace& trace);
// Analyses the recorded trace as `holdup analyze` would, clock alignment included. One verdict for each window.
std::vector<Verdict> analyze(const Trial& trial);
// The same, by running `program analyze`. Throws Error if that fails.
std::vector<Verdict> analyze_with(const std::string& program, const Trial& trial);

// Windows in which a verdict must fit one of some patterns.
struct Interval {
  Windows windows;
  bool healthy = false;
  std::vector<Answer> accept;
};

// The windows before any fault, and those in which an answer is owed.
std::vector<Interval> intervals_of(const Trial& trial);

// Writes trace.jsonl and truth.json. Throws Error if it cannot.
void write_trial(const Trial& trial, const std::string& about, const std::vector<Interval>& intervals,
                 const std::filesystem::path& directory);

}  // namespace holdup::accuracy
