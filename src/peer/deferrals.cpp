#include "peer/deferrals.hpp"

#include <spdlog/spdlog.h>

#include "peer/lineage.hpp"

namespace holdup::peer {
namespace {

// Deferred reports wait the longer, the more jobs have some. They are then synced a few jobs at a time, and all by the
// last of these.
constexpr Nanos kDeferPerJob = 20 * kMillisecond, kLongestDeferral = 8 * kSecond, kFlushBy = 12 * kSecond;
constexpr std::size_t kFlushesInARound = 16;

}  // namespace

bool Deferrals::defer(store::Published& report, ledger::Revision after) {
  const std::string job = report.job;
  const std::size_t bytes = report.compressed_report.size() + report.manifest.size();
  if (deferred_bytes_ > context_.memory.copies || !store_.defer(report)) return false;
  deferrals_.try_emplace(job, Deferral{context_.loop.now(), after}).first->second.bytes += bytes;
  deferred_bytes_ += bytes;
  return true;
}

wire::Task<bool> Deferrals::flush() try {
  std::vector<std::string> due;
  const bool is_tight = deferred_bytes_ > context_.memory.copies / 2;
  const Nanos now = context_.loop.now();
  const Nanos deferral_time = std::min(kDeferPerJob * std::ssize(deferrals_), kLongestDeferral);
  for (const auto& [job, deferral] : deferrals_) {
    const bool is_large = is_tight && deferral.bytes * deferrals_.size() >= deferred_bytes_;
    const Nanos waited = now - deferral.since;
    if (waited >= kFlushBy || ((waited >= deferral_time || is_large) && due.size() < kFlushesInARound))
      due.push_back(job);
  }
  if (due.empty()) co_return true;
  const auto sync = [&store = store_, due] { store.flush(due); };
  co_await wire::offload(context_.loop, wire::Lane::disk, sync);
  for (const std::string& job : due) deferred_bytes_ -= deferrals_.extract(job).mapped().bytes;
  co_return true;
} catch (const Error& error) {
  if (context_.roll.own_health().current) spdlog::error("cannot save reports: {}", error.what());
  co_return false;
}

ledger::Revision Deferrals::archived(ledger::Revision held) const {
  for (const auto& [job, deferral] : deferrals_) held = std::min(held, deferral.after);
  return held;
}

void file_deferred(store::ReportStore& store, const cluster::Proposals& proposals) try {
  std::vector<store::Published> deferred;
  for (const store::ReportStore::Range& held : store.jobs()) {
    std::vector<store::Proposal> later = proposals.of(held.job);
    std::erase_if(later, [&](const store::Proposal& each) { return each.window <= held.last; });
    WindowId last = held.last;
    for (store::Published& report : committed_among(later, nullptr)) {
      if (report.previous != std::exchange(last, report.window)) break;
      deferred.push_back(std::move(report));
    }
  }
  store.append(deferred);
} catch (const Error& error) {
  spdlog::warn("cannot file the reports that it had deferred: {}", error.what());
}

}  // namespace holdup::peer
