// What a SegmentStore keeps in memory about its slices and its logs.
#pragma once

#include <algorithm>
#include <limits>
#include <map>

#include "store/segment_reads.hpp"

namespace holdup::store {

using SliceKey = std::pair<SliceId, StreamId>;

struct SliceIndex {
  std::vector<Located> segments;  // by key
  bool intact = true;
  std::vector<segment::Key> unreadable;  // that were taken out of `segments` when a read failed

  static segment::Key key_of(const Located& each) { return each.entry.key; }
  auto position(segment::Key key) { return std::ranges::lower_bound(segments, key, {}, key_of); }
  // Of a key that is there twice, the later stays. Inserting one at a time would be quadratic in the workers.
  void merge(std::vector<Located> added) {
    std::ranges::stable_sort(added, {}, key_of);
    const auto middle = segments.insert(segments.end(), added.begin(), added.end());
    std::ranges::inplace_merge(segments, middle, {}, key_of);
    const auto earlier = std::ranges::unique(segments.rbegin(), segments.rend(), {}, key_of);
    segments.erase(segments.begin(), earlier.begin().base());
  }
  Located* find(segment::Key key) {
    const auto found = position(key);
    return found != segments.end() && found->entry.key == key ? &*found : nullptr;
  }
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
  std::map<StreamId, Part> parts;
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
