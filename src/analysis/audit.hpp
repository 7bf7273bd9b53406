// Finds messages that were sent and never received. Matching goes from receives to sends, so it cannot see them. This
// takes a second pass over a few receivers' events, and is done only for those that look starved.
#pragma once

#include <span>

#include "analysis/observation.hpp"
#include "analysis/timeline.hpp"

namespace holdup::analysis {

// No questions, in most windows.
std::vector<Question> plan_audit(const Observation& seen);

// A slice's answer. `segments` are by worker, and `senders` has every worker's timeline.
Balances audit(const Audit& question, std::span<const std::vector<Blob>> segments, std::span<const Timeline> senders);

// The oldest undelivered message of each link, oldest first, and a bounded number.
std::vector<Undelivered> close_audit(const Observation& seen, const std::vector<Question>& questions,
                                     const std::vector<std::string>& answers);

}  // namespace holdup::analysis
