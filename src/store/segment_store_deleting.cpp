// How a SegmentStore turns retired events into room.
#include <algorithm>

#include "base/assert.hpp"
#include "store/segment_store_impl.hpp"

namespace holdup::store {
namespace {

// Sources' batches wait while one part of a log is being moved.
constexpr std::uint64_t kMovedAtOnceBytes = 4 * kMiB;

}  // namespace

bool SegmentStore::Impl::is_retired(const Held& held) const {
  return held.known && held.log->number() != fresh_number &&
         std::ranges::all_of(held.parts,
                             [&](const auto& each) {
                               const WindowId last = window_of(each.second.newest);
                               // Shedding has copied only what could be read.
                               return retired.covers(each.first, window_of(each.second.oldest), last) &&
                                      (held.suspects == 0 || last < retired.floor_of(each.first));
                             }) &&
         shares.needless(held);
}

bool SegmentStore::Impl::sheds(StreamId stream, SliceId slice) const {
  return window_of(slice) < std::max(floor_in(shedding, stream), floor_in(retired.shed, stream));
}

void SegmentStore::Impl::count_live() {
  usage.live_bytes = 0;
  for (const auto& [number, held] : logs) usage.live_bytes += is_retired(held) ? 0 : held.budget_bytes();
  counted_fresh_bytes = fresh_number == 0 ? std::nullopt : std::optional(logs.at(fresh_number).budget_bytes());
}

std::vector<Fetch> SegmentStore::Impl::survivors(std::uint64_t number) const {
  std::vector<Fetch> found;
  const Held& held = logs.at(number);
  for (const SliceKey& key : held.slices) {
    if (retired.covers(key.second, window_of(key.first)) && !shares.is_needed(key.second, key.first)) continue;
    for (const Indexed& each : index_of(key.second, key.first).segments) {
      if (each.log == number) found.push_back({each.in(key), held.log});
    }
  }
  return found;
}

std::shared_ptr<SegmentLog> SegmentStore::Impl::forget(Logs::iterator log) {
  const auto& [number, held] = *log;
  HOLDUP_ASSERT(held.known && number != fresh_number && survivors(number).empty());
  for (const SliceKey& key : held.slices) {
    const auto slice = slices.find(key);
    if (slice == slices.end()) continue;
    segments -= std::erase_if(slice->second.segments, [&](const Indexed& each) { return each.log == log->first; });
    if (!slice->second.segments.empty()) continue;
    slices.erase(slice);
    damage.erase(key);
  }
  usage.bytes -= held.disk_bytes;
  for (Writer& writer : old) {
    if (writer.log == held.log) writer.log = nullptr;
  }
  return logs.extract(log).mapped().log;
}

std::shared_ptr<SegmentLog> SegmentStore::Impl::forget_oldest_retired() {
  const std::scoped_lock lock(mutex);
  auto oldest = logs.end();
  for (auto each = logs.begin(); each != logs.end(); ++each) {
    if ((oldest == logs.end() || each->second.newest() < oldest->second.newest()) && is_retired(each->second))
      oldest = each;
  }
  return oldest == logs.end() ? nullptr : forget(oldest);
}

bool SegmentStore::Impl::within_budget(const Need& need, const Overdraft& overdraft) {
  const double fraction = static_cast<double>(overdraft.bytes) / static_cast<double>(budget_bytes);
  const auto more_segments = static_cast<std::size_t>(fraction * static_cast<double>(max_segments));
  const std::scoped_lock lock(mutex);
  return usage.bytes + need.bytes <= budget_bytes + overdraft.bytes &&
         segments + need.segments <= max_segments + more_segments;
}

bool SegmentStore::Impl::within_disk(const Need& need, std::uint64_t freed_bytes, const Overdraft& overdraft) {
  return disk.free_bytes() + freed_bytes >= need.bytes + reserve_bytes - overdraft.reserve_bytes;
}

bool SegmentStore::Impl::make_room(const Need& need, std::shared_ptr<SegmentLog>& spare) {
  while (!within_budget(need, {}) || !within_disk(need, spare ? spare->disk_bytes() : 0, {})) {
    if (spare) std::exchange(spare, nullptr)->remove();
    spare = forget_oldest_retired();
    if (!spare) return false;
  }
  return true;
}

bool SegmentStore::Impl::move(std::span<const Fetch> part) {
  std::vector<Fetch> fetches(part.begin(), part.end());
  read_all(fetches);
  std::vector<LogBatch::Segment> sound;
  for (const Fetch& fetch : fetches) {
    if (!fetch.bytes) {
      forget_damaged(fetch.located, fetch.unreadable);
      return false;
    }
    sound.push_back({fetch.located.entry, fetch.bytes->view()});
  }
  LogBatch batch(std::move(sound), false);  // padding would take some of the room that this is to free
  const std::vector<LogEntry>& entries = batch.entries;
  const std::scoped_lock lock(writing);
  for (Writer& writer : old) {
    if (writer.log == part.front().log) finish_log(writer);
  }
  Writer& writer = writer_for(entries, Origin::copy);
  if (!write(writer, batch, overdraft_for(entries, Origin::copy))) return false;
  {
    const std::scoped_lock listing(mutex);
    index(writer.log->number(), entries, Origin::source);
    usage.moved_bytes += batch.bytes;
  }
  recount();
  return true;
}

bool SegmentStore::Impl::compact(std::uint64_t number) {
  std::unique_lock lock(mutex);
  if (!logs.contains(number) || usage.failed) return false;
  const std::vector<Fetch> all = survivors(number);
  lock.unlock();
  for (auto begin = all.begin(), end = begin; begin != all.end(); begin = end) {
    for (std::uint64_t bytes = 0; end != all.end() && bytes < kMovedAtOnceBytes; ++end)
      bytes += end->located.entry.size;
    if (!move({begin, end})) return false;
  }
  const std::scoped_lock deleting(writing);
  lock.lock();
  const auto log = logs.find(number);
  if (log == logs.end()) return true;
  // A segment that was found damaged is not listed, and so has not been moved.
  if (!log->second.known || log->second.suspects > 0 || number == fresh_number) return false;
  if (!survivors(number).empty()) return true;  // it has been written to meanwhile
  const std::shared_ptr<SegmentLog> emptied = forget(log);
  shares.count(logs, retired);
  lock.unlock();
  emptied->remove();
  recount();
  return true;
}

void SegmentStore::compact(std::uint64_t log) try {
  if (impl_->compact(log)) return;
  const std::scoped_lock lock(impl_->mutex);
  if (impl_->logs.contains(log) && impl_->logs.at(log).suspects == 0) impl_->logs.at(log).movable = false;
} catch (const Error& error) {
  impl_->fail(error);
}

void SegmentStore::retire(Retired retired) {
  const std::scoped_lock lock(impl_->mutex);
  impl_->retired = std::move(retired);
  impl_->count_live();
}

void SegmentStore::begin_shedding(Floors floors) {
  const std::scoped_lock lock(impl_->mutex);
  impl_->shedding = std::move(floors);
}

bool SegmentStore::sheds(StreamId stream, SliceId slice) const {
  const std::scoped_lock lock(impl_->mutex);
  return impl_->sheds(stream, slice);
}

SliceId SegmentStore::oldest() const {
  const std::scoped_lock lock(impl_->mutex);
  const auto is_kept = [&](const SliceKey& key) { return !impl_->retired.covers(key.second, window_of(key.first)); };
  SliceId oldest = 0;
  for (const auto& [number, held] : impl_->logs) {
    if (held.slices.empty() || (oldest != 0 && held.slices.front().first >= oldest) || impl_->is_retired(held))
      continue;
    const auto kept = std::ranges::find_if(held.slices, is_kept);
    if (kept != held.slices.end() && (oldest == 0 || kept->first < oldest)) oldest = kept->first;
  }
  return oldest;
}

std::vector<SegmentStore::LogSummary> SegmentStore::logs() const {
  std::vector<LogSummary> summaries;
  const std::scoped_lock lock(impl_->mutex);
  for (const auto& [number, held] : impl_->logs) {
    LogSummary& summary = summaries.emplace_back(LogSummary{number, held.budget_bytes()});
    summary.in_use = !held.known || number == impl_->fresh_number || impl_->shares.pins(held);
    summary.movable = held.can_be_moved();
    const double scale = static_cast<double>(summary.bytes) / static_cast<double>(held.cost_bytes + 1);
    summary.parts.reserve(held.parts.size());
    for (const auto& [stream, part] : held.parts) {
      const WindowId first = window_of(part.oldest), last = window_of(part.newest);
      const auto bytes = static_cast<std::uint64_t>(scale * static_cast<double>(part.cost_bytes));
      const bool needed = impl_->shares.is_needed(stream, part.newest);
      summary.parts.push_back(
          {stream, first, last, bytes, !needed && impl_->retired.covers(stream, first, last), needed});
    }
  }
  return summaries;
}

}  // namespace holdup::store
