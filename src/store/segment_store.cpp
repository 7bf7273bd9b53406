#include "store/segment_store.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "store/segment_store_impl.hpp"

namespace holdup::store {
namespace {

// Eviction takes whole logs, so each is a small part of the budget; and each stays open, so there are not too many.
constexpr std::uint64_t kLogsInBudget = 32;
constexpr std::uint64_t kMaxLogsInBudget = 1024;
constexpr std::uint64_t kUsualLogBytes = 64 * kMiB;
// Left free for the ledger and the reports, without which nothing is published and so nothing can be evicted.
constexpr std::uint64_t kMaxReserveBytes = 512 * kMiB;

}  // namespace

SegmentStore::Impl::Impl(Disk& given, std::uint64_t budget, Memory memory)
    : disk(given),
      budget_bytes(budget),
      log_bytes(whole_blocks(std::max(std::min(budget / kLogsInBudget, kUsualLogBytes), budget / kMaxLogsInBudget))),
      reserve_bytes(std::min(budget / 4, kMaxReserveBytes)),
      max_segments(memory.max_segments),
      log_segments(max_segments / kLogsInBudget),
      recent(memory.recent_bytes) {
  usage.budget_bytes = budget;
  for (const std::uint64_t number : SegmentLog::find_all(disk)) {
    const auto log = std::make_shared<SegmentLog>(disk, number);
    logs[number].log = log;
    index(number, log->recover(), Origin::source);
    next_number = number + 1;
  }
  first_own_number = next_number;
  recount();
  note_free(disk.free_bytes());
}

void SegmentStore::Impl::index(std::uint64_t number, std::span<const LogEntry> entries, Origin origin) {
  const std::scoped_lock lock(mutex);
  Held& held = logs.at(number);
  std::map<SliceKey, std::vector<Located>> added;
  for (const LogEntry& entry : entries) {
    const SliceKey key{entry.slice, entry.stream};
    added[key].push_back({entry, number});
    const auto place = std::ranges::lower_bound(held.slices, key);
    if (place == held.slices.end() || *place != key) held.slices.insert(place, key);
    Part& part = held.parts[entry.stream];
    part.newest = std::max(part.newest, entry.slice);
    const std::uint64_t cost = std::max<std::uint64_t>(entry.size, budget_bytes / max_segments + 1);
    part.cost_bytes += cost;
    if (origin != Origin::copy) continue;
    part.copied_bytes += cost;
    oldest_copied = std::min(oldest_copied, entry.slice);
  }
  for (auto& [key, list] : added) {
    SliceIndex& slice = slices[key];
    segments -= slice.segments.size();
    slice.merge(std::move(list));
    segments += slice.segments.size();
  }
}

Located* SegmentStore::Impl::find(StreamId stream, SliceId slice, segment::Key key) {
  const auto found = slices.find({slice, stream});
  return found == slices.end() ? nullptr : found->second.find(key);
}

void SegmentStore::Impl::recount() {
  const std::scoped_lock lock(mutex);
  usage.bytes = 0;
  for (auto& [number, held] : logs) {
    held.disk_bytes = held.log->disk_bytes();
    usage.bytes += held.disk_bytes;
  }
}

void SegmentStore::Impl::note_free(std::uint64_t free_bytes) {
  const std::scoped_lock lock(mutex);
  usage.usable_bytes = std::min(budget_bytes, std::max(free_bytes + usage.bytes, reserve_bytes) - reserve_bytes);
}

bool SegmentStore::Impl::crowded() const { return shares.needed_bytes() > usage.usable_bytes / 2; }

void SegmentStore::Impl::forget_damaged(const Located& read) {
  const LogEntry& entry = read.entry;
  const std::scoped_lock lock(mutex);
  const Located* now = find(entry.stream, entry.slice, entry.key);
  if (now == nullptr || now->log != read.log || now->entry.offset != entry.offset) return;
  SliceIndex& slice = slices.at({entry.slice, entry.stream});
  slice.segments.erase(slice.position(entry.key));
  slice.intact = false;
  --segments;
  ++usage.damaged;
  spdlog::warn("worker {}'s segment of slice {} is damaged on this disk", entry.key.worker, entry.slice);
  suspects.add(read);
}

void SegmentStore::Impl::reexamine() {
  std::unique_lock lock(mutex);
  for (std::size_t left = suspects.due(); left > 0; --left) {
    const Located at = suspects.take();
    const auto lacked = [&] { return logs.contains(at.log) && !find(at.entry.stream, at.entry.slice, at.entry.key); };
    if (!lacked()) continue;
    std::vector<Fetch> fetch{{at, logs.at(at.log).log}};
    lock.unlock();
    read_all(fetch);
    lock.lock();
    if (!fetch.front().bytes) return suspects.put_back(at);
    if (!lacked()) continue;
    slices[{at.entry.slice, at.entry.stream}].merge({at});
    ++segments;
    ++usage.regained;
  }
}

SegmentStore::SegmentStore(Disk& disk, std::uint64_t budget_bytes, Memory memory)
    : impl_(std::make_unique<Impl>(disk, budget_bytes, memory)) {}
SegmentStore::~SegmentStore() = default;

SegmentStore::Appended SegmentStore::append(std::span<const Item> items, Origin origin) {
  std::vector<LogEntry> entries;
  std::vector<Blob> bytes;
  {
    std::set<std::tuple<StreamId, SliceId, segment::Key>> seen;
    const std::scoped_lock lock(impl_->mutex);
    if (impl_->usage.failed) return Appended::failed;
    for (const auto& [stream, header, blob] : items) {
      if (impl_->find(stream, header.slice, header.key) != nullptr) continue;
      if (!seen.emplace(stream, header.slice, header.key).second) continue;
      entries.push_back(LogEntry::of(stream, header, blob.size()));
      bytes.push_back(blob);
    }
  }
  if (entries.empty()) return Appended::synced;

  try {
    const std::scoped_lock writing(impl_->writing);
    const Appended result = impl_->append(entries, bytes, origin);
    impl_->recount();
    if (origin == Origin::source && std::exchange(impl_->last_result, result) != result && result == Appended::full) {
      spdlog::warn("refusing segments: the budget is full of some that are still needed, or under {} MiB would be free",
                   impl_->reserve_bytes / kMiB);
    }
    return result;
  } catch (const Error& error) {
    spdlog::error("{}; this peer stores no more segments until it is restarted", error.what());
    const std::scoped_lock lock(impl_->mutex);
    impl_->usage.failed = true;
    return Appended::failed;
  }
}

void SegmentStore::tidy() {
  impl_->reexamine();
  const std::unique_lock writing(impl_->writing, std::try_to_lock);
  if (writing && !usage().failed) impl_->tidy();
}

SegmentStore::Listing SegmentStore::list(StreamId stream, SliceId slice) const {
  const std::scoped_lock lock(impl_->mutex);
  const auto found = impl_->slices.find({slice, stream});
  if (found == impl_->slices.end()) return {};
  Listing listing{.intact = found->second.intact};
  listing.headers.reserve(found->second.segments.size());
  for (const Located& each : found->second.segments) listing.headers.push_back(each.entry.header());
  return listing;
}

std::vector<Blob> SegmentStore::read(StreamId stream, SliceId slice, std::span<const segment::Key> keys,
                                     std::size_t enough_bytes) {
  std::vector<Fetch> fetches;
  std::size_t bytes = 0;
  {
    const std::scoped_lock lock(impl_->mutex);
    for (const segment::Key key : keys) {
      const Located* at = impl_->find(stream, slice, key);
      if (at == nullptr) continue;
      fetches.push_back({*at, impl_->logs.at(at->log).log, impl_->recent.find(*at)});
      bytes += at->entry.size;
      if (bytes >= enough_bytes) break;
    }
  }
  read_all(fetches);
  std::vector<Blob> found;
  for (Fetch& fetch : fetches) {
    if (fetch.bytes) {
      found.push_back(std::move(*fetch.bytes));
    } else {
      impl_->forget_damaged(fetch.located);
    }
  }
  return found;
}

void SegmentStore::protect(std::map<StreamId, SliceId> keep_from) {
  const std::scoped_lock lock(impl_->mutex);
  if (impl_->shares.protect(std::move(keep_from)) && impl_->crowded()) impl_->shares.count(impl_->logs);
}

void SegmentStore::spare(std::vector<std::pair<SliceId, SliceId>> ranges) {
  const std::scoped_lock lock(impl_->mutex);
  impl_->spared_ranges = std::move(ranges);
}

std::uint64_t SegmentStore::room_for(StreamId stream, Claim claim) const {
  const std::scoped_lock lock(impl_->mutex);
  return impl_->shares.room_for(stream, impl_->usage.usable_bytes, claim);
}

bool SegmentStore::is_crowded_by(StreamId stream, SliceId slice) const {
  const std::scoped_lock lock(impl_->mutex);
  return impl_->crowded() && impl_->shares.is_needed(stream, slice);
}

bool SegmentStore::disk_is_full() const {
  std::uint64_t room = impl_->disk.free_bytes();
  impl_->note_free(room);
  if (room < impl_->reserve_bytes / 2 || impl_->over_quota) return true;
  const std::scoped_lock lock(impl_->mutex);
  for (const auto& [number, held] : impl_->logs) {
    room += impl_->shares.needless(held) ? held.disk_bytes : 0;
  }
  return room < impl_->reserve_bytes + impl_->log_bytes;
}

SliceId SegmentStore::doomed_through(bool sparing) const {
  const std::scoped_lock lock(impl_->mutex);
  std::multimap<Impl::Worth, std::uint64_t, std::greater<>> by_worth;
  for (const auto& [number, held] : impl_->logs)
    by_worth.emplace(sparing ? impl_->worth(held) : Impl::Worth{false, held.newest()},
                     std::max(held.cost_bytes(), held.disk_bytes));
  std::uint64_t bytes = std::max(impl_->usage.usable_bytes / 8, impl_->log_bytes) + impl_->log_bytes;
  SliceId doomed = 0;
  for (const auto& [worth, log_bytes] : by_worth) {
    bytes += log_bytes;
    if (bytes > impl_->usage.usable_bytes) doomed = std::max(doomed, worth.second);
  }
  return doomed;
}

SliceId SegmentStore::next_to_go() const {
  const std::scoped_lock lock(impl_->mutex);
  SliceId least = kNoSlice;
  for (const auto& [number, held] : impl_->logs) least = held.slices.empty() ? least : std::min(least, held.newest());
  return least == kNoSlice ? 0 : least;
}

SliceId SegmentStore::take_oldest_copied() {
  const std::scoped_lock lock(impl_->mutex);
  return std::exchange(impl_->oldest_copied, kNoSlice);
}

SegmentStore::Usage SegmentStore::usage() const {
  const std::scoped_lock lock(impl_->mutex);
  Usage usage = impl_->usage;
  if (!impl_->slices.empty()) usage.oldest = impl_->slices.begin()->first.first;
  return usage;
}

}  // namespace holdup::store
