// The suite's output, all on stdout.
#pragma once

#include "grade.hpp"

namespace holdup::accuracy {

double seconds(Nanos time);
std::string percent(std::size_t part, std::size_t whole);
// The median and the 90th percentile.
std::string spread(std::vector<double> values, double scale = 1);

struct Result {
  Case chosen;
  Score score;
  std::string complaint;  // empty if the case was flawless
  std::string contradictions;
};

// One line on what went wrong: each kind of miss, with its first window and what was said there.
std::string complain(const Trial& trial, const std::vector<Verdict>& verdicts, const Grade& grade);

void print_tables(const std::vector<Result>& results);
void print_truths(const Trial& trial);
void print_windows(const std::vector<Verdict>& verdicts, const Grade& grade);

}  // namespace holdup::accuracy
