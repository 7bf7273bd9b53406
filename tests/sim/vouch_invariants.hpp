// The invariants of elastic jobs and their coordinators, judged like those of invariants.hpp.
//
//  1. A window waits the grace, unless a coordinator ran throughout it, and that vouched for every registered process.
//  2. A process that is vouched for has all its events counted, or a worker of its block is listed, even if it has
//     never been heard. That holds until it has left the roster.
//  3. A worker is called `terminated` if, and only if, its process was stopped on purpose.
//  4. No generation begins while a process of the same launch goes on.
#pragma once

#include "sim/report.hpp"

namespace holdup::sim {

// The latest window up to that one which the process is known to have closed, or 0.
WindowId last_closed(const History::Process& process, const Reports& reports, WindowId through);
// Whether a coordinator's statement that was filed by that window tells of what it did at that time.
bool was_told(const History::Vouch& vouch, Nanos time, const Reports& reports, WindowId window);
// Whether its coordinators have broken their rule, and given some of its block to two processes.
bool is_reused(const History& history, const History::Vouch& vouch);
// Whether several processes have run workers of the block, and one has exited. A dismissal is then only about that one.
bool is_shared(const History& history, const History::Vouch& vouch, Nanos by);
// The processes of the coordinator's launch that have opened a worker of the block.
std::set<const History::Process*> tenants_of(const History& history, const History::Vouch& vouch);

// Of one report, whose launch may be unknown. `relaunched` gives the last window in which another launch had the job
// or may have begun. Throws Violation.
void check_vouches(const History& history, const Reports& reports, const Report& report, const wire::Launch* launch,
                   const std::function<WindowId(const wire::Launch&)>& relaunched);

}  // namespace holdup::sim
