// A slow network, in a job whose messages are inside collectives.
//
// No event shows those messages. But once the last member has entered, a collective waits only for the network, or for
// a member that lacks CPU. So that part of the path is set beside its own past. Where TCP's figures do not bear that
// out, as over RDMA, nothing tells which link is slow or whether the members only send more, so it is a lead.
#pragma once

#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {

// `suspects` have first claim to the job's harm.
std::optional<Finding> find_slow_collectives(const Case& now, const Symptom& symptom,
                                             const std::vector<Finding>& suspects, Past& next);

// For a window in which the job is well.
void learn_collectives(const Case& now, Past& next);

}  // namespace holdup::analysis
