// The segments that a peer holds, in logs that are written once and deleted whole.
//
// The store has no policy of its own. The ledger retires events, `retire` tells the store so, and the store deletes
// when it needs the room. It keeps to these rules:
//
//  1. A log is deleted only if each of its segments is retired, or has been synced to another log.
//  2. A segment that a report to come needs is not deleted, whatever is retired.
//  3. What cannot be read is never written over, cut off or deleted for that. It is read again now and then.
//  4. Once it `sheds` a window, it confirms no further copy of that window.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/share.hpp"
#include "segment/segment.hpp"
#include "store/disk.hpp"
#include "store/retired.hpp"

namespace holdup::store {

// One stream's part of a window. These sort by age.
using StreamWindow = std::pair<WindowId, StreamId>;

// Thread-safe. Only the constructor, `append`, `tidy`, `compact`, `read` and `disk_is_full` touch the disk, and the
// other calls never wait for them.
class SegmentStore {
 public:
  struct Item {
    StreamId stream = 0;
    segment::Header header;
    Blob bytes;           // verified
    bool awaited = true;  // by analysis on this peer, so it stays in memory if there is room
  };
  // Only sealing frees a full store, and sealing may need copies, so they may overdraw the budget by half. A copy that
  // no report to come needs may not, and leaves some of the budget for the sources.
  enum class Origin { source, copy };
  enum class Appended {
    synced,
    full,    // too little is retired to make room, or it sheds the window; none of the items is listed
    failed,  // a write or sync failed, now or earlier: this store takes no more
  };
  struct Listing {
    std::vector<segment::Header> headers;  // synced segments, by key
    bool intact = true;                    // false if a segment that it listed earlier is damaged, or cannot be read
    bool blind = false;                    // it may have more, which it cannot read at present
    std::vector<segment::Key> unreadable;  // what it knows of those
  };
  struct Usage {
    std::uint64_t bytes = 0, budget_bytes = 0;
    std::uint64_t live_bytes = 0;  // of the budget, in logs that are not wholly retired
    // The budget, or what the disk allows if a write has found that to be less. A disk that is too full for a single
    // log does not lower it, as no deleting would help.
    std::uint64_t allowed_bytes = 0;
    std::uint64_t refused_bytes = 0;  // the room that its last batch lacked, if it did
    std::uint64_t written_bytes = 0;  // since this store was opened
    std::uint64_t source_bytes = 0;   // of those, for sources
    std::uint64_t moved_bytes = 0;    // of those, by `compact`
    std::uint64_t damaged = 0;        // segments, and logs that could not be read at the start
    std::uint64_t regained = 0;       // how often such damage has passed
    bool failed = false;
    // The bytes on the disk for each of the budget. It is under 1 where the index's memory fills before the disk.
    double density = 1;

    // How much it would have on the disk when full, which is what peers with unequal memory can compare.
    std::uint64_t room_bytes() const {
      return static_cast<std::uint64_t>(density * static_cast<double>(allowed_bytes));
    }
    // The live bytes at which it is so full. The rest is for new events, and is claimed only as those begin to come, so
    // a store that an earlier release has filled opens whole.
    std::uint64_t mark(double part) const;
  };
  // What a choice of events to retire goes by.
  struct LogSummary {
    struct Part {
      StreamId stream = 0;
      WindowId first = 0, last = 0;
      std::uint64_t bytes = 0;  // its share of the log's
      bool retired = false;
      bool needed = false;  // by a report to come, so that it can only be moved
    };
    std::uint64_t number = 0, bytes = 0;
    bool in_use = false;  // it is being written, reports to come need too much of it, or some of it is unknown
    bool movable = true;  // as far as is known, `compact` would succeed
    std::vector<Part> parts;
  };
  struct Memory {
    static constexpr std::size_t kBytesPerSegment = 64;  // in the index, so their number has a budget too
    std::size_t max_segments = 2'000'000;
    std::size_t recent_bytes = 320 * kMiB;  // of awaited segments, so that analysis need not read the disk
  };

  // Recovers, and syncs, whatever is readable. Throws Error if the files are of a newer version.
  SegmentStore(Disk& disk, std::uint64_t budget_bytes, Memory memory);
  SegmentStore(Disk& disk, std::uint64_t budget_bytes) : SegmentStore(disk, budget_bytes, Memory{}) {}
  ~SegmentStore();

  // Copies that are not must not share an `append`, since a log is deleted whole.
  static bool of_like_age(SliceId one, SliceId other) { return std::abs(one - other) <= 3 * kSlicesPerWindow; }
  // Writes the items that it does not hold yet, with one sync. One thread at a time.
  Appended append(std::span<const Item> items, Origin origin = Origin::source);
  // Now and then reads again what was found damaged, and lists what is sound. Unless an `append` is under way, it also
  // deletes retired logs while it is over the budget or the disk is short. One thread at a time. Throws Error.
  void tidy();
  // Moves what is not retired of that log to another, and deletes it. If it cannot, the log stays and is not `movable`.
  void compact(std::uint64_t log);
  Listing list(StreamId stream, SliceId slice) const;
  // Whether it has been unable, since its start, to tell what some log holds.
  bool has_unread_logs() const;
  // Up to `limit` of the windows that it has segments of and that are not retired, the latest `before` that one first.
  std::vector<StreamWindow> windows_before(StreamWindow before, std::size_t limit) const;
  // Those of the keys that it holds, verified, in the order given. One that is damaged is no longer listed.
  // It stops after the one that reaches `enough_bytes`.
  std::vector<Blob> read(StreamId stream, SliceId slice, std::span<const segment::Key> keys,
                         std::size_t enough_bytes = SIZE_MAX);
  // All of the keys, in the order given, if they are awaited and still in memory. Their slice is then the first to go.
  std::optional<std::vector<Blob>> take_awaited(StreamId stream, SliceId slice, std::span<const segment::Key> keys);
  // The stream's earlier slices are no longer awaited. Neither is any of a stream that `protect` leaves out.
  void await_from(StreamId stream, SliceId slice);

  // Reports to come need each of these streams' slices from the one given on. They need all before the first call.
  void protect(const std::map<StreamId, SliceId>& keep_from);
  // Replaces what it takes to be retired, which at first is nothing.
  void retire(Retired retired);
  // The peer is about to have its copies below these floors retired. Replaces the last such call.
  void begin_shedding(Floors floors);
  // Whether its copies of that slice are retired or about to be, so that no other peer may count on them.
  bool sheds(StreamId stream, SliceId slice) const;

  // So much of its history is not going to be retired, and is left out of the streams' shares.
  void withhold(std::uint64_t bytes);
  // About how many more bytes the stream may add within its share of the usable ones. `append` does not enforce it.
  std::uint64_t room_for(StreamId stream, Claim claim = Claim::usual) const;
  // Its oldest slice that is not retired, or 0.
  SliceId oldest() const;
  std::vector<LogSummary> logs() const;
  Usage usage() const;
  // Whether the disk lacks room, whatever the budget: for another log even if all that may be retired were, or for the
  // ledger and reports.
  bool disk_is_full() const;

 private:
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace holdup::store
