// Harm that no path shows: input that piles up unread, requests that are answered late, and a checkpoint that is not
// stored.
#pragma once

#include "analysis/judge/verdict.hpp"

namespace holdup::analysis {

// Gives the verdict a finding for any of them, unless it already has one that accounts for it.
void take_lags(const Case& now, Verdict& verdict);

// A source that tells no backlog looks the same whether it has little to read or is slow to fetch it.
std::vector<WorkerId> sources_without_backlog(const Case& now);

}  // namespace holdup::analysis
