// An exit may revise the lives of a job that was just closed (closed_jobs.hpp), and has to open it again for that. The
// exiting thread must not allocate, so another thread stands by to do it for as long as the doubts last.
#pragma once

#include <chrono>

#include "client/process/process_hooks.hpp"

namespace holdup::client {

// Inside the fork gate, when a job is closed with lives in doubt.
void stand_by();
// Once, for an exit that is no success. It waits until the deadline at most, with no lock or allocation.
void revise_closed_jobs(Exit exit, std::chrono::steady_clock::time_point deadline);

}  // namespace holdup::client
