// One file of the segment store.
//
// A log is a run of batches, each written with one sync and padded to whole blocks, so that a later write cannot tear
// an earlier one. A batch is a table, and then the segments that it lists, exactly as they came from the wire:
//
//   magic (4) | count (4) | checksum (8) | count entries (48 each) | segments | zeros
//
// The entries are in the order of their segments. A few zeros may also come before a segment, so that the disk can take
// it straight from the buffer that it arrived in.
//
// Retired logs are renamed and overwritten, since the file system then has no blocks to allocate. A table's checksum is
// seeded with its log's number and its own offset, and a file's number only rises, so what an earlier life of the file
// left behind is never mistaken for a table.
//
// When a log is finished, one table of all its segments is written beside it as its index, and recovery reads only
// that and three of the segments, since a log that was restored from a backup may be older than its index. The index is
// not synced: a log without a sound one is searched block by block, which also steps over damage.
#pragma once

#include <optional>

#include "segment/segment.hpp"
#include "store/file_name.hpp"

namespace holdup::store {

inline constexpr FileKind kSegmentFiles{"segments", 3};
static_assert(segment::kVersion == 3, "a new version of segments needs a new version of their files");

// Where a segment is. These are the bytes of a table's entry, little-endian.
struct LogEntry {
  StreamId stream = 0;
  SliceId slice = 0;
  segment::Key key;
  std::uint64_t checksum = 0;
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::uint32_t events_and_final = 0;  // twice the events, plus one if it is final

  static LogEntry of(StreamId stream, const segment::Header& header, std::size_t size);
  segment::Header header() const;
  // Whether `bytes` are this segment, undamaged.
  bool matches(std::string_view bytes) const;
};

// Segments laid out for one write.
struct LogBatch {
  struct Segment {
    LogEntry entry;
    std::string_view bytes;  // must outlive the batch
  };
  // `in_place` as in Disk::writes_in_place.
  LogBatch(std::vector<Segment> segments, bool in_place);

  std::vector<LogEntry> entries;        // by offset, which is from the batch's start until it is written
  std::vector<std::string_view> parts;  // the first is left for the table
  std::uint64_t bytes = 0;
};

// `read` is thread-safe, and the rest belongs to the appending thread. Failures of the disk throw Error.
class SegmentLog {
 public:
  struct Recovered {
    std::vector<LogEntry> entries;
    bool whole = true;  // false if a read failed, or a whole segment was not understood, so there may be more
  };

  // Opens or creates the file.
  SegmentLog(Disk& disk, std::uint64_t number);
  // The numbers of the logs on the disk, rising. Removes indexes that have no log.
  static std::vector<std::uint64_t> find_all(Disk& disk);

  // What an earlier process left in it, now synced. Nothing may be appended afterwards. Unless it is
  // `whole`, the files are left as they are, and this may be called again.
  Recovered recover();
  // A batch can be written once. Its entries count only when `sync` has returned.
  void write(LogBatch& batch);
  void sync();
  // Gives back what it has not used of a reused file, and writes the index if there is room for it.
  void finish();
  Blob read(std::uint64_t offset, std::size_t size) const { return file_->read(offset, size); }

  // After either of these only `read` may be called, and it may return anything.
  void remove();
  void hand_over(std::uint64_t number, std::uint64_t max_bytes);

  std::uint64_t number() const { return number_; }
  std::uint64_t end() const { return end_; }
  std::size_t appended() const { return entries_.size(); }
  std::uint64_t disk_bytes() const { return file_bytes_ + index_bytes_; }

 private:
  bool bears_out(std::span<const LogEntry> index) const;
  void trim_to(std::span<const LogEntry> entries);
  Recovered search() const;

  Disk& disk_;
  std::uint64_t number_;
  std::shared_ptr<File> file_;
  std::uint64_t end_ = 0, file_bytes_, index_bytes_ = 0;
  std::vector<LogEntry> entries_;  // until it is finished
};

}  // namespace holdup::store
