#include "assembler/backlog.hpp"

#include <algorithm>

#include "wire/backlog.hpp"

namespace holdup::assembler {

bool has_backlog(const cluster::Job& job, WindowId open) {
  const auto sealed = job.manifests.upper_bound(job.head);
  return (sealed != job.manifests.end() ? sealed->first : job.record->next) < open - wire::kBacklogWindows;
}

bool is_just_back(const cluster::LedgerState& ledger, WindowId open) {
  constexpr WindowId kJustBackWindows = 2;  // past the end of the outage's span
  const cluster::Ref<wire::Span> span = ledger.span_of(open - kJustBackWindows);
  return span && span->last - span->first > wire::kBacklogWindows;
}

bool looks_harmed(const cluster::Context& context, StreamId stream) {
  return std::ranges::any_of(context.ledger().peers, [&](const auto& peer) {
    const std::optional<cluster::Health>& health = context.roll.health(peer.first);
    return health && health->harmed.contains(stream);
  });
}

Turnstile::Work work_of(const cluster::Context& context, const cluster::Job* job) {
  if (job == nullptr || !has_backlog(*job, context.open_window())) return Turnstile::Work::prompt;
  return looks_harmed(context, job->record->stream) ? Turnstile::Work::harmed_backlog : Turnstile::Work::backlog;
}

}  // namespace holdup::assembler
