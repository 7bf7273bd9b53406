#include "store/segment_log.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hash.hpp"
#include "base/limits.hpp"
#include "base/raw.hpp"
#include "segment/envelope.hpp"

namespace holdup::store {
namespace {

constexpr std::array<char, 4> kTableMagic{'H', 'S', 'E', 'G'};
constexpr std::uint64_t kIndexOffset = ~std::uint64_t{0};  // where an index says that it is
constexpr std::size_t kSearchBytes = 4 * kMiB;
constexpr std::array<char, kBlockBytes> kZeros{};
constexpr std::uint64_t kBytesPerPadding = 32;  // at least; past that, segments are copied instead

struct TableHeader {
  std::array<char, 4> magic = kTableMagic;
  std::uint32_t count = 0;
  std::uint64_t checksum = 0;
};
static_assert(sizeof(TableHeader) == 16 && sizeof(LogEntry) == 48);

std::string log_name(std::uint64_t number) { return FileName{"log", number}.text(kSegmentFiles); }
std::string index_name(std::uint64_t number) { return FileName{"index", number}.text(kSegmentFiles); }

std::uint64_t table_bytes(std::uint64_t count) { return sizeof(TableHeader) + count * sizeof(LogEntry); }

std::uint64_t table_checksum(std::string_view entries, std::uint64_t log, std::uint64_t offset) {
  return hash(entries, hash(raw_bytes(std::array{log, offset})));
}

std::string encode_table(std::span<const LogEntry> entries, std::uint64_t log, std::uint64_t offset) {
  const std::string_view body(reinterpret_cast<const char*>(entries.data()), entries.size_bytes());
  const TableHeader header{.count = static_cast<std::uint32_t>(entries.size()),
                           .checksum = table_checksum(body, log, offset)};
  return std::string(raw_bytes(header)).append(body);
}

// The size of the table that `bytes` seem to begin with, or 0.
std::uint64_t claimed_table_bytes(std::string_view bytes) {
  if (bytes.size() < sizeof(TableHeader)) return 0;
  const auto header = from_raw<TableHeader>(bytes);
  return header.magic == kTableMagic ? table_bytes(header.count) : 0;
}

// Empty unless `bytes` begin with a sound table.
std::vector<LogEntry> decode_table(std::string_view bytes, std::uint64_t log, std::uint64_t offset) {
  const std::uint64_t size = claimed_table_bytes(bytes);
  if (size == 0 || size > bytes.size()) return {};
  std::string_view body = bytes.substr(sizeof(TableHeader), size - sizeof(TableHeader));
  if (table_checksum(body, log, offset) != from_raw<TableHeader>(bytes).checksum) return {};
  std::vector<LogEntry> entries;
  for (; !body.empty(); body.remove_prefix(sizeof(LogEntry))) entries.push_back(from_raw<LogEntry>(body));
  std::erase_if(entries, [](const LogEntry& entry) { return entry.size > kMaxSegmentBytes; });
  return entries;
}

// Reads a file from start to end in large pieces. What cannot be read is empty.
class ReadAhead {
 public:
  ReadAhead(const File& file, std::uint64_t file_bytes) : file_(file), file_bytes_(file_bytes) {}

  // Valid until the next call.
  std::string_view at(std::uint64_t offset, std::uint64_t size) try {
    if (offset >= file_bytes_ || size > file_bytes_ - offset) return {};
    if (offset < start_ || offset + size > start_ + piece_.size()) {
      piece_ = file_.read(
          offset, offset < unreadable_until_ ? size : std::max(size, std::min(kSearchBytes, file_bytes_ - offset)));
      start_ = offset;
    }
    return piece_.view().substr(offset - start_, size);
  } catch (const Error&) {
    missed_ |= offset < unreadable_until_;
    if (offset < unreadable_until_) return {};
    unreadable_until_ = offset + kSearchBytes;
    return at(offset, size);
  }

  bool missed() const { return missed_; }

 private:
  const File& file_;
  bool missed_ = false;
  std::uint64_t file_bytes_, start_ = 0, unreadable_until_ = 0;
  Blob piece_;
};

}  // namespace

LogEntry LogEntry::of(StreamId stream, const segment::Header& header, std::size_t size) {
  return {stream,
          header.slice,
          header.key,
          header.checksum,
          0,
          static_cast<std::uint32_t>(size),
          2 * header.events + (header.final ? 1 : 0)};
}

segment::Header LogEntry::header() const {
  return {.slice = slice,
          .key = key,
          .events = events_and_final / 2,
          .final = events_and_final % 2 == 1,
          .checksum = checksum};
}

bool LogEntry::matches(std::string_view bytes) const try {
  return segment::verify_stored(bytes) == header();
} catch (const Error&) {
  return false;
}

LogBatch::LogBatch(std::vector<Segment> segments, bool in_place) : parts(1), bytes(table_bytes(segments.size())) {
  const auto address = [](const Segment& each) { return reinterpret_cast<std::size_t>(each.bytes.data()); };
  const auto apart = [&](const Segment& one, const Segment& next) {
    return !in_place || address(one) + one.bytes.size() != address(next);
  };
  const auto add = [this](std::string_view part) {
    parts.push_back(part);
    bytes += part.size();
  };
  if (in_place) std::ranges::sort(segments, {}, address);
  entries.reserve(segments.size());
  std::uint64_t padded = 0;
  for (auto first = segments.begin(); first != segments.end();) {
    // The segments of one request are one part.
    const auto last = std::adjacent_find(first, segments.end(), apart);
    const std::span run(first, last == segments.end() ? last : last + 1);
    const std::size_t size = address(run.back()) + run.back().bytes.size() - address(*first);
    const std::size_t padding = (address(*first) - bytes) % kBlockBytes;
    if (in_place && size >= kLeastInPlaceBytes && padded + padding <= (bytes + size) / kBytesPerPadding) {
      add({kZeros.data(), padding});
      padded += padding;
    }
    for (const Segment& each : run) entries.emplace_back(each.entry).offset = bytes + (address(each) - address(*first));
    add({first->bytes.data(), size});
    first += std::ssize(run);
  }
  add({kZeros.data(), whole_blocks(bytes) - bytes});
}

SegmentLog::SegmentLog(Disk& disk, std::uint64_t number)
    : disk_(disk), number_(number), file_(disk.open(log_name(number), Access::direct)), file_bytes_(file_->size()) {}

std::vector<std::uint64_t> SegmentLog::find_all(Disk& disk) {
  const std::vector<FileName> names = adopt_files(disk, kSegmentFiles);
  std::vector<std::uint64_t> numbers;
  for (const FileName& name : names) {
    if (name.group == "log") numbers.push_back(name.number);
    if (!std::ranges::binary_search(names, FileName{"log", name.number})) disk.remove(index_name(name.number));
  }
  return numbers;
}

SegmentLog::Recovered SegmentLog::recover() {
  file_->sync();  // even a finished log may just have been copied from a backup
  std::vector<LogEntry> listed;
  try {
    const auto index = disk_.open(index_name(number_));
    index_bytes_ = index->size();
    listed = decode_table(index->read(0, index_bytes_).view(), number_, kIndexOffset);
    if (!listed.empty() && bears_out(listed)) {
      trim_to(listed);
      return {std::move(listed)};
    }
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
    if (!listed.empty()) return {std::move(listed)};  // each segment is checked when it is read
  }
  Recovered found = search();
  if (!found.whole) {
    spdlog::warn("some of {} cannot be read, so it is kept and tried again", log_name(number_));
    return found;
  }
  entries_ = found.entries;
  finish();
  return found;
}

bool SegmentLog::bears_out(std::span<const LogEntry> index) const {
  return std::ranges::all_of(
      std::array{index.front(), index[index.size() / 2], index.back()}, [&](const LogEntry& entry) {
        return entry.offset + entry.size <= file_bytes_ && entry.matches(read(entry.offset, entry.size).view());
      });
}

SegmentLog::Recovered SegmentLog::search() const {
  std::vector<LogEntry> found;
  ReadAhead file(*file_, file_bytes_);
  bool understood = true;
  for (std::uint64_t offset = 0; offset < file_bytes_;) {
    const std::uint64_t claimed = claimed_table_bytes(file.at(offset, sizeof(TableHeader)));
    std::uint64_t next = offset + kBlockBytes;
    for (const LogEntry& entry : decode_table(file.at(offset, claimed), number_, offset)) {
      const std::string_view bytes = file.at(entry.offset, entry.size);
      if (!entry.matches(bytes)) {
        understood = understood && !segment::has_checksum(bytes, entry.checksum);
        continue;
      }
      found.push_back(entry);
      next = std::max(next, whole_blocks(entry.offset + entry.size));
    }
    offset = next;
  }
  return {std::move(found), understood && !file.missed()};
}

void SegmentLog::write(LogBatch& batch) {
  for (LogEntry& entry : batch.entries) entry.offset += end_;
  const std::string table = encode_table(batch.entries, number_, end_);
  batch.parts.front() = table;
  file_bytes_ = std::max(file_bytes_, end_ + batch.bytes);
  file_->write(end_, batch.parts);
  end_ += batch.bytes;
  entries_.insert(entries_.end(), batch.entries.begin(), batch.entries.end());
}

void SegmentLog::sync() { file_->sync(); }

// A file that is nearly full keeps its blocks for the next log, which is then cheaper to write.
void SegmentLog::trim_to(std::span<const LogEntry> entries) {
  const std::uint64_t end = entries.empty() ? 0 : whole_blocks(entries.back().offset + entries.back().size);
  if (end >= file_bytes_ / 8 * 7) return;
  file_->truncate(end);
  file_bytes_ = end;
}

void SegmentLog::finish() try {
  trim_to(entries_);
  const std::string table = encode_table(std::exchange(entries_, {}), number_, kIndexOffset);
  index_bytes_ = table.size();
  disk_.open(index_name(number_))->write(0, std::array{std::string_view(table)});
} catch (const Error& error) {
  spdlog::warn("{}; the next start will be slower", error.what());
}

void SegmentLog::remove() {
  disk_.remove(index_name(number_));
  disk_.remove(log_name(number_));
}

void SegmentLog::hand_over(std::uint64_t number, std::uint64_t max_bytes) {
  disk_.remove(index_name(number_));
  disk_.rename(log_name(number_), log_name(number));
  if (file_bytes_ > max_bytes) file_->truncate(max_bytes);
}

}  // namespace holdup::store
