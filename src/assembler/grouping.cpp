#include "assembler/grouping.hpp"

#include <algorithm>
#include <numeric>

#include "assembler/capacity.hpp"

namespace holdup::assembler {
namespace {

// A swap must gain this part of a peer's usual load, or each job that comes or goes could swap a group back.
constexpr double kLeastGain = 0.02;

std::vector<double> units_by_group(const cluster::LedgerState& ledger, const wire::Span& span) {
  std::vector<double> units(span.groups.size());
  for (const auto& [name, job] : ledger.jobs) {
    const auto group = span.group_of(job.record->stream);
    if (group && job.record->last == cluster::JobRecord::kOpen)
      units[*group] += units_of(job.table->current().workers());
  }
  return units;
}

void keep_swaps(const wire::Span& latest, wire::Span& span) {
  for (std::size_t group = 0; group < std::min(span.groups.size(), latest.groups.size()); ++group) {
    wire::HolderSet& set = span.groups[group];
    const auto had = [&](int place) { return latest.seats[latest.groups[group][place]].peer; };
    if (had(0) == span.seats[set[1]].peer && had(1) == span.seats[set[0]].peer) std::swap(set[0], set[1]);
  }
}

}  // namespace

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

void level_groups(const cluster::LedgerState& ledger, wire::Span& span) {
  if (!ledger.spans.empty()) keep_swaps(*ledger.spans.rbegin()->second, span);
  const std::vector<double> units = units_by_group(ledger, span);
  std::vector<double> loads(span.seats.size());
  for (std::size_t group = 0; group < units.size(); ++group) loads[span.groups[group][0]] += units[group];
  const double least = kLeastGain * std::reduce(units.begin(), units.end()) / static_cast<double>(loads.size());
  for (;;) {
    std::optional<std::size_t> best;
    double most = least;
    for (std::size_t group = 0; group < units.size(); ++group) {
      const double gain = loads[span.groups[group][0]] - loads[span.groups[group][1]] - units[group];
      if (units[group] == 0 || gain <= most) continue;
      best = group;
      most = gain;
    }
    if (!best) return;
    wire::HolderSet& set = span.groups[*best];
    std::swap(set[0], set[1]);
    loads[set[0]] += units[*best];
    loads[set[1]] -= units[*best];
  }
}

StreamId stream_for(const std::string& job, WindowId now, std::uint64_t random) {
  const StreamId any = std::clamp(cluster::make_stream(now, random), cluster::make_stream(now, 0) + wire::kGroups,
                                  cluster::make_stream(now + 1, 0) - wire::kGroups);
  return any - any % wire::kGroups + cluster::group_of_job(job, wire::kGroups);
}

}  // namespace holdup::assembler
