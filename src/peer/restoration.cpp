#include "peer/restoration.hpp"

#include "cluster/keepers.hpp"

namespace holdup::peer {
namespace {

constexpr Nanos kLookForBackupsEvery = 250 * kMillisecond;

}  // namespace

std::vector<wire::Address> awaited_backups(const cluster::Context& context) {
  std::vector<wire::Address> awaited;
  if (context.ledger().restored_revision == 0) return awaited;
  std::ranges::copy_if(cluster::keepers(context), std::back_inserter(awaited), [&](const wire::Address& peer) {
    return !context.roll.health(peer) || !context.roll.health(peer)->reconciled;
  });
  return awaited;
}

wire::Task<> end_restorations(cluster::Context& context) {
  for (;;) {
    co_await wire::sleep(context.loop, kLookForBackupsEvery);
    const ledger::Revision revision = context.ledger().restored_revision;
    if (revision == 0 || !context.mirror.fresh() || !awaited_backups(context).empty()) continue;
    const WindowId through = std::max(context.ledger().spans_end(), context.open_window());
    ledger::Transaction end{{{ledger::kRestoredKey, revision}},
                            {{ledger::kRestoredKey, std::nullopt}, {cluster::keys::kRestoredThrough, pack(through)}}};
    co_await context.mirror.commit(std::move(end));
  }
}

}  // namespace holdup::peer
