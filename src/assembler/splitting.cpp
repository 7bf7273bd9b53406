#include "assembler/splitting.hpp"

#include <algorithm>
#include <bit>

namespace holdup::assembler {
namespace {

constexpr std::uint64_t kRequestAsBytes = 16 * kKiB;    // a source's Put costs its holder about as much
constexpr std::uint64_t kGuessedWorkerEvents = 20'000;  // in a window, until the job has a manifest
constexpr std::uint32_t kWidestRange = 256;
constexpr std::uint32_t kRangesPerPeer = 2;  // at least, so that no peer has much more than its share

std::uint64_t slice_cost(const cluster::Job& job) {
  const cluster::Run& run = job.table->current();
  std::uint64_t events = job.manifests.empty() ? run.workers() * kGuessedWorkerEvents : 0;
  for (const auto& [window, manifest] : job.manifests) events = std::max(events, manifest->events);
  return events * cluster::kUsualEventBytes / kSlicesPerWindow + run.sources.size() * kRequestAsBytes;
}

wire::Split split_job(const cluster::LedgerState& ledger, const cluster::Job& job, const Seating& seating,
                      const SplitRule& rule) {
  const cluster::Run& run = job.table->current();
  // Peers that are down count, so that a failure moves only their own ranges.
  const std::uint32_t peers =
      std::ranges::count_if(ledger.peers, [](const auto& peer) { return peer.second->is_to_stay(); });
  const std::uint32_t workers = std::max(run.workers(), 1U);
  const std::uint32_t suited =
      std::bit_floor(std::clamp(workers / std::max(kRangesPerPeer * peers, 1U), 1U, kWidestRange));
  const std::uint32_t range = rule.range_workers != 0 ? rule.range_workers : suited;
  // An elastic job's numbers often come in blocks of a power of two, which an even count would deal to few shards.
  const std::uint32_t shards = (workers + range - 1) / range | (run.launch.is_elastic() ? 1U : 0U);
  return {range, seating.groups(shards, job.record->stream)};
}

}  // namespace

std::map<StreamId, wire::Split> plan_splits(const cluster::LedgerState& ledger, const Seating& seating,
                                            const SplitRule& rule) {
  const cluster::Ref<wire::Span> last = ledger.span_of(ledger.spans_end());
  std::map<StreamId, wire::Split> splits;
  for (const auto& [name, job] : ledger.jobs) {
    const StreamId stream = job.record->stream;
    if (job.record->last != cluster::JobRecord::kOpen) continue;
    // The manifests of a job that sheds do not show its size.
    const bool stays = last && last->splits.contains(stream) &&
                       std::ssize(seating.seats()) > seating.redundancy().holders() &&
                       (slice_cost(job) >= rule.slice_bytes / 2 || last->shed.contains(stream));
    if (stays || (seating.seats().size() >= rule.least_seats && slice_cost(job) >= rule.slice_bytes))
      splits.emplace(stream, split_job(ledger, job, seating, rule));
  }
  return splits;
}

}  // namespace holdup::assembler
