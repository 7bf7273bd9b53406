// The steps of attendance.hpp that only an elastic run has. Its workers are not declared, so it is their lives and the
// coordinator's vouches that say who is owed, and both must be forgotten in time for the table to stay small.
//
// Invariants:
//  - A life that was cut short, or a vouch that is not answered, is listed until a report announces its write-off.
//  - A life is kept while a source still states it, so that an old life cannot pass for its worker's latest.
//  - A run with no sources owes only processes that were never heard. A job with no sources has no vouches.
#pragma once

#include "assembler/vouching.hpp"

namespace holdup::assembler {

struct Owed {
  std::map<WorkerId, bool> unanswered;  // the first workers of vouches, and whether those were all stopped on purpose
  std::set<WorkerId> unheard;           // those of them whose processes no other rule lists
  std::set<WorkerId> in_doubt;          // the first workers of vouches that may not be meant for those who answer them
  std::set<WorkerId> lost;              // whose latest lives were cut short
  std::set<WorkerId> written_off;       // those of all these that later reports will not list
};

// Once the run has the window's statements, and before any of its sources has left. If `deserted`, all the job's will.
Owed settle_accounts(cluster::Run& run, const Vouching& vouching, WindowId window, bool deserted);

// Once the sources that were leaving have left.
void close_accounts(cluster::Run& run, const cluster::Turnout& turnout, bool deserted);

}  // namespace holdup::assembler
