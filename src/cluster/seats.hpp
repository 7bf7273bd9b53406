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

// Whether a seal may be on its way from a peer of a format before 6, which knows nothing of those rules. Such a peer
// reads nothing that was written since the format rose, so any write of the job's record fails its seal.
bool may_be_sealed_by_old_peer(const LedgerState& ledger, const Stored<JobRecord>& job, const Stored<wire::Span>& span);

// Whether the span's seats cannot be inherited yet: for that reason, or as a peer's backup may have seals of its
// windows.
bool may_have_unseen_seals(const LedgerState& ledger, const Stored<JobRecord>& job, const Stored<wire::Span>& span);

}  // namespace holdup::cluster
