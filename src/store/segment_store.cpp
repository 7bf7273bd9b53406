#include "store/segment_store.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "store/segment_store_impl.hpp"

namespace holdup::store {
namespace {

// Logs are deleted whole, so each is a small part of the budget; and each stays open, so there are not too many.
constexpr std::uint64_t kLogsInBudget = 32;
constexpr std::uint64_t kMaxLogsInBudget = 1024;
constexpr std::uint64_t kUsualLogBytes = 64 * kMiB;
// Left free for the ledger and the reports, without which nothing is published and so nothing can be retired.
constexpr std::uint64_t kMaxReserveBytes = 512 * kMiB;
constexpr double kWrittenToClaimSlack = 0.05;  // of the allowed bytes

}  // namespace

SegmentStore::Impl::Impl(Disk& given, std::uint64_t budget, Memory memory)
    : disk(given),
      budget_bytes(budget),
      log_bytes(whole_blocks(std::max(std::min(budget / kLogsInBudget, kUsualLogBytes), budget / kMaxLogsInBudget))),
      reserve_bytes(std::min(budget / 4, kMaxReserveBytes)),
      max_segments(memory.max_segments),
      log_segments(max_segments / kLogsInBudget),
      recent(memory.recent_bytes) {
  usage.budget_bytes = usage.allowed_bytes = budget;
  for (const std::uint64_t number : SegmentLog::find_all(disk)) {
    logs[number].log = std::make_shared<SegmentLog>(disk, number);
    recover(number);
    usage.damaged += logs.at(number).known ? 0 : 1;
    next_number = number + 1;
  }
  recount();
  note_free(disk.free_bytes());
}

void SegmentStore::Impl::recover(std::uint64_t number) {
  SegmentLog::Recovered found = logs.at(number).log->recover();
  const std::scoped_lock lock(mutex);
  Held& held = logs.at(number);
  if (!held.known) {
    std::erase_if(found.entries, [&](const LogEntry& entry) { return find(entry); });
    usage.regained += found.entries.empty() ? 0 : 1;
  }
  held.known = found.whole;
  has_unread_logs = !std::ranges::all_of(logs, [](const auto& log) { return log.second.known; });
  index(number, found.entries, Origin::source);
}

void SegmentStore::Impl::index(std::uint64_t number, std::span<const LogEntry> entries, Origin origin) {
  Held& held = logs.at(number);
  const auto slice_of = [](const LogEntry& entry) { return SliceKey{entry.slice, entry.stream}; };
  std::vector<LogEntry> sorted(entries.begin(), entries.end());
  if (!std::ranges::is_sorted(sorted, {}, slice_of)) std::ranges::stable_sort(sorted, {}, slice_of);
  const std::ptrdiff_t known = std::ssize(held.slices);
  const std::uint64_t least_cost = budget_bytes / max_segments + 1;
  for (auto first = sorted.begin(); first != sorted.end();) {
    const SliceKey key = slice_of(*first);
    const std::span own(first, std::ranges::upper_bound(first, sorted.end(), key, {}, slice_of));
    first += std::ssize(own);
    if (!std::binary_search(held.slices.begin(), held.slices.begin() + known, key)) held.slices.push_back(key);
    std::uint64_t cost = 0;
    for (const LogEntry& entry : own) cost += std::max<std::uint64_t>(entry.size, least_cost);
    Part& part = held.parts[key.second];
    part.oldest = std::min(part.oldest, key.first);
    part.newest = std::max(part.newest, key.first);
    part.cost_bytes += cost;
    held.cost_bytes += cost;
    if (origin == Origin::copy) part.copied_bytes += cost;
    SliceIndex& slice = slices[key];
    segments -= slice.segments.size();
    slice.merge(own, number);
    segments += slice.segments.size();
  }
  std::ranges::inplace_merge(held.slices, held.slices.begin() + known);
}

const SliceIndex& SegmentStore::Impl::index_of(StreamId stream, SliceId slice) const {
  static const SliceIndex kEmpty;
  const auto found = slices.find({slice, stream});
  return found == slices.end() ? kEmpty : found->second;
}

void SegmentStore::Impl::recount() {
  const std::scoped_lock lock(mutex);
  usage.bytes = 0;
  std::uint64_t charged_bytes = 0;
  for (auto& [number, held] : logs) {
    held.disk_bytes = held.log->disk_bytes();
    usage.bytes += held.disk_bytes;
    charged_bytes += held.budget_bytes();
  }
  usage.density = static_cast<double>(usage.bytes + 1) / static_cast<double>(charged_bytes + 1);
  count_live();
}

void SegmentStore::Impl::recount_fresh() {
  std::unique_lock lock(mutex);
  if (!counted_fresh_bytes) {
    lock.unlock();
    return recount();
  }
  Held& held = logs.at(fresh_number);
  usage.bytes += held.log->disk_bytes() - std::exchange(held.disk_bytes, held.log->disk_bytes());
  usage.live_bytes += held.budget_bytes() - std::exchange(*counted_fresh_bytes, held.budget_bytes());
}

void SegmentStore::Impl::note_free(std::uint64_t free_bytes) {
  const std::scoped_lock lock(mutex);
  usable_bytes = std::min(budget_bytes, std::max(free_bytes + usage.bytes, reserve_bytes) - reserve_bytes);
  usage.allowed_bytes = std::max(usage.allowed_bytes, usable_bytes);
}

bool SegmentStore::Impl::crowded() const { return shares.needed_bytes() > usable_bytes / 2; }

void SegmentStore::Impl::forget_damaged(const Located& read, bool unreadable) {
  const LogEntry& entry = read.entry;
  const std::scoped_lock lock(mutex);
  const Indexed* now = find(entry);
  if (now == nullptr || now->log != read.log || now->offset != entry.offset) return;
  SliceIndex& slice = slices.at({entry.slice, entry.stream});
  slice.segments.erase(slice.position(entry.key));
  Damage& harm = damage[{entry.slice, entry.stream}];
  if (unreadable) {
    harm.unreadable.push_back(entry.key);
  } else {
    harm.is_corrupt = true;
  }
  ++logs.at(read.log).suspects;
  --segments;
  ++usage.damaged;
  spdlog::warn("worker {}'s segment of slice {} is damaged on this disk", entry.key.worker, entry.slice);
  suspects.add(read);
}

void SegmentStore::Impl::reexamine() {
  std::unique_lock lock(mutex);
  for (std::size_t left = suspects.due(); left > 0; --left) {
    const Located at = suspects.take();
    const auto lacked = [&] { return logs.contains(at.log) && !find(at.entry); };
    if (lacked()) {
      std::vector<Fetch> fetch{{at, logs.at(at.log).log}};
      lock.unlock();
      read_all(fetch);
      lock.lock();
      if (!fetch.front().bytes) return suspects.put_back(at);
    }
    if (logs.contains(at.log)) --logs.at(at.log).suspects;
    if (!lacked()) continue;
    slices[{at.entry.slice, at.entry.stream}].merge({&at.entry, 1}, at.log);
    ++segments;
    ++usage.regained;
  }
}

void SegmentStore::Impl::tidy() {
  if (over_quota) probe();
  if (has_unread_logs && recovery.due()) {
    for (const auto& [number, held] : logs) {
      if (!held.known) recover(number);
    }
    recovery.failed();
  }
  std::shared_ptr<SegmentLog> spare;
  make_room({}, spare);
  if (spare) spare->remove();
  recount();
}

std::uint64_t SegmentStore::Usage::mark(double part) const {
  const auto allowed = static_cast<double>(allowed_bytes);
  const double claimed = std::min(1.0, static_cast<double>(source_bytes) / (kWrittenToClaimSlack * allowed + 1));
  return allowed_bytes - static_cast<std::uint64_t>((1 - part) * claimed * allowed);
}

SegmentStore::SegmentStore(Disk& disk, std::uint64_t budget_bytes, Memory memory)
    : impl_(std::make_unique<Impl>(disk, budget_bytes, memory)) {}
SegmentStore::~SegmentStore() = default;

SegmentStore::Appended SegmentStore::append(std::span<const Item> items, Origin origin) {
  const auto rank = [](const Item* item) { return std::tuple(item->header.slice, item->stream, item->header.key); };
  std::vector<const Item*> added;
  added.reserve(items.size());
  for (const Item& item : items) added.push_back(&item);
  std::ranges::stable_sort(added, {}, rank);
  added.erase(std::ranges::unique(added, {}, rank).begin(), added.end());
  {
    const std::scoped_lock lock(impl_->mutex);
    if (impl_->usage.failed) return Appended::failed;
    const Item* last = nullptr;
    const SliceIndex* slice = nullptr;
    std::erase_if(added, [&](const Item* item) {
      if (last == nullptr || last->stream != item->stream || last->header.slice != item->header.slice)
        slice = &impl_->index_of(item->stream, item->header.slice);
      last = item;
      return slice->find(item->header.key) != nullptr;
    });
  }
  if (added.empty()) return Appended::synced;

  try {
    const std::scoped_lock writing(impl_->writing);
    const Appended result = impl_->append(added, origin);
    origin == Origin::source&& result == Appended::synced ? impl_->recount_fresh() : impl_->recount();
    if (origin == Origin::source && std::exchange(impl_->last_result, result) != result && result == Appended::full) {
      spdlog::warn("refusing segments: the budget is full of some that are not retired, or under {} MiB would be free",
                   impl_->reserve_bytes / kMiB);
    }
    return result;
  } catch (const Error& error) {
    impl_->fail(error);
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
  const SliceIndex& index = impl_->index_of(stream, slice);
  Listing listing{.blind = impl_->has_unread_logs};
  if (const auto harm = impl_->damage.find({slice, stream}); harm != impl_->damage.end()) {
    const auto is_lacking = [&](segment::Key key) { return index.find(key) == nullptr; };
    std::ranges::copy_if(harm->second.unreadable, std::back_inserter(listing.unreadable), is_lacking);
    const bool hides_any = !listing.unreadable.empty();
    listing.intact = !harm->second.is_corrupt && !hides_any;
    listing.blind |= hides_any;
  }
  listing.headers.reserve(index.segments.size());
  for (const Indexed& each : index.segments) listing.headers.push_back(each.in({slice, stream}).entry.header());
  return listing;
}

bool SegmentStore::has_unread_logs() const {
  const std::scoped_lock lock(impl_->mutex);
  return impl_->has_unread_logs;
}

std::vector<StreamWindow> SegmentStore::windows_before(StreamWindow before, std::size_t limit) const {
  std::set<StreamWindow, std::greater<>> found;
  const std::scoped_lock lock(impl_->mutex);
  for (auto each = std::reverse_iterator(impl_->slices.lower_bound({first_slice(before.first + 1), 0}));
       each != impl_->slices.rend(); ++each) {
    const StreamWindow held{window_of(each->first.first), each->first.second};
    if (found.size() >= limit && held.first < found.rbegin()->first) break;
    if (held < before && !impl_->retired.covers(held.second, held.first)) found.insert(held);
  }
  return {found.begin(), std::next(found.begin(), static_cast<std::ptrdiff_t>(std::min(found.size(), limit)))};
}

std::vector<Blob> SegmentStore::read(StreamId stream, SliceId slice, std::span<const segment::Key> keys,
                                     std::size_t enough_bytes) {
  std::vector<Fetch> fetches;
  std::size_t bytes = 0;
  {
    const std::scoped_lock lock(impl_->mutex);
    const SliceIndex& index = impl_->index_of(stream, slice);
    fetches.reserve(std::min(keys.size(), index.segments.size()));
    for (const segment::Key key : keys) {
      const Indexed* found = index.find(key);
      if (found == nullptr) continue;
      const Located at = found->in({slice, stream});
      fetches.push_back({at, impl_->logs.at(at.log).log, impl_->recent.find(at.entry)});
      bytes += at.entry.size;
      if (bytes >= enough_bytes) break;
    }
  }
  read_all(fetches);
  std::vector<Blob> found;
  found.reserve(fetches.size());
  for (Fetch& fetch : fetches) {
    if (fetch.bytes) {
      found.push_back(std::move(*fetch.bytes));
    } else {
      impl_->forget_damaged(fetch.located, fetch.unreadable);
    }
  }
  return found;
}

std::optional<std::vector<Blob>> SegmentStore::take_awaited(StreamId stream, SliceId slice,
                                                            std::span<const segment::Key> keys) {
  const std::scoped_lock lock(impl_->mutex);
  return impl_->recent.load(stream, slice, keys);
}

void SegmentStore::await_from(StreamId stream, SliceId slice) {
  const std::scoped_lock lock(impl_->mutex);
  impl_->recent.forget_before(stream, slice);
}

void SegmentStore::protect(const std::map<StreamId, SliceId>& keep_from) {
  const std::scoped_lock lock(impl_->mutex);
  if (!impl_->shares.protect(keep_from)) return;
  impl_->counted_fresh_bytes.reset();
  impl_->recent.forget_streams(
      [&](StreamId stream) { return !impl_->shares.is_needed(stream, std::numeric_limits<SliceId>::max()); });
  if (impl_->crowded()) impl_->shares.count(impl_->logs, impl_->retired);
}

void SegmentStore::withhold(std::uint64_t bytes) {
  const std::scoped_lock lock(impl_->mutex);
  impl_->withheld_bytes = bytes;
}

std::uint64_t SegmentStore::room_for(StreamId stream, Claim claim) const {
  const std::scoped_lock lock(impl_->mutex);
  const std::uint64_t shared_bytes = impl_->usable_bytes - std::min(impl_->withheld_bytes, impl_->usable_bytes);
  return impl_->shares.room_for(stream, shared_bytes, claim);
}

bool SegmentStore::disk_is_full() const {
  std::uint64_t room = impl_->disk.free_bytes();
  impl_->note_free(room);
  if (room < impl_->reserve_bytes / 2 || impl_->over_quota) return true;
  const std::scoped_lock lock(impl_->mutex);
  for (const auto& [number, held] : impl_->logs) {
    room += impl_->shares.pins(held) ? 0 : held.disk_bytes;
  }
  return room < impl_->reserve_bytes + impl_->log_bytes;
}

SegmentStore::Usage SegmentStore::usage() const {
  const std::scoped_lock lock(impl_->mutex);
  Usage usage = impl_->usage;
  return usage;
}

}  // namespace holdup::store
