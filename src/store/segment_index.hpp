// What a SegmentStore keeps in memory about its slices and its logs.
#pragma once

#include <algorithm>
#include <limits>
#include <map>

#include "base/flat_map.hpp"
#include "base/limits.hpp"
#include "store/segment_reads.hpp"

namespace holdup::store {

using SliceKey = std::pair<SliceId, StreamId>;

// A segment's entry, without what the key of its slice tells. A fleet's peer lists millions.
struct Indexed {
  segment::Key key;
  std::uint64_t checksum = 0;
  std::uint64_t offset : 42 = 0, events_and_final : 22 = 0;
  std::uint64_t log : 39 = 0, size : 25 = 0;

  static Indexed of(const LogEntry& entry, std::uint64_t log) {
    return {entry.key, entry.checksum, entry.offset, entry.events_and_final, log, entry.size};
  }
  Located in(const SliceKey& slice) const {
    return {{slice.second, slice.first, key, checksum, offset, static_cast<std::uint32_t>(size),
             static_cast<std::uint32_t>(events_and_final)},
            log};
  }
};
static_assert(sizeof(Indexed) == 32 && kMaxSegmentBytes < 1U << 25U && 2 * kMaxSegmentEvents + 1 < 1U << 22U);

struct SliceIndex {
  std::vector<Indexed> segments;  // by key

  auto position(segment::Key key) const { return std::ranges::lower_bound(segments, key, {}, &Indexed::key); }
  // Of a key that is there twice, the later stays. Inserting one at a time would be quadratic in the workers.
  void merge(std::span<const LogEntry> entries, std::uint64_t log) {
    const std::size_t known = segments.size();
    if (known + entries.size() > segments.capacity()) segments.reserve(known + entries.size() + known / 8);
    for (const LogEntry& entry : entries) segments.push_back(Indexed::of(entry, log));
    const auto added = segments.begin() + static_cast<std::ptrdiff_t>(known);
    if (std::ranges::adjacent_find(known == 0 ? added : added - 1, segments.end(), std::greater_equal(),
                                   &Indexed::key) == segments.end())
      return;
    std::ranges::stable_sort(added, segments.end(), {}, &Indexed::key);
    std::ranges::inplace_merge(segments, added, {}, &Indexed::key);
    const auto earlier = std::ranges::unique(segments.rbegin(), segments.rend(), {}, &Indexed::key);
    segments.erase(segments.begin(), earlier.begin().base());
  }
  const Indexed* find(segment::Key key) const {
    const auto found = position(key);
    return found != segments.end() && found->key == key ? &*found : nullptr;
  }
};

// What was taken out of a slice's index.
struct Damage {
  bool is_corrupt = false;
  std::vector<segment::Key> unreadable;  // whose reads failed
};

// One stream's part of a log.
struct Part {
  SliceId oldest = std::numeric_limits<SliceId>::max(), newest = 0;
  std::uint64_t cost_bytes = 0;    // of the budget, in which a small segment counts for its place in the index
  std::uint64_t copied_bytes = 0;  // of that cost; a restart forgets them
};

struct Held {
  std::shared_ptr<SegmentLog> log;
  std::vector<SliceKey> slices;  // in order
  FlatMap<StreamId, Part> parts;
  std::uint64_t cost_bytes = 0;  // of all the parts
  std::uint64_t disk_bytes = 0;  // as of the last `recount`
  std::uint64_t room_bytes = 0;  // that it may grow to, until it is finished
  bool known = true;             // false while some of it has never been read, and so may hold anything
  std::size_t suspects = 0;      // segments that could not be read, and are neither sound again nor replaced
  bool movable = true;           // false once there was no room to move its segments to

  bool can_be_moved() const { return movable && suspects == 0; }
  SliceId newest() const { return slices.empty() ? 0 : slices.back().first; }
  std::uint64_t budget_bytes() const { return std::max(disk_bytes, cost_bytes); }
};

using Logs = std::map<std::uint64_t, Held>;  // by number

}  // namespace holdup::store
