#pragma once

#include <limits>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/share.hpp"
#include "segment/segment.hpp"
#include "store/disk.hpp"

namespace holdup::store {

// The segments that a peer holds. Thread-safe. Only the constructor, `append`, `tidy`, `read` and `disk_is_full` touch
// the disk, and the other calls never wait for them.
class SegmentStore {
 public:
  static constexpr SliceId kNoSlice = std::numeric_limits<SliceId>::max();

  struct Item {
    StreamId stream = 0;
    segment::Header header;
    Blob bytes;  // verified
  };
  // Only sealing frees a full store, and sealing may need copies, so they may overdraw the budget by half. A copy that
  // no report to come needs may not, and evicts only what is older than itself.
  enum class Origin { source, copy };
  enum class Appended {
    synced,
    full,    // nothing may be evicted to make room; none of the items is listed
    failed,  // a write or sync failed, now or earlier: this store takes no more
  };
  struct Listing {
    std::vector<segment::Header> headers;  // synced segments, by key
    bool intact = true;                    // false once a segment of this slice, listed earlier, was found damaged
  };
  struct Usage {
    std::uint64_t bytes = 0, budget_bytes = 0;
    std::uint64_t usable_bytes = 0;   // the budget, or what the disk allowed at the last `disk_is_full` if that is less
    std::uint64_t written_bytes = 0;  // since this store was opened
    std::uint64_t damaged = 0;        // segments
    SliceId oldest = 0;               // 0 if it holds none
    SliceId evicted_through = 0;      // the newest slice of which anything has aged out, or been refused as too old
    SliceId evicted_out_of_turn = 0;  // the newest that went while older ones were spared; it has a use for those
    std::uint64_t regained = 0;       // how often it has had room again for what it evicted, or damage has passed
    bool failed = false;
  };
  struct Memory {
    static constexpr std::size_t kBytesPerSegment = 100;  // in the index, so their number has a budget too
    std::size_t max_segments = 2'000'000;
    std::size_t recent_bytes = 320 * kMiB;  // of the latest segments, so that analysis need not read the disk
  };

  // Recovers, and syncs, whatever is readable. Throws Error if the files are of a newer version.
  SegmentStore(Disk& disk, std::uint64_t budget_bytes, Memory memory);
  SegmentStore(Disk& disk, std::uint64_t budget_bytes) : SegmentStore(disk, budget_bytes, Memory{}) {}
  ~SegmentStore();

  // Copies that are not must not share an `append`, since a log is evicted whole.
  static bool of_like_age(SliceId one, SliceId other) { return std::abs(one - other) <= 3 * kSlicesPerWindow; }
  // Writes the items that it does not hold yet, with one sync. One thread at a time.
  Appended append(std::span<const Item> items, Origin origin = Origin::source);
  // Now and then reads again what was found damaged, and lists what is sound. Unless an `append` is under way, it also
  // evicts what is over the budget, and takes old copies again if there is room. One thread at a time. Throws Error.
  void tidy();
  Listing list(StreamId stream, SliceId slice) const;
  // Those of the keys that it holds, verified, in the order given. One that is damaged is no longer listed.
  // It stops after the one that reaches `enough_bytes`.
  std::vector<Blob> read(StreamId stream, SliceId slice, std::span<const segment::Key> keys,
                         std::size_t enough_bytes = SIZE_MAX);
  // From now each of these streams' slices from the one given on is kept, and the rest may be evicted, oldest first.
  // Nothing is evicted before the first call.
  void protect(std::map<StreamId, SliceId> keep_from);
  // From now the slices in these ranges, each without its end, are evicted only when nothing else may be.
  void spare(std::vector<std::pair<SliceId, SliceId>> ranges);
  // About how many more bytes the stream may add within its share of the usable ones. `append` does not enforce it.
  std::uint64_t room_for(StreamId stream, Claim claim = Claim::usual) const;
  // Whether reports to come need over half of the store, and this slice too, so that a copy would use up their room.
  bool is_crowded_by(StreamId stream, SliceId slice) const;
  // The newest slice of those that it will evict for the next eighth of its usable bytes, or next few logs; or 0.
  // Unless `sparing`, it reckons as if nothing were spared.
  SliceId doomed_through(bool sparing = false) const;
  // The newest slice of its oldest log, or 0.
  SliceId next_to_go() const;
  // The oldest slice of which it has taken a copy since the last such call, or kNoSlice.
  SliceId take_oldest_copied();
  Usage usage() const;
  // Whether the disk lacks room, whatever the budget: for another log even after eviction, or for the ledger and
  // reports.
  bool disk_is_full() const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::store
