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

bool is_in(const Fenced& fenced, segment::Key life) {
  return std::ranges::any_of(fenced.slices, [&](const Stock& stock) { return stock.entries().contains(life); });
}

// Whether it has all of the segments that are in its window.
bool counts(const cluster::Manifest& manifest, const wire::Late& late) {
  const auto key = std::lower_bound(manifest.keys.begin(), manifest.keys.end(),
                                    segment::Key{late.worker, late.incarnation}, std::less<segment::Key>());
  for (int i = 0; i < kSlicesPerWindow; ++i) {
    const SliceId slice = first_slice(manifest.spec.window) + i;
    if (slice >= late.slice - late.earlier && slice <= late.slice &&
        !manifest.members[i].has(key - manifest.keys.begin()))
      return false;
  }
  return has_key(manifest, late);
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
bool succeeds_runner(const cluster::Job& job, const Fenced& fenced, const wire::Late& late) {
  const WindowId window = window_of(late.slice);
  const wire::Late runner{late.worker, runner_of(*job.record, late.worker)};
  return runner.incarnation != 0 && window <= job.record->next && !is_in(fenced, {runner.worker, runner.incarnation}) &&
         (job.manifests.contains(window) || window > job.record->turnover) &&
         std::none_of(job.manifests.lower_bound(window), job.manifests.end(),
                      [&](const auto& entry) { return has_key(*entry.second, runner); });
}

// If the ledger no longer has the window's manifest, the oldest stands for it. Once lives have begun or ended since,
// it is only known that the worker's last life was listed.
bool was_missed_in(const cluster::Job& job, const wire::Late& late, WindowId window) {
  const cluster::JobRecord& record = *job.record;
  const auto found = job.manifests.lower_bound(window);
  const bool kept = found != job.manifests.end() && found->first == window;
  if (!kept && window < record.first) return true;
  if (found == job.manifests.end()) return window > record.sealed && window < record.next;
  if (!kept && found->second->previous < window) return true;  // it is in a hole
  if (!kept && window <= record.turnover) return runner_of(record, late.worker) != late.incarnation;
  return !counts(*found->second, late) && !lists(*found->second, late.worker);
}

bool was_missed(const cluster::Job& job, const wire::Late& late) {
  const WindowId first = window_of(late.slice - late.earlier);
  const WindowId oldest = job.manifests.empty() ? job.record->next : job.manifests.begin()->first;
  for (WindowId window = first; window <= window_of(late.slice); window = std::max(window + 1, oldest - 1)) {
    if (was_missed_in(job, late, window)) return true;
  }
  return false;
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
  // A source is listed in those windows of its own stream whose manifests have been trimmed.
  const WindowId oldest = job.manifests.empty() ? record.sealed + 1 : job.manifests.begin()->first;
  const WindowId doubtful = std::max(first, std::min(oldest, record.end_of(request.closed).sealed + 1));
  const bool unreported = std::distance(begin, end) <= last - doubtful;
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
    if (succeeds_runner(job, fenced, late)) successors.push_back(late);
    const segment::Key key{late.worker, late.incarnation};
    const SliceId last = std::min(late.slice, first_slice(job.record->next + 1) - 1);
    for (SliceId slice = std::max(late.slice - late.earlier, first_slice(job.record->next)); slice <= last; ++slice) {
      if (fenced.slices[slice % kSlicesPerWindow].entries().contains(key)) continue;
      job.record->shuts_out(late.worker, late.incarnation) ? shut_out.set(late.worker) : lacking.set(late.worker);
    }
    // The news may have been long on its way, and be of a life that has ended since.
    const bool current = window_of(late.slice) > job.record->turnover && !ended.contains(key);
    if (current && is_stranger(job, late) && !is_in(fenced, key)) absent.set(late.worker);
  }
}

}  // namespace holdup::assembler
