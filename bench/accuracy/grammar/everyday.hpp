// The everyday grammar: what plain programs do, and a judge must not learn wrongly from. Each function does nothing
// unless the job has such an element.
#pragma once

#include "exam.hpp"

namespace holdup::accuracy::grammar {

// Changes the job, before it is run.
void add_everyday_ways(Plan& plan, Random& random);
// Whether the fault tests what the element is there for, and stays plain beside it.
bool tests_element(const Plan& plan, const TroubleKind& kind, const Trouble& trouble);
// Changes the recorded trace. What it adds before time 0 is analysed, but not graded.
void add_everyday_events(Exam& exam, Random& random);
// Every worker drops its events between these times, and says so.
void lose_all_events(Exam& exam, Nanos from, Nanos until);

}  // namespace holdup::accuracy::grammar
