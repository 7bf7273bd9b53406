// Which boot of a peer holds a seat. tests/model/seats.pml checks these rules.
//
// A span names the boots that its planner knew of. A later boot *inherits* the seat, so that a restart costs no events.
// It has forgotten its fences, and its disk may be old, so:
//  - It takes segments only once it has read its own enrolment, and with that every seal before it.
//  - A seal counts only the answers of each peer's latest boot, and fails if any peer has enrolled since. So no seal
//    rests on a fence that has been forgotten.
//  - Only a seat's first boot votes in a fence, as only that one knows all that was acknowledged there.
#pragma once

#include "cluster/mirror.hpp"

namespace holdup::cluster {

// The boot that takes the job's segments of that window in the seat, or 0 if none does.
std::uint64_t occupant(const LedgerState& ledger, const JobRecord& job, const wire::Seat& seat, WindowId window);

// Whether the span's windows may have seals that know nothing of those rules, so that its seats cannot be inherited
// yet: in a peer's backup, or on their way from a peer of a format before 6.
bool may_have_unseen_seals(const LedgerState& ledger, const Stored<wire::Span>& span);

}  // namespace holdup::cluster
