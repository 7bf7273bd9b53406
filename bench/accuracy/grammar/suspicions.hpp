// Marks a random job's first suspects.
#pragma once

#include "marks.hpp"

namespace holdup::accuracy::grammar {

struct Suspicions {
  Share first, verdict;  // of the new faults that have a place: those in which it is right in time, and stays so
  Share in_health;       // of the healthy windows: those that list any

  Suspicions& operator+=(const Suspicions& other);
};

Suspicions mark_suspects(const Exam& exam, const std::vector<Verdict>& verdicts);

}  // namespace holdup::accuracy::grammar
