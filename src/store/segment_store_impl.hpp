// The state of a SegmentStore, which its two source files share.
#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "store/segment_shares.hpp"
#include "store/segment_store.hpp"

namespace holdup::store {

struct SegmentStore::Impl {
  // Repair, drains and handovers may each be copying events of another age.
  static constexpr std::size_t kLogsForOldCopies = 3;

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

  Impl(Disk& given, std::uint64_t budget, Memory memory);
  // A segment that is there twice was found damaged and then restored, so the later one wins.
  void index(std::uint64_t number, std::span<const LogEntry> entries, Origin origin);
  Located* find(StreamId stream, SliceId slice, segment::Key key);
  void recount();
  void note_free(std::uint64_t free_bytes);
  bool crowded() const;
  // Unless it was evicted, or found and restored, while it was being read.
  void forget_damaged(const Located& read);
  void reexamine();

  // In segment_store_writing.cpp.
  bool evictable(const Held& held, const Need& need) const;
  // Logs are evicted in this order.
  Worth worth(const Held& held) const;
  Overdraft overdraft_for(std::span<const LogEntry> entries, Origin origin);
  // Forgets the log with the oldest events of those that may go, and returns it with its files untouched.
  std::shared_ptr<SegmentLog> evict(const Need& need);
  bool within_budget(const Need& need, const Overdraft& overdraft);
  bool within_disk(const Need& need, std::uint64_t freed_bytes, const Overdraft& overdraft);
  std::uint64_t evictable_bytes(const Need& need);
  // What the disk would let the store have, with its reserve.
  std::uint64_t capacity_bytes(std::uint64_t freed_bytes);
  // Evicts until there is room without an overdraft, or nothing more may go. For a disk that would lack room even so,
  // it evicts nothing. Leaves the last log evicted in `spare`.
  bool make_room(const Need& need, const Overdraft& overdraft, std::shared_ptr<SegmentLog>& spare);
  // No segment may come to show that it can write again.
  void probe();
  void tidy();
  // Sees that the writer's log can take the batch. Room is made for a whole log at once, in a file that was evicted.
  bool prepare(Writer& writer, const Need& batch, const Overdraft& overdraft);
  void finish_log(Writer& writer);
  // One needed segment keeps its whole log. Repair writes far faster than sources do, so in shared logs it would soon
  // leave nothing to evict, and the peer would turn fresh segments away.
  Writer& writer_for(std::span<const LogEntry> entries, Origin origin);
  Appended append(std::span<LogEntry> entries, std::span<const Blob> bytes, Origin origin);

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

}  // namespace holdup::store
