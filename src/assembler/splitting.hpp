// Which jobs a new span splits into ranges of workers (wire/placement.hpp). No report depends on the choice.
//
// A rotating job sends a whole slice to one peer at once, however many peers there are. So a job is split once its
// slices are too large for that, and stays split until they are half that size.
#pragma once

#include "assembler/seating.hpp"
#include "assembler/split_rule.hpp"

namespace holdup::assembler {

std::map<StreamId, wire::Split> plan_splits(const cluster::LedgerState& ledger, const Seating& seating,
                                            const SplitRule& rule);

}  // namespace holdup::assembler
