// The state of a SegmentStore, which its source files share.
#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "store/segment_shares.hpp"
#include "store/segment_store.hpp"

namespace holdup::store {

struct SegmentStore::Impl {
  // Repair, drains and compaction may each be writing events of another age.
  static constexpr std::size_t kLogsForOldCopies = 3;

  struct Need {
    std::uint64_t bytes = 0;
    std::size_t segments = 0;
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
  // A segment that is there twice was restored or moved, so the later one wins. The caller holds `mutex`.
  void index(std::uint64_t number, std::span<const LogEntry> entries, Origin origin);
  const SliceIndex& index_of(StreamId stream, SliceId slice) const;  // which may be empty
  const Indexed* find(const LogEntry& entry) const { return index_of(entry.stream, entry.slice).find(entry.key); }
  void recount();  // the caller holds `writing`
  // The same, when only the log of fresh segments may have grown. It takes a pass over all logs only if it must.
  void recount_fresh();
  void note_free(std::uint64_t free_bytes);
  bool crowded() const;
  // Unless it was deleted, or found and restored, while it was being read.
  void forget_damaged(const Located& read, bool unreadable);
  void reexamine();
  // Lists what can be read of a log from an earlier boot, and is not listed yet.
  void recover(std::uint64_t number);
  void tidy();

  // In segment_store_deleting.cpp. The caller of the first five holds `mutex`.
  bool is_retired(const Held& held) const;
  bool sheds(StreamId stream, SliceId slice) const;
  void count_live();
  // The segments that are listed in that log and are not retired.
  std::vector<Fetch> survivors(std::uint64_t number) const;
  // Returns the log with its files untouched. This is the only way out of the store.
  std::shared_ptr<SegmentLog> forget(Logs::iterator log);
  // Forgets the retired log with the oldest events, if there is one.
  std::shared_ptr<SegmentLog> forget_oldest_retired();
  bool within_budget(const Need& need, const Overdraft& overdraft);
  bool within_disk(const Need& need, std::uint64_t freed_bytes, const Overdraft& overdraft);
  // Deletes retired logs until there is room without an overdraft, or none is left. Leaves the last in `spare`.
  bool make_room(const Need& need, std::shared_ptr<SegmentLog>& spare);
  bool move(std::span<const Fetch> part);
  bool compact(std::uint64_t number);

  // In segment_store_writing.cpp. The caller of these holds `writing`.
  Overdraft overdraft_for(std::span<const LogEntry> entries, Origin origin);
  // No segment may come to show that it can write again.
  void probe();
  // Sees that the writer's log can take the batch. Room is made for a whole log at once, in a retired file.
  bool prepare(Writer& writer, const Need& batch, const Overdraft& overdraft);
  void finish_log(Writer& writer);
  // One needed segment keeps its whole log. Repair writes far faster than sources do, so in shared logs it would soon
  // leave nothing to retire, and the peer would turn fresh segments away.
  Writer& writer_for(std::span<const LogEntry> entries, Origin origin);
  // Syncs the batch, without listing it. Returns whether there was room.
  bool write(Writer& writer, LogBatch& batch, const Overdraft& overdraft);
  Appended append(std::span<const Item* const> items, Origin origin);
  void fail(const Error& error);

  Disk& disk;
  const std::uint64_t budget_bytes, log_bytes, reserve_bytes;
  const std::size_t max_segments, log_segments;

  std::mutex writing;  // guards these, and is held across the disk
  Writer fresh;
  std::array<Writer, kLogsForOldCopies> old;  // for copies that no report to come needs
  std::uint64_t next_number = 1;
  Appended last_result = Appended::synced;
  Backoff recovery;  // of logs that are not `known`

  std::atomic<bool> over_quota = false;  // the last write found no room, though the disk shows some

  std::mutex mutex;  // guards the rest, and is never held across the disk
  Logs logs;
  bool has_unread_logs = false;    // which are not `known`, and so are never forgotten
  std::uint64_t fresh_number = 0;  // of the log that `fresh` writes, or 0
  std::map<SliceKey, SliceIndex> slices;
  std::map<SliceKey, Damage> damage;  // of a few of those
  std::size_t segments = 0;
  // What the last count took the fresh log to cost; nothing if that count is out of date in any other way.
  std::optional<std::uint64_t> counted_fresh_bytes;
  Retired retired;
  Floors shedding;
  std::uint64_t usable_bytes = 0;  // the budget, or what the disk allowed at the last look if that is less
  std::uint64_t withheld_bytes = 0;
  Shares shares{log_bytes};  // counted once a new log is written to, and at each `protect` if it is enough to matter
  RecentSegments recent;
  Suspects suspects;
  Usage usage;
};

}  // namespace holdup::store
