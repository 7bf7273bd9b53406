#include "assembler/log_padder.hpp"

#include <algorithm>

namespace holdup::assembler {
namespace {

constexpr std::int64_t kKeptEntries = 5500;
// The rest of etcd's part is for its code, its database, and garbage that it has yet to collect.
constexpr std::int64_t kLogPart = 4;
// Or a small peer would pad a log of the smallest reports.
constexpr std::int64_t kLeastEntryBytes = 4 * kKiB;
constexpr std::int64_t kMostSpareEntries = kKeptEntries / 8;
constexpr std::int64_t kManifestKeyBytes = 11;
constexpr int kPaddersAtOnce = 8;  // a third of the calls that a peer makes to etcd at once
constexpr Nanos kPadEvery = 250 * kMillisecond;

}  // namespace

LogPadder::LogPadder(cluster::Context& context, ledger::Ledger& ledger)
    : context_(context),
      ledger_(ledger),
      entry_bytes_(
          std::max(kLeastEntryBytes, static_cast<std::int64_t>(context.memory.ledger) / kLogPart / kKeptEntries)) {
  context.mirror.on_change([this] { count_change(); });
  for (int i = 0; i < kPaddersAtOnce; ++i) scope_.spawn(pad());
}

void LogPadder::count_change() {
  const cluster::LedgerState& ledger = context_.ledger();
  const ledger::Revision before = std::exchange(counted_, ledger.revision);
  if (context_.mirror.last_change().snapshot) return;
  for (const std::string& name : context_.mirror.last_change().jobs) {
    const cluster::Job* job = ledger.job(name);
    if (job == nullptr) continue;
    for (auto each = job->reports.rbegin(); each != job->reports.rend() && each->second->revision > before; ++each) {
      excess_bytes_ += std::ssize(each->second->compressed_report) + std::ssize(each->second->manifest);
    }
    for (auto each = job->manifests.rbegin(); each != job->manifests.rend() && each->second->revision > before;
         ++each) {
      excess_bytes_ += kManifestKeyBytes * std::ssize(each->second->keys);
    }
  }
  excess_bytes_ = std::clamp(excess_bytes_ - (ledger.revision - before) * entry_bytes_,
                             -kMostSpareEntries * entry_bytes_, kKeptEntries * entry_bytes_);
}

wire::Task<> LogPadder::pad() {
  // Its condition never holds, so it goes through the log and no follower hears of it.
  const ledger::Transaction nothing{{{cluster::keys::kFormat, 0}}, {{"padding", std::nullopt}}};
  for (;;) {
    co_await wire::sleep(context_.loop, kPadEvery);
    while (excess_bytes_ >= entry_bytes_ && context_.mirror.fresh()) {
      excess_bytes_ -= entry_bytes_ * std::max<std::int64_t>(1, std::ssize(context_.roll.responsive_peers()));
      co_await ledger_.commit(nothing);
    }
  }
}

}  // namespace holdup::assembler
