// Counts faults and spells, where marks.hpp counts windows. A spell is a run of windows with the same finding, which is
// what someone on call would count as one mistake. bench/accuracy/grammar/README.md defines each figure.
#pragma once

#include "suspicions.hpp"

namespace holdup::accuracy::grammar {

// The counts for one sort of finding: all, or the confirmed ones.
struct Findings {
  Share in_time, standing_in_time;  // of the faults that are owed an answer: new ones, and those from the start
  std::vector<double> delays;       // seconds to the first right answer, for each new fault
  std::size_t windows = 0, wrong_machine = 0;
  std::size_t jobs_with_wrong_machine = 0;
  std::size_t false_spells = 0;
  std::size_t excused_windows = 0, excused_spells = 0;  // healthy ones that accuse a machine

  Findings& operator+=(const Findings& other);
};

struct Figures {
  Findings all, confirmed;
  std::size_t healthy = 0;         // windows
  std::size_t wrong_restarts = 0;  // spells that advise one, of a machine that has no part in a fault
  Suspicions suspects;

  Figures& operator+=(const Figures& other);
};

Figures figures_of(const Exam& exam, const std::vector<Verdict>& verdicts, const std::vector<Mark>& marks);
// What one job's figures fall short in, for a list of failures.
std::string shortcomings(const Figures& figures);

void print_figures(std::string_view title, const std::map<std::string, Figures>& rows);
void print_summary(const Figures& figures);

}  // namespace holdup::accuracy::grammar
