#include "peer/fork.hpp"

#include <numeric>

#include "cluster/keepers.hpp"

namespace holdup::peer {
namespace {

// Whether the report is of the ledger's history. Nothing if the ledger's receipts do not reach back so far.
std::optional<bool> by_receipts(const cluster::LedgerState& ledger, const store::Published& report) {
  const cluster::Job* job = ledger.job(report.job);
  if (job == nullptr || job->reports.empty()) return report.window <= ledger.expired;
  const auto next = job->reports.lower_bound(report.window);
  if (next == job->reports.end()) return false;
  const cluster::Receipt& receipt = *next->second;
  if (receipt.previous >= report.window) return std::nullopt;
  return is_receipt_of(receipt, report);
}

// The same, by the job's keepers that are current, as those have checked their own against the ledger's. A report that
// they have all let go is contradicted by nothing.
wire::Task<std::optional<bool>> by_keepers(cluster::Context& context, store::Published report) {
  std::set<wire::Address> peers = cluster::keepers(context);
  std::erase_if(peers, [&](const wire::Address& peer) {
    return !context.roll.health(peer) || !context.ledger().keeping->serves(peer, report.job);
  });
  const cluster::Recall request{{}, report.job, report.window - 1, 1};
  const auto never = [](const cluster::Replies<cluster::Recall>&) { return false; };
  const auto replies = co_await cluster::recall(context, peers, request, cluster::kRecallTimeout, never);
  std::optional<bool> counts;
  for (const auto& [peer, reply] : replies) {
    if (reply.archived == 0) continue;
    if (!reply.reports.empty() && reply.reports.front().previous < report.window)
      co_return reply.reports.front().report() == report.report();
    counts = true;
  }
  co_return counts;
}

}  // namespace

wire::Task<store::Published> held_from(wire::Loop& loop, store::ReportStore& store, std::string job, WindowId window) {
  const auto read = [&store, job, window] { return store.read(job, window, 1); };
  std::vector<store::Published> found = co_await wire::offload(loop, wire::Lane::disk, read);
  if (found.empty()) throw Error("a job's last report has gone");
  co_return std::move(found.front());
}

bool is_receipt_of(const cluster::Receipt& receipt, const store::Published& report) {
  return receipt.has_body() ? receipt.report() == report.report() : receipt.digest == hash(pack(report));
}

bool is_loss_accepted(const cluster::LedgerState& ledger, WindowId window) {
  return std::ranges::any_of(ledger.peers, [&](const auto& peer) { return ledger.gave_up(peer.first, window); });
}

wire::Task<std::optional<WindowId>> find_fork(cluster::Context& context, store::ReportStore& store, std::string job,
                                              WindowId disputed) {
  const cluster::Job* known = context.ledger().job(job);
  WindowId shared = store.range(job).value_or(store::ReportStore::Range{.first = disputed}).first - 1;
  // Until some keepers are current, the ledger still has the last receipt before the fork. So that is tried first.
  WindowId probe = known == nullptr || known->reports.empty() ? 0 : known->reports.begin()->first;
  while (disputed - shared > 1) {
    if (probe <= shared || probe >= disputed) probe = std::midpoint(shared, disputed);
    const store::Published report = co_await held_from(context.loop, store, job, probe);
    std::optional<bool> counts = report.window < disputed ? by_receipts(context.ledger(), report) : false;
    if (!counts) counts = co_await by_keepers(context, report);
    if (!counts) co_return std::nullopt;
    (*counts ? shared : disputed) = probe;
  }
  co_return shared;
}

}  // namespace holdup::peer
