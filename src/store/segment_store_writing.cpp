// How a SegmentStore chooses a log for a batch, and what it evicts to make room.
#include <algorithm>

#include "store/segment_store_impl.hpp"

namespace holdup::store {
namespace {

constexpr const char* kProbe = "probe";

}  // namespace

bool SegmentStore::Impl::evictable(const Held& held, const Need& need) const {
  return held.log != fresh.log && held.newest() < need.older_than && shares.needless(held);
}

SegmentStore::Impl::Worth SegmentStore::Impl::worth(const Held& held) const {
  const auto overlaps = [&](const auto& range) { return held.has_any_of(range.first, range.second); };
  return {std::ranges::any_of(spared_ranges, overlaps), held.newest()};
}

SegmentStore::Impl::Overdraft SegmentStore::Impl::overdraft_for(std::span<const LogEntry> entries, Origin origin) {
  if (origin == Origin::copy) return {budget_bytes / 2, reserve_bytes / 2};
  std::uint64_t bytes = budget_bytes / 2;
  const std::scoped_lock lock(mutex);
  for (const LogEntry& entry : entries) bytes = std::min(bytes, shares.discount_for(entry.stream, usage.usable_bytes));
  return {bytes};
}

std::shared_ptr<SegmentLog> SegmentStore::Impl::evict(const Need& need) {
  const std::scoped_lock lock(mutex);
  auto victim = logs.end();
  for (auto each = logs.begin(); each != logs.end(); ++each) {
    if (evictable(each->second, need) && (victim == logs.end() || worth(each->second) < worth(victim->second)))
      victim = each;
  }
  if (victim == logs.end()) return nullptr;
  const bool out_of_turn = std::ranges::any_of(logs, [&](const auto& each) {
    return each.second.newest() < victim->second.newest() && evictable(each.second, need);
  });
  SliceId& mark = out_of_turn ? usage.evicted_out_of_turn : usage.evicted_through;
  mark = std::max(mark, victim->second.newest());
  for (const SliceKey& key : victim->second.slices) {
    const auto slice = slices.find(key);
    if (slice == slices.end()) continue;
    segments -= std::erase_if(slice->second.segments, [&](const Located& each) { return each.log == victim->first; });
    if (slice->second.segments.empty()) slices.erase(slice);
  }
  overshot |= victim->first < first_own_number && victim->second.disk_bytes > budget_bytes / 4;
  usage.bytes -= victim->second.disk_bytes;
  for (Writer& writer : old) {
    if (writer.log == victim->second.log) writer.log = nullptr;
  }
  return logs.extract(victim).mapped().log;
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

std::uint64_t SegmentStore::Impl::evictable_bytes(const Need& need) {
  const std::scoped_lock lock(mutex);
  std::uint64_t bytes = 0;
  for (const auto& [number, held] : logs) bytes += evictable(held, need) ? held.disk_bytes : 0;
  return bytes;
}

std::uint64_t SegmentStore::Impl::capacity_bytes(std::uint64_t freed_bytes) {
  const std::uint64_t free = disk.free_bytes() + freed_bytes;
  const std::scoped_lock lock(mutex);
  return free + usage.bytes;
}

bool SegmentStore::Impl::make_room(const Need& need, const Overdraft& overdraft, std::shared_ptr<SegmentLog>& spare) {
  for (;;) {
    const std::uint64_t freed = spare ? spare->disk_bytes() : 0;
    const bool disk_decides = within_budget(need, {});
    if (disk_decides && within_disk(need, freed, {})) return true;
    if (disk_decides) squeezed_to = std::min(squeezed_to.value_or(UINT64_MAX), capacity_bytes(freed));
    const bool in_vain = disk_decides && !within_disk(need, freed + evictable_bytes(need), overdraft);
    auto victim = in_vain ? nullptr : evict(need);
    if (spare) std::exchange(spare, nullptr)->remove();
    if (!victim) return false;
    spare = std::move(victim);
  }
}

void SegmentStore::Impl::probe() {
  try {
    disk.open(kProbe)->write(0, std::array{std::string_view(std::string(kBlockBytes, '.'))});
    over_quota = false;
  } catch (const DiskFull&) {
    over_quota = true;
  }
  disk.remove(kProbe);
}

void SegmentStore::Impl::tidy() {
  if (over_quota) probe();
  while (!within_budget({}, {})) {
    const auto victim = evict({});
    if (!victim) break;
    victim->remove();
  }
  // Other files grow and shrink all the time, and a little more room is not worth a pass of repair.
  const bool eased = squeezed_to && capacity_bytes(0) >= *squeezed_to + std::max(*squeezed_to / 4, 2 * log_bytes);
  if (!std::exchange(overshot, false) && !eased) return;
  squeezed_to.reset();
  const std::scoped_lock lock(mutex);
  if (std::exchange(usage.evicted_through, 0) != 0) ++usage.regained;
}

bool SegmentStore::Impl::prepare(Writer& writer, const Need& batch, const Overdraft& overdraft) {
  const bool fits = writer.log && writer.log->end() + batch.bytes <= writer.bytes &&
                    writer.log->appended() + batch.segments <= log_segments;
  if (fits && (!writer.overdrawn || overdraft.bytes > 0)) return true;
  if (!fits) finish_log(writer);
  for (Writer& other : old) {
    if (&writer == &fresh && !std::exchange(other.in_use, false)) finish_log(other);
  }

  const Need need{std::max(batch.bytes, log_bytes), std::max(batch.segments, log_segments), batch.older_than};
  std::shared_ptr<SegmentLog> spare;
  const bool has_room = need.bytes <= budget_bytes && make_room(need, overdraft, spare);
  if (!has_room && !(within_budget(need, overdraft) && within_disk(need, 0, overdraft))) return false;
  finish_log(writer);
  const std::uint64_t number = next_number++;
  if (spare) spare->hand_over(number, need.bytes);
  writer = {std::make_shared<SegmentLog>(disk, number), need.bytes, !has_room};
  const std::scoped_lock lock(mutex);
  logs[number] = {.log = writer.log, .room_bytes = writer.bytes};
  return true;
}

void SegmentStore::Impl::finish_log(Writer& writer) {
  if (const auto log = std::exchange(writer.log, nullptr)) {
    log->finish();
    const std::scoped_lock lock(mutex);
    logs.at(log->number()).room_bytes = 0;
  }
  recount();
}

SegmentStore::Impl::Writer& SegmentStore::Impl::writer_for(std::span<const LogEntry> entries, Origin origin) {
  const std::scoped_lock lock(mutex);
  const auto needed = [this](const LogEntry& entry) { return shares.is_needed(entry.stream, entry.slice); };
  if (origin == Origin::source || std::ranges::any_of(entries, needed)) return fresh;
  const auto unfitness = [slice = entries.front().slice](const Writer& writer) {
    return std::pair(writer.log ? (of_like_age(writer.slice, slice) ? 0 : 2) : 1, std::abs(writer.slice - slice));
  };
  return *std::ranges::min_element(old, {}, unfitness);
}

SegmentStore::Appended SegmentStore::Impl::append(std::span<LogEntry> entries, std::span<const Blob> bytes,
                                                  Origin origin) {
  const std::uint64_t size = SegmentLog::batch_bytes(entries);
  Writer& writer = writer_for(entries, origin);
  const bool needless = &writer != &fresh;
  const SliceId newest = std::ranges::max(entries, {}, &LogEntry::slice).slice;
  try {
    const Need need{size, entries.size(), needless ? newest : kNoSlice};
    if (!prepare(writer, need, needless ? Overdraft{} : overdraft_for(entries, origin))) {
      const std::scoped_lock lock(mutex);
      if (needless) usage.evicted_through = std::max(usage.evicted_through, newest);
      return Appended::full;
    }
    writer.log->write(entries, bytes);
    writer.slice = newest;
    writer.in_use = true;
  } catch (const DiskFull&) {
    finish_log(writer);
    over_quota = disk.free_bytes() >= size + reserve_bytes;
    return Appended::full;
  }
  const std::shared_ptr<SegmentLog>& active = writer.log;
  active->sync();
  over_quota = false;
  index(active->number(), entries, origin);
  const std::scoped_lock lock(mutex);
  for (std::size_t i = 0; i < entries.size(); ++i) recent.add({entries[i], active->number()}, bytes[i]);
  usage.written_bytes += size;
  if (active->appended() == entries.size()) shares.count(logs);  // a log's first batch decides its size
  return Appended::synced;
}

}  // namespace holdup::store
