// The invariants of membership, judged from a job's history and its reports alone.
//
//  1. Every acknowledged event is counted in its window's report.
//  2. From its acknowledged hello until it leaves the roster, a source's events are all counted, or it is listed.
//     It leaves only if it has said goodbye, is dead, is dismissed, or its job or all its workers were launched anew.
//  3. The report that admits a source names, under `missed`, the earlier windows that may lack its events.
//  4. A source that delivered everything is not listed.
//
// In a complete report every declared worker has started, and none has failed or expired. Where a worker could still
// join, the report waits for the grace. One launch is analysed at a time, and one source of each worker.
//
// A statement that was sent and never acknowledged may or may not have been counted. So what must be listed follows
// from the acknowledged ones, and what may be listed from all that were sent. The one excuse is an operator's: whatever
// was acknowledged in a window that was given up counts as only sent.
#pragma once

#include "sim/report.hpp"

namespace holdup::sim {

// This is the manual's figure, and not the product's constant.
inline constexpr Nanos kPromisedGrace = 6 * kSecond;
// How far a source's or a peer's idea of cluster time may be from the world's.
inline constexpr Nanos kClockSlack = kSliceLength;

// The limits that the manual states.
struct Limits {
  WindowId lease = 0;  // a silent source whose workers have not moved is waited for through so many windows
  std::function<bool(WindowId)> is_hole;  // a long outage left the window with no holders, and so with no report
};

// Throws Violation. Every acknowledged segment's window must have been published by now.
void check_invariants(const std::string& job, const History& history, const Reports& reports, const Limits& limits);

}  // namespace holdup::sim
