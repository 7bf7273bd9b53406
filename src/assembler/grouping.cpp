#include "assembler/grouping.hpp"

#include <algorithm>

namespace holdup::assembler {

bool is_small(const cluster::Manifest& manifest) {
  return manifest.events <= kSmallJobEvents && manifest.spec.workers <= kSmallJobWorkers &&
         manifest.keys.size() <= std::size_t{2} * kSmallJobWorkers;
}

void plan_groups(const cluster::LedgerState& ledger, wire::Span& span) {
  span.grouped = ledger.keeping->is_fleet();
  if (!span.grouped) return;
  for (const auto& [name, job] : ledger.jobs) {
    // The ledger has the last ten manifests, so a job near the bound does not move at every span.
    const auto was_small = [](const auto& each) { return is_small(*each.second); };
    const bool small =
        job.table->current().workers() <= kSmallJobWorkers && std::ranges::all_of(job.manifests, was_small);
    if (!small && !job.record->is_closed()) span.rotating.insert(job.record->stream);
  }
}

StreamId stream_for(const std::string& job, WindowId now, std::uint64_t random) {
  const StreamId any = std::clamp(cluster::make_stream(now, random), cluster::make_stream(now, 0) + wire::kGroups,
                                  cluster::make_stream(now + 1, 0) - wire::kGroups);
  return any - any % wire::kGroups + cluster::group_of_job(job, wire::kGroups);
}

}  // namespace holdup::assembler
