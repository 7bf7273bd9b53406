// The invariants of elastic jobs and their coordinators, judged like those of invariants.hpp.
//
//  1. A window waits the grace, unless a coordinator ran throughout it, and that vouched for every registered process.
//  2. A process that is vouched for has all its events counted, or a worker of its block is listed, even if it has
//     never been heard. That holds until it is dismissed, or expires a minute after its coordinator has gone.
//  3. A worker is called `terminated` if, and only if, its process was stopped on purpose.
//  4. No generation begins while a process of the same launch goes on.
#pragma once

#include "sim/tenancy.hpp"

namespace holdup::sim {

// Of one report, whose launch may be unknown. Throws Violation.
void check_vouches(const History& history, const Tenancy& tenancy, const Reports& reports, const Report& report,
                   const wire::Launch* launch);

}  // namespace holdup::sim
