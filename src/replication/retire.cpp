#include "replication/retire.hpp"

#include "base/assert.hpp"

namespace holdup::replication {

store::Floors needed_windows(const cluster::LedgerState& ledger) {
  store::Floors needed;
  for (const auto& [name, job] : ledger.jobs) {
    const std::optional<WindowId> first = job.needed_from();
    if (!first) continue;
    needed[job.record->stream] = *first;
    for (auto each = job.manifests.upper_bound(job.head); each != job.manifests.end(); ++each)
      needed[each->second->stream] = *first;
  }
  return needed;
}

wire::Task<bool> change_retention(cluster::Context& context, std::function<void(cluster::Retention&)> change,
                                  bool always) {
  const cluster::LedgerState& ledger = context.ledger();
  const auto time = context.roll.time();
  if (!context.mirror.fresh() || !time) co_return false;
  const cluster::Retention& before = *ledger.retention;
  cluster::Retention after = before;
  change(after);

  std::set<wire::Address> staying;
  for (const auto& [peer, record] : ledger.peers) {
    if (record->duty == cluster::Duty::active) staying.insert(peer);
  }
  std::erase_if(after.shed, [&](const auto& each) { return !ledger.occupied({each.first, each.second.boot}); });
  const store::Floors needed = needed_windows(ledger);
  after.raise_to_shed(staying, cluster::Redundancy(ledger), needed);
  WindowId settled = ledger.spans.empty() ? 0 : ledger.spans.begin()->first - analysis::kHorizonWindows;
  for (const auto& [stream, first] : needed) settled = std::min(settled, first);
  after.trim(time->now, settled);
  if (after == before && !always) co_return true;

  HOLDUP_ASSERT(after.follows(before));
  for (const auto& [stream, first] : needed)
    HOLDUP_ASSERT(after.floor_of(stream) <= std::max(first, before.floor_of(stream)));
  ledger::Transaction transaction{{{cluster::keys::kRetention, ledger.retention->revision}},
                                  {{cluster::keys::kRetention, pack(after)}}};
  // Otherwise a stream that the mirror does not show yet would look like one that has ended.
  if (after.floors != before.floors || after.shed != before.shed)
    transaction.conditions.push_back({cluster::keys::kPlan, ledger.plan_revision});
  co_return co_await context.mirror.commit(std::move(transaction));
}

wire::Task<bool> retire_own(cluster::Context& context, std::string key, std::string value) {
  if (!context.mirror.fresh() || !context.ledger().occupied(context.self)) co_return false;
  ledger::Transaction transaction;
  transaction.conditions.push_back(
      {cluster::keys::peer(context.self.peer), context.ledger().peers.at(context.self.peer)->revision});
  transaction.writes.push_back({std::move(key), std::move(value)});
  co_return co_await context.mirror.commit(std::move(transaction));
}

}  // namespace holdup::replication
