#include "store/segment_store.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>

#include "store/segment_shares.hpp"

namespace holdup::store {
namespace {

// Eviction takes whole logs, so each is a small part of the budget; and each stays open, so there are not too many.
constexpr std::uint64_t kLogsInBudget = 32;
constexpr std::uint64_t kMaxLogsInBudget = 1024;
constexpr std::uint64_t kUsualLogBytes = 64 * kMiB;
// Left free for the ledger and the reports, without which nothing is published and so nothing can be evicted.
constexpr std::uint64_t kMaxReserveBytes = 512 * kMiB;

// Repair, drains and handovers may each be copying events of another age.
constexpr std::size_t kLogsForOldCopies = 3;

constexpr SliceId kNoSlice = SegmentStore::kNoSlice;
constexpr const char* kProbe = "probe";

using Worth = std::pair<bool, SliceId>;  // of a log: whether it is spared, and its newest slice

struct Need {
  std::uint64_t bytes = 0;
  std::size_t segments = 0;
  SliceId older_than = kNoSlice;  // what is evicted for it must be
};

// How far a batch may go past the budget, and into the disk's reserve.
struct Overdraft {
  std::uint64_t bytes = 0, reserve_bytes = 0;
};

// A log that is being written.
struct Writer {
  std::shared_ptr<SegmentLog> log;
  std::uint64_t bytes = 0;  // that it may grow to
  bool overdrawn = false;   // it is only for batches that may overdraw
  SliceId slice = 0;        // of its last batch
  bool in_use = false;      // since the last log of fresh segments was begun
};

}  // namespace

struct SegmentStore::Impl {
  Impl(Disk& given, std::uint64_t budget, Memory memory)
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

  // A segment that is there twice was found damaged and then restored, so the later one wins.
  void index(std::uint64_t number, std::span<const LogEntry> entries, Origin origin) {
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

  Located* find(StreamId stream, SliceId slice, segment::Key key) {
    const auto found = slices.find({slice, stream});
    return found == slices.end() ? nullptr : found->second.find(key);
  }

  void recount() {
    const std::scoped_lock lock(mutex);
    usage.bytes = 0;
    for (auto& [number, held] : logs) {
      held.disk_bytes = held.log->disk_bytes();
      usage.bytes += held.disk_bytes;
    }
  }

  void note_free(std::uint64_t free_bytes) {
    const std::scoped_lock lock(mutex);
    usage.usable_bytes = std::min(budget_bytes, std::max(free_bytes + usage.bytes, reserve_bytes) - reserve_bytes);
  }

  bool crowded() const { return shares.needed_bytes() > usage.usable_bytes / 2; }

  bool evictable(const Held& held, const Need& need) const {
    return held.log != fresh.log && held.newest() < need.older_than && shares.needless(held);
  }

  // Logs are evicted in this order.
  Worth worth(const Held& held) const {
    const auto overlaps = [&](const auto& range) { return held.has_any_of(range.first, range.second); };
    return {std::ranges::any_of(spared_ranges, overlaps), held.newest()};
  }

  Overdraft overdraft_for(std::span<const LogEntry> entries, Origin origin) {
    if (origin == Origin::copy) return {budget_bytes / 2, reserve_bytes / 2};
    std::uint64_t bytes = budget_bytes / 2;
    const std::scoped_lock lock(mutex);
    for (const LogEntry& entry : entries)
      bytes = std::min(bytes, shares.discount_for(entry.stream, usage.usable_bytes));
    return {bytes};
  }

  // Forgets the log with the oldest events of those that may go, and returns it with its files untouched.
  std::shared_ptr<SegmentLog> evict(const Need& need) {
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

  bool within_budget(const Need& need, const Overdraft& overdraft) {
    const double fraction = static_cast<double>(overdraft.bytes) / static_cast<double>(budget_bytes);
    const auto more_segments = static_cast<std::size_t>(fraction * static_cast<double>(max_segments));
    const std::scoped_lock lock(mutex);
    return usage.bytes + need.bytes <= budget_bytes + overdraft.bytes &&
           segments + need.segments <= max_segments + more_segments;
  }

  bool within_disk(const Need& need, std::uint64_t freed_bytes, const Overdraft& overdraft) {
    return disk.free_bytes() + freed_bytes >= need.bytes + reserve_bytes - overdraft.reserve_bytes;
  }

  std::uint64_t evictable_bytes(const Need& need) {
    const std::scoped_lock lock(mutex);
    std::uint64_t bytes = 0;
    for (const auto& [number, held] : logs) bytes += evictable(held, need) ? held.disk_bytes : 0;
    return bytes;
  }

  // What the disk would let the store have, with its reserve.
  std::uint64_t capacity_bytes(std::uint64_t freed_bytes) {
    const std::uint64_t free = disk.free_bytes() + freed_bytes;
    const std::scoped_lock lock(mutex);
    return free + usage.bytes;
  }

  // Evicts until there is room without an overdraft, or nothing more may go. For a disk that would lack room even so,
  // it evicts nothing. Leaves the last log evicted in `spare`.
  bool make_room(const Need& need, const Overdraft& overdraft, std::shared_ptr<SegmentLog>& spare) {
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

  // No segment may come to show that it can write again.
  void probe() {
    try {
      disk.open(kProbe)->write(0, std::array{std::string_view(std::string(kBlockBytes, '.'))});
      over_quota = false;
    } catch (const DiskFull&) {
      over_quota = true;
    }
    disk.remove(kProbe);
  }

  void tidy() {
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

  // Sees that the writer's log can take the batch. Room is made for a whole log at once, in a file that was evicted.
  bool prepare(Writer& writer, const Need& batch, const Overdraft& overdraft) {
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

  void finish_log(Writer& writer) {
    if (const auto log = std::exchange(writer.log, nullptr)) {
      log->finish();
      const std::scoped_lock lock(mutex);
      logs.at(log->number()).room_bytes = 0;
    }
    recount();
  }

  // One needed segment keeps its whole log. Repair writes far faster than sources do, so in shared logs it would soon
  // leave nothing to evict, and the peer would turn fresh segments away.
  Writer& writer_for(std::span<const LogEntry> entries, Origin origin) {
    const std::scoped_lock lock(mutex);
    const auto needed = [this](const LogEntry& entry) { return shares.is_needed(entry.stream, entry.slice); };
    if (origin == Origin::source || std::ranges::any_of(entries, needed)) return fresh;
    const auto unfitness = [slice = entries.front().slice](const Writer& writer) {
      return std::pair(writer.log ? (of_like_age(writer.slice, slice) ? 0 : 2) : 1, std::abs(writer.slice - slice));
    };
    return *std::ranges::min_element(old, {}, unfitness);
  }

  Appended append(std::span<LogEntry> entries, std::span<const Blob> bytes, Origin origin) {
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

  // Unless it was evicted, or found and restored, while it was being read.
  void forget_damaged(const Located& read) {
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

  void reexamine() {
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

  Disk& disk;
  const std::uint64_t budget_bytes, log_bytes, reserve_bytes;
  const std::size_t max_segments, log_segments;

  std::mutex writing;  // guards these, and is held across the disk
  Writer fresh;
  std::array<Writer, kLogsForOldCopies> old;  // for copies that no report to come needs
  std::uint64_t next_number = 1, first_own_number = 1;
  Appended last_result = Appended::synced;
  std::optional<std::uint64_t> squeezed_to;  // the least capacity since the disk, and not the budget, ran short
  bool overshot = false;                     // it has evicted a log that was written under a far larger budget

  std::atomic<bool> over_quota = false;  // the last write found no room, though the disk shows some

  std::mutex mutex;  // guards the rest, and is never held across the disk
  Logs logs;
  std::map<SliceKey, SliceIndex> slices;
  std::size_t segments = 0;
  std::vector<std::pair<SliceId, SliceId>> spared_ranges;
  Shares shares{log_bytes};  // counted once a new log is written to, and at each `protect` if it is enough to matter
  SliceId oldest_copied = kNoSlice;
  RecentSegments recent;
  Suspects suspects;
  Usage usage;
};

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
  std::multimap<Worth, std::uint64_t, std::greater<>> by_worth;
  for (const auto& [number, held] : impl_->logs)
    by_worth.emplace(sparing ? impl_->worth(held) : Worth{false, held.newest()},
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
