// How a SegmentStore chooses a log for a batch, and writes it.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/segment_store_impl.hpp"

namespace holdup::store {
namespace {

constexpr const char* kProbe = "probe";
// Copies that can wait fill this part of the store, and leave the rest to the sources, who cannot.
constexpr double kPartForCopies = 15.0 / 16;

}  // namespace

SegmentStore::Impl::Overdraft SegmentStore::Impl::overdraft_for(std::span<const LogEntry> entries, Origin origin) {
  if (origin == Origin::copy) return {budget_bytes / 2, reserve_bytes / 2};
  std::uint64_t bytes = budget_bytes / 2;
  const std::scoped_lock lock(mutex);
  for (const LogEntry& entry : entries) bytes = std::min(bytes, shares.discount_for(entry.stream, usable_bytes));
  return {bytes};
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

bool SegmentStore::Impl::prepare(Writer& writer, const Need& batch, const Overdraft& overdraft) {
  const bool fits = writer.log && writer.log->end() + batch.bytes <= writer.bytes &&
                    writer.log->appended() + batch.segments <= log_segments;
  if (fits && (!writer.overdrawn || overdraft.bytes > 0)) return true;
  if (!fits) finish_log(writer);
  for (Writer& other : old) {
    if (&writer == &fresh && !std::exchange(other.in_use, false)) finish_log(other);
  }

  const Need need{std::max(batch.bytes, log_bytes), std::max(batch.segments, log_segments)};
  note_free(disk.free_bytes());
  {
    const std::scoped_lock lock(mutex);
    if (usable_bytes >= log_bytes) usage.allowed_bytes = usable_bytes;
  }
  std::shared_ptr<SegmentLog> spare;
  const bool has_room = need.bytes <= budget_bytes && make_room(need, spare);
  if (!has_room && !(within_budget(need, overdraft) && within_disk(need, 0, overdraft))) return false;
  finish_log(writer);
  const std::uint64_t number = next_number++;
  if (spare) spare->hand_over(number, need.bytes);
  writer = {std::make_shared<SegmentLog>(disk, number), need.bytes, !has_room};
  const std::scoped_lock lock(mutex);
  logs[number] = {.log = writer.log, .room_bytes = writer.bytes};
  if (&writer == &fresh) fresh_number = number;
  counted_fresh_bytes.reset();
  return true;
}

void SegmentStore::Impl::finish_log(Writer& writer) {
  if (const auto log = std::exchange(writer.log, nullptr)) {
    log->finish();
    const std::scoped_lock lock(mutex);
    logs.at(log->number()).room_bytes = 0;
    if (&writer == &fresh) fresh_number = 0;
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

bool SegmentStore::Impl::write(Writer& writer, LogBatch& batch, const Overdraft& overdraft) {
  const std::uint64_t size = batch.bytes;
  const std::vector<LogEntry>& entries = batch.entries;
  try {
    if (!prepare(writer, {size, entries.size()}, overdraft)) return false;
    writer.log->write(batch);
    writer.slice = std::ranges::max(entries, {}, &LogEntry::slice).slice;
    writer.in_use = true;
  } catch (const DiskFull&) {
    finish_log(writer);
    over_quota = disk.free_bytes() >= size + reserve_bytes;
    return false;
  }
  writer.log->sync();
  over_quota = false;
  const std::scoped_lock lock(mutex);
  usage.written_bytes += size;
  return true;
}

SegmentStore::Appended SegmentStore::Impl::append(std::span<const Item* const> items, Origin origin) {
  std::vector<LogBatch::Segment> listed;
  listed.reserve(items.size());
  for (const Item* item : items)
    listed.push_back({LogEntry::of(item->stream, item->header, item->bytes.size()), item->bytes.view()});
  LogBatch batch(std::move(listed), disk.writes_in_place());
  const std::vector<LogEntry>& entries = batch.entries;
  const std::uint64_t size = batch.bytes;
  Writer& writer = writer_for(entries, origin);
  const bool can_wait = &writer != &fresh;
  const auto is_unwanted = [&] {
    return can_wait && std::ranges::any_of(entries, [&](const auto& each) { return sheds(each.stream, each.slice); });
  };
  std::unique_lock lock(mutex);
  if (is_unwanted() || (can_wait && usage.live_bytes > usage.mark(kPartForCopies))) return Appended::full;
  lock.unlock();
  const bool written = write(writer, batch, can_wait ? Overdraft{} : overdraft_for(entries, origin));
  lock.lock();
  const std::uint64_t cost = std::max({size, log_bytes, entries.size() * (budget_bytes / max_segments)});
  if (origin == Origin::source || can_wait)
    usage.refused_bytes = written || over_quota || cost > usable_bytes ? 0 : cost;
  if (origin == Origin::source && written) usage.source_bytes += size;
  if (!written || is_unwanted()) return Appended::full;
  const std::shared_ptr<SegmentLog>& active = writer.log;
  index(active->number(), entries, origin);
  for (const Item* item : items) {
    if (item->awaited && shares.is_needed(item->stream, item->header.slice))
      recent.add(item->stream, item->header, item->bytes);
  }
  if (active->appended() == entries.size()) shares.count(logs, retired);  // a log's first batch decides its size
  return Appended::synced;
}

void SegmentStore::Impl::fail(const Error& error) {
  spdlog::error("{}; this peer stores no more segments until it is restarted", error.what());
  const std::scoped_lock lock(mutex);
  usage.failed = true;
}

}  // namespace holdup::store
