// Finds messages that were sent and never received. Matching goes from receives to sends, so it cannot see them. This
// takes a second pass over a few receivers' events, and is done only for those that look starved.
#pragma once

#include "analysis/window/undelivered.hpp"

namespace holdup::analysis {

// No questions, in most windows.
std::vector<Question> plan_audit(const Observation& seen);

// A job takes a while to run down after a link dies, and the first worker to stop need not be at either end of it. So
// if `seen.arrears` show that a stall has just begun, these ask about more workers and an earlier time.
std::vector<Question> widen_audit(const Observation& seen);

}  // namespace holdup::analysis
