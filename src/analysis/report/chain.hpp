// Who waits for whom: the critical path as its victims feel it.
#pragma once

#include <map>

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

using Blocked = decltype(PathFacts::blocked);

// The waits that the path came out of; and, if the finding is the root of overdue waits, those that have not ended.
Blocked find_blocked(const Case& now, const Finding* finding);

struct Hop {
  WorkerId worker = 0;
  OpId op = 0;
  Ratio share = 0;
};

// Each one's number and operator, by the number of the worker that it waited for.
using Victims = std::map<WorkerId, std::pair<WorkerId, std::string>>;

// From the furthest victim to the finding's worker, or, with no such worker, to the one with the largest share.
// Where many wait alike, it keeps the victims of the last report, so that a steady incident has a steady text.
std::vector<Hop> trace_chain(const Case& now, const Blocked& blocked, const Finding* finding, const Victims& before);

// The part of this window's path that is on the finding's culprit.
Ratio share_of(const Case& now, const Finding& finding);

}  // namespace holdup::analysis
