// The suite's output, all on stdout.
#pragma once

#include "grade.hpp"

namespace holdup::accuracy {

struct Result {
  Case chosen;
  Score score;
  std::string complaint;  // empty if the case was flawless
};

// One line on what went wrong: each kind of miss, with its first window and what was said there.
std::string complain(const Trial& trial, const std::vector<Verdict>& verdicts, const Grade& grade);

void print_tables(const std::vector<Result>& results);
void print_truths(const Trial& trial);
void print_windows(const std::vector<Verdict>& verdicts, const Grade& grade);

}  // namespace holdup::accuracy
