#include "cluster/seats.hpp"

#include <algorithm>

namespace holdup::cluster {

// A seal does not wait for a peer that was given up, even once that is back.
std::uint64_t occupant(const LedgerState& ledger, const JobRecord& job, const wire::Seat& seat, WindowId window) {
  const auto found = ledger.peers.find(seat.peer);
  if (found == ledger.peers.end() || found->second->duty == Duty::removed || job.is_vacant(seat)) return 0;
  const std::uint64_t latest = found->second->boot;
  return latest == seat.boot || !ledger.gave_up(seat.peer, window) ? latest : 0;
}

bool may_be_sealed_by_old_peer(const LedgerState& ledger, const Stored<JobRecord>& job,
                               const Stored<wire::Span>& span) {
  constexpr int kFirstFormatWithBoots = 6;
  const auto may_run_earlier_format = [](const auto& peer) {
    return peer.second->format < kFirstFormatWithBoots && peer.second->duty != Duty::removed &&
           !peer.second->is_given_up();
  };
  return std::max(job.revision, span.revision) < ledger.format_revision &&
         std::ranges::any_of(ledger.peers, may_run_earlier_format);
}

bool may_have_unseen_seals(const LedgerState& ledger, const Stored<JobRecord>& job, const Stored<wire::Span>& span) {
  return ledger.restored_revision != 0 || may_be_sealed_by_old_peer(ledger, job, span);
}

}  // namespace holdup::cluster
