// Each job's reports are a run of chunks: files named by a hash of the job's name and by their first window. A chunk is
// small enough to read whole, so its name is all the index there is, and memory does not grow with the reports. It is a
// run of the records of report_record.hpp.
//
// Every report names the one before it, so a record or a whole chunk that has gone is noticed like any other damage.
// A gap that is known is told from that by an empty file, which is named for the last window before the gap.
#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "store/file_name.hpp"
#include "store/report_record.hpp"

namespace holdup::store::report_chunks {

inline constexpr FileKind kReportFiles{"reports", 1};
inline constexpr FileKind kGapFiles{"gap", 1};
inline constexpr FileKind kUnreadableFiles{"unreadable", 1};
inline constexpr FileKind kSupersededFiles{"superseded", 1};  // only earlier releases wrote these

enum class Condition { sound, damaged, abandoned };

struct Chunk {
  WindowId first = 0;
  std::uint64_t bytes = 0;
  Condition condition = Condition::sound;
  WindowId gap_after = 0;  // its last window, if the next chunk is known not to follow on from that
};

struct Job {
  std::deque<Chunk> chunks;  // never empty
  WindowId last = 0;
  std::uint64_t bytes = 0;
  std::size_t hidden = 0;  // the chunks that are not served: up to the last abandoned one, but never the newest

  // No report of that chunk is later than this.
  WindowId end_of(std::size_t chunk) const {
    if (chunks[chunk].gap_after != 0) return chunks[chunk].gap_after;
    return chunk + 1 < chunks.size() ? chunks[chunk + 1].first - 1 : last;
  }
  WindowId oldest_chunk_end() const { return end_of(0); }
  // The chunk that would hold the window, or the first.
  std::size_t place_of(WindowId window) const {
    return std::max<std::ptrdiff_t>(std::ranges::upper_bound(chunks, window, {}, &Chunk::first) - chunks.begin(), 1) -
           1;
  }
  void pop_oldest() {
    bytes -= chunks.front().bytes;
    chunks.pop_front();
    hidden -= hidden > 0 ? 1 : 0;
  }
};
using Jobs = std::map<std::string, Job>;

// The part of its files' names that stands for the job.
std::string group_of(const std::string& job);
FileName file_of(const std::string& group, WindowId window);
std::string chunk_name(const std::string& group, WindowId first);
std::string gap_name(const std::string& group, WindowId after);

// The records up to the first that is damaged or out of its place.
std::vector<ReportRecord> decode(std::string_view chunk, const std::string& group, WindowId first);

}  // namespace holdup::store::report_chunks
