#include "assembler/latecomers.hpp"

#include <algorithm>

namespace holdup::assembler {
namespace {

bool lists(const cluster::Manifest& manifest, WorkerId worker) {
  return std::ranges::binary_search(manifest.spec.silent, worker) ||
         std::ranges::binary_search(manifest.spec.refused, worker);
}

bool has_key(const cluster::Manifest& manifest, const wire::Late& late) {
  return std::binary_search(manifest.keys.begin(), manifest.keys.end(), segment::Key{late.worker, late.incarnation},
                            std::less<segment::Key>());
}

// As a sealed window closed.
bool had_ended(const cluster::Job& job, WindowId window, WorkerId worker) {
  const cluster::Manifest& manifest = *job.manifests.at(window);
  const auto next = job.manifests.upper_bound(window);
  if (next != job.manifests.end() && next->second->stream == manifest.stream) {
    return std::ranges::binary_search(next->second->spec.ended, worker);
  }
  return job.record->left_in(manifest.stream).has(worker);
}

Incarnation runner_of(const cluster::JobRecord& job, WorkerId worker) {
  return worker < job.runners.size() ? job.runners[worker] : 0;
}

// Whether the life that last ran the worker had stopped before the segment's window.
bool succeeds_runner(const cluster::Job& job, const wire::Late& late) {
  const WindowId window = window_of(late.slice);
  const wire::Late runner{late.worker, runner_of(*job.record, late.worker)};
  return runner.incarnation != 0 && job.record->silent.has(late.worker) && window < job.record->next &&
         (job.manifests.contains(window) || window > job.record->turnover) &&
         std::none_of(job.manifests.lower_bound(window), job.manifests.end(),
                      [&](const auto& entry) { return has_key(*entry.second, runner); });
}

// If the ledger no longer has the segment's manifest, the oldest stands for it. Once lives have begun or ended since,
// it is only known that a worker that had ended in another life was not listed.
bool was_missed(const cluster::Job& job, const wire::Late& late) {
  const WindowId window = window_of(late.slice);
  const auto found = job.manifests.lower_bound(window);
  if (found == job.manifests.end()) return window < job.record->first;
  if (found->first != window && window < job.record->first) return found->second->previous < window;
  if (found->first != window && window <= job.record->turnover) {
    return job.record->left.has(late.worker) && runner_of(*job.record, late.worker) != late.incarnation;
  }
  return !has_key(*found->second, late) && !lists(*found->second, late.worker);
}

}  // namespace

cluster::BitSet missed_of(const wire::Join& request, const cluster::Job& job) {
  cluster::BitSet missed;
  const WindowId first = std::max(request.first_window, window_of(request.idle_before));
  const cluster::JobRecord& record = *job.record;
  const bool open = record.phase == cluster::Phase::open;
  const WindowId last = std::min(request.last_window, open ? record.next - 1 : record.sealed);
  if (first > last) return missed;
  const auto begin = job.manifests.lower_bound(first), end = job.manifests.upper_bound(last);
  // A source that was in the job is listed in the windows whose manifests have been trimmed.
  const WindowId oldest = job.manifests.empty() ? record.sealed + 1 : job.manifests.begin()->first;
  const bool unreported = std::distance(begin, end) <= last - (request.closed == 0 ? first : std::max(first, oldest));
  for (const WorkerId worker : request.hosted) {
    // What a source delivered to its own stream may be counted, though it was never acknowledged.
    const auto overlooks = [&](const auto& entry) {
      const auto& [window, manifest] = entry;
      return !lists(*manifest, worker) && (manifest->stream != request.closed || had_ended(job, window, worker));
    };
    if (worker < request.workers && (unreported || std::any_of(begin, end, overlooks))) missed.set(worker);
  }
  return missed;
}

bool is_stranger(const cluster::Job& job, const wire::Late& late) {
  const WindowId window = window_of(late.slice);
  const cluster::JobRecord& record = *job.record;
  if (late.final || window < record.first || window >= record.next || record.silent.has(late.worker)) return false;
  return std::none_of(job.manifests.lower_bound(window), job.manifests.end(),
                      [&](const auto& entry) { return has_key(*entry.second, late); });
}

Latecomers::Latecomers(const cluster::Job& job, const Fenced& fenced) {
  std::set<segment::Key> ended;
  for (const wire::Late& late : fenced.late) {
    if (late.final) ended.insert({late.worker, late.incarnation});
  }
  for (const wire::Late& late : fenced.late) {
    if (was_missed(job, late)) missed.set(late.worker);
    if (succeeds_runner(job, late)) successors[late.worker] = late.incarnation;
    const segment::Key key{late.worker, late.incarnation};
    if (window_of(late.slice) == job.record->next &&
        !fenced.slices[late.slice % kSlicesPerWindow].entries().contains(key)) {
      lacking.set(late.worker);
    }
    const auto has_it = [&](const Stock& stock) { return stock.entries().contains(key); };
    // The news may have been long on its way, and be of a life that has ended since.
    const bool current = window_of(late.slice) > job.record->turnover && !ended.contains(key);
    if (current && is_stranger(job, late) && std::ranges::none_of(fenced.slices, has_it)) absent.set(late.worker);
  }
}

}  // namespace holdup::assembler
