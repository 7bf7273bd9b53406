// The state of a ReportStore. report_store.cpp reads and retires reports, report_store_writing.cpp adds them, and
// report_store_mending.cpp opens the store and deals with damage.
#pragma once

#include <mutex>
#include <unordered_map>

#include "store/report_chunks.hpp"
#include "store/report_store.hpp"

namespace holdup::store {

struct ReportStore::Impl {
  using Chunk = report_chunks::Chunk;
  using Condition = report_chunks::Condition;
  using Job = report_chunks::Job;
  using Jobs = report_chunks::Jobs;
  // A job's deferred reports. They follow on from its chunks, and there is at least one.
  using Tail = std::vector<std::shared_ptr<const Published>>;

  // Reports that are to be added to the end of one chunk.
  struct Piece {
    std::string job;
    Chunk chunk;  // with no bytes if it is new
    std::string records;
    WindowId last = 0;
    std::exception_ptr failure;
  };

  static constexpr const char* kUnfilledMark = "unfilled";
  static constexpr std::uint64_t kMaxChunkBytes = 512 * kKiB;
  static constexpr std::uint64_t kMinChunksInBudget = 64;

  Impl(Disk& given, Retention kept);
  void note_unreadable(const FileName& name);
  // Takes these chunks as a job's, up to the last sound report in them. What follows that was torn by a crash.
  void recover(const std::string& group, std::deque<Chunk> chunks);
  void set_condition(const std::string& name, std::size_t chunk, Condition condition);
  [[noreturn]] void note_damage(const std::string& job, std::size_t chunk, const std::string& cause);
  // Whether the chunk can be read, and leads up to the next.
  bool is_sound(const std::string& job, std::size_t place);

  // With 0, there is none after the chunk.
  void mark_gap(const std::string& group, Chunk& chunk, WindowId after);
  // Takes as many of one job's reports as follow each other and go in one chunk.
  std::optional<Piece> take_piece(std::span<const Published* const>& reports);
  // After a failure the same bytes are written again, so nothing rests on a sync that follows a failed one.
  void write(Piece& piece);
  void shorten_tail(const std::string& job, WindowId through);  // under `mutex`
  // Syncs each job's tail, and then its list.
  void append(std::map<std::string, std::vector<const Published*>> by_job);
  void mark_if_unfilled();
  // Syncs a piece of each of the first few lists, and puts what is left of those last.
  void append_some(std::deque<std::span<const Published* const>>& lists);
  void write_whole(const std::string& name, std::string_view records);
  // Syncs the last of the reports as a chunk before the one at that place. Returns the rest.
  std::span<const Published> prepend_some(std::span<const Published> reports, std::size_t place);

  // The records of a whole and sound chunk, which lie in `contents`. Throws Error.
  std::vector<ReportRecord> read_chunk(const std::string& job, std::size_t place, Blob& contents);
  void drop_oldest_chunk(Jobs::iterator job);
  Range range_of(const std::string& name, const Job& job) const;  // under `mutex`
  void read_tail(const std::string& job, WindowId from, std::size_t limit,
                 std::vector<Published>& found) const;  // under `mutex`

  Disk& disk;
  const Retention retention;
  const std::uint64_t chunk_bytes = std::min(kMaxChunkBytes, retention.bytes / kMinChunksInBudget);
  // Reading what follows takes either mutex, and changing it takes both. Only the first is held across the disk.
  std::mutex disk_mutex, mutex;
  Jobs jobs;
  std::map<std::pair<std::string, WindowId>, Condition> unsound;  // chunks, by job and first window
  std::map<std::string, std::deque<Chunk>> unread;                // by group: those whose last could not be read
  std::uint64_t bytes = 0, syncs = 0;
  WindowId evicted_through = 0;
  bool unfilled = false, marked_unfilled = false;  // under the second mutex
  std::map<std::string, std::uint64_t> edits;      // by job
  std::map<std::string, FileName> aside;           // under the first mutex
  std::set<std::string> unreadable;                // of those; under the second
  std::unordered_map<std::string, Tail> tails;     // under the second
};

}  // namespace holdup::store
