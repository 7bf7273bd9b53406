// How the segment store gets bytes back: from memory while they are recent, and otherwise in few reads.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "store/segment_log.hpp"

namespace holdup::store {

struct Located {
  LogEntry entry;
  std::uint64_t log = 0;

  std::pair<std::uint64_t, std::uint64_t> position() const { return {log, entry.offset}; }
};

// Segments that analysis is about to ask for, still in the buffers in which they arrived. When there are too many, the
// slices that it has loaded go. Of the others the earliest stay, since they are asked for first. Not thread-safe.
class RecentSegments {
 public:
  explicit RecentSegments(std::size_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Keeps it if there is room.
  void add(StreamId stream, const segment::Header& header, const Blob& bytes);
  std::optional<Blob> find(const LogEntry& entry);
  // All of the keys or nothing. Their slice then counts as loaded.
  std::optional<std::vector<Blob>> load(StreamId stream, SliceId slice, std::span<const segment::Key> keys);
  void forget_before(StreamId stream, SliceId slice);
  void forget_streams(const std::function<bool(StreamId)>& is_over);

 private:
  using Id = std::pair<StreamId, SliceId>;
  struct Slice {
    std::vector<std::pair<segment::Key, Blob>> segments;
    std::size_t sorted = 0, bytes = 0;

    const Blob* find(segment::Key key);
  };
  using Slices = std::map<Id, Slice>;

  Slices::iterator forget(Slices::iterator slice);

  std::size_t budget_bytes_, bytes_ = 0;
  Slices slices_;
  std::set<std::pair<SliceId, StreamId>> loaded_;  // of `slices_`
};

// Spaces out attempts to read what has failed, since a bad sector is slow to read. Not thread-safe.
class Backoff {
 public:
  // Call at a steady pace.
  bool due();
  void failed();

 private:
  int rest_ = 0, rested_ = 0;  // in calls of `due`
};

// Segments that were found damaged. The fault may pass, and one of them may be a last copy. Not thread-safe.
class Suspects {
 public:
  void add(const Located& located);
  // Call at a steady pace. Returns how many to read again, up to the first that fails.
  std::size_t due();
  Located take();
  void put_back(const Located& located);  // it has failed again

 private:
  std::deque<Located> queue_;
  Backoff backoff_;
};

struct Fetch {
  Located located;
  std::shared_ptr<const SegmentLog> log;
  std::optional<Blob> bytes;
  bool unreadable = false;  // the read failed, so the bytes may yet be sound
};

// Reads and verifies those that have no bytes yet. One that is damaged stays without.
void read_all(std::vector<Fetch>& fetches);

}  // namespace holdup::store
