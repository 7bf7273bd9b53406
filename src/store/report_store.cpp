// Each job's reports are a run of chunks: files named by a hash of the job's name and by their first window. A chunk is
// small enough to read whole, so its name is all the index there is, and memory does not grow with the reports. It is a
// run of records, with little-endian integers:
//
//   size (8) | checksum (8) | a Published, as MessagePack
//
// Every report names the one before it, so a record or a whole chunk that has gone is noticed like any other damage.
#include "store/report_store.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "base/hash.hpp"
#include "base/raw.hpp"
#include "store/file_name.hpp"

namespace holdup::store {
namespace {

constexpr FileKind kReportFiles{"reports", 1};
// A torn chunk before the others would count as damage to them all, so one is written under this name first.
constexpr const char* kUnfinishedChunk = "unfinished-reports";
constexpr std::uint64_t kMaxChunkBytes = 512 * kKiB;
constexpr std::uint64_t kMinChunksInBudget = 64;
// Each job has files of its own. Synced in turn, many jobs' would take a slow disk longer than a report can wait.
constexpr std::size_t kSyncsAtOnce = 64;
// A job whose last report is this far behind the newest is taken to have ended.
constexpr WindowId kEndedAfterWindows = 600;

struct RecordHeader {
  std::uint64_t size = 0, checksum = 0;
};

// The leading fields of a Published.
struct Link {
  std::string job;
  WindowId window = 0, previous = 0;
  MSGPACK_DEFINE(job, window, previous)
};

struct Record {
  Link link;
  std::string_view packed;
  std::uint64_t end = 0;
};

struct Chunk {
  WindowId first = 0;
  std::uint64_t bytes = 0;
};

struct Job {
  std::deque<Chunk> chunks;  // never empty
  WindowId last = 0;
  std::uint64_t bytes = 0;

  // No report of the oldest chunk is later than this.
  WindowId oldest_chunk_end() const { return chunks.size() > 1 ? chunks[1].first - 1 : last; }
};

// Reports that are to be added to the end of one chunk.
struct Piece {
  std::string job;
  Chunk chunk;  // with no bytes if it is new
  std::string records;
  WindowId last = 0;
  std::exception_ptr failure;
};

std::string group_of(const std::string& job) { return fmt::format("{:016x}{:016x}", hash(job, 1), hash(job, 2)); }

std::string chunk_name(const std::string& group, WindowId first) {
  return FileName{group, static_cast<std::uint64_t>(first)}.text(kReportFiles);
}

void encode(const Published& report, std::string& into) {
  const std::string packed = pack(report);
  into += raw_bytes(RecordHeader{packed.size(), hash(packed)});
  into += packed;
}

// The records up to the first that is damaged or out of its place.
std::vector<Record> decode(std::string_view chunk, const std::string& group, WindowId first) {
  std::vector<Record> records;
  for (std::uint64_t offset = 0; chunk.size() - offset >= sizeof(RecordHeader); offset = records.back().end) {
    const auto header = from_raw<RecordHeader>(chunk.substr(offset));
    const std::string_view packed = chunk.substr(offset + sizeof header, header.size);
    if (packed.size() != header.size || hash(packed) != header.checksum) break;
    Link link = unpack<Link>(packed);
    const bool follows = records.empty()
                             ? link.window == first && group_of(link.job) == group
                             : link.previous == records.back().link.window && link.job == records[0].link.job;
    if (!follows) break;
    records.push_back({std::move(link), packed, offset + sizeof header + packed.size()});
  }
  return records;
}

}  // namespace

struct ReportStore::Impl {
  using Jobs = std::map<std::string, Job>;

  Impl(Disk& given, Retention kept) : disk(given), retention(kept) {
    std::map<std::string, std::deque<Chunk>> groups;
    for (const FileName& name : list_files(disk, kReportFiles)) {
      groups[name.group].push_back({static_cast<WindowId>(name.number), disk.open(name.text(kReportFiles))->size()});
    }
    for (auto& [group, chunks] : groups) recover(group, std::move(chunks));
  }

  // Takes these chunks as a job's, up to the last sound report in them.
  void recover(const std::string& group, std::deque<Chunk> chunks) {
    for (; !chunks.empty(); chunks.pop_back()) {
      const std::string name = chunk_name(group, chunks.back().first);
      const auto file = disk.open(name, Access::direct);
      file->sync();
      const Blob contents = read_whole(*file, chunks.back());
      const std::vector<Record> records = decode(contents.view(), group, chunks.back().first);
      if (records.empty()) {
        disk.remove(name);
        continue;
      }
      chunks.back().bytes = records.back().end;
      if (file->size() != records.back().end) file->truncate(records.back().end);
      const std::scoped_lock lock(mutex);
      Job& job = jobs[records.back().link.job] = {std::move(chunks), records.back().link.window};
      for (const Chunk& chunk : job.chunks) job.bytes += chunk.bytes;
      bytes += job.bytes;
      return;
    }
  }

  // A chunk that cannot be read is damaged from its start.
  static Blob read_whole(const File& file, const Chunk& chunk) try {
    return file.read(0, chunk.bytes);
  } catch (const Error&) {
    return {};
  }

  // Drops the job's chunks after the first `sound` ones, and whatever is damaged at the end of those.
  [[noreturn]] void drop_damaged(const std::string& job, std::size_t sound) {
    std::deque<Chunk> chunks = jobs.at(job).chunks;
    shortened.insert(job);
    {
      const std::scoped_lock lock(mutex);
      bytes -= jobs.at(job).bytes;
      mending[job] = std::max(mending[job], jobs.at(job).last);
      jobs.erase(job);
    }
    for (; chunks.size() > sound; chunks.pop_back()) disk.remove(chunk_name(group_of(job), chunks.back().first));
    recover(group_of(job), std::move(chunks));
    throw Error("this peer's copy of the job's reports is damaged, and is being fetched again");
  }

  void drop_oldest_chunk(Jobs::iterator job) {
    const Chunk chunk = job->second.chunks.front();
    disk.remove(chunk_name(group_of(job->first), chunk.first));
    const std::scoped_lock lock(mutex);
    bytes -= chunk.bytes;
    job->second.bytes -= chunk.bytes;
    job->second.chunks.pop_front();
    if (job->second.chunks.empty()) jobs.erase(job);
  }

  // Takes as many of one job's reports as follow each other and go in one chunk.
  std::optional<Piece> take_piece(std::span<const Published* const>& reports) {
    const Published& first = *reports.front();
    if (shortened.erase(first.job) != 0 && first.previous > (jobs.contains(first.job) ? jobs.at(first.job).last : 0)) {
      throw Error("the reports before these were found damaged, and must be fetched first");
    }
    if (jobs.contains(first.job) && first.window <= jobs.at(first.job).last) {
      reports = reports.subspan(1);
      return std::nullopt;
    }
    while (jobs.contains(first.job) && jobs.at(first.job).last != first.previous)
      drop_oldest_chunk(jobs.find(first.job));

    const bool extends = jobs.contains(first.job) && jobs.at(first.job).chunks.back().bytes < chunk_bytes;
    Piece piece{first.job, extends ? jobs.at(first.job).chunks.back() : Chunk{first.window}};
    do {
      encode(*reports.front(), piece.records);
      piece.last = reports.front()->window;
      reports = reports.subspan(1);
    } while (!reports.empty() && reports.front()->previous == piece.last &&
             piece.chunk.bytes + piece.records.size() < chunk_bytes);
    return piece;
  }

  // After a failure the same bytes are written again, so nothing rests on a sync that follows a failed one.
  void write(Piece& piece) try {
    const std::string name = chunk_name(group_of(piece.job), piece.chunk.first);
    try {
      const auto file = disk.open(name);
      file->write(piece.chunk.bytes, std::array{std::string_view(piece.records)});
      file->sync();
    } catch (const Error&) {
      if (piece.chunk.bytes == 0) disk.remove(name);
      throw;
    }
    const std::scoped_lock lock(mutex);
    Job& job = jobs[piece.job];
    if (piece.chunk.bytes == 0) job.chunks.push_back(piece.chunk);
    job.chunks.back().bytes += piece.records.size();
    job.bytes += piece.records.size();
    job.last = piece.last;
    ++syncs;
    if (mending.contains(piece.job) && mending.at(piece.job) <= piece.last) mending.erase(piece.job);
    bytes += piece.records.size();
  } catch (...) {
    piece.failure = std::current_exception();
  }

  // Syncs a piece of each of the first few lists, and puts what is left of those last.
  void append_some(std::deque<std::span<const Published* const>>& lists) {
    std::vector<Piece> pieces;
    for (std::size_t left = std::min(lists.size(), kSyncsAtOnce); left > 0; --left, lists.pop_front()) {
      if (auto piece = take_piece(lists.front())) pieces.push_back(std::move(*piece));
      if (!lists.front().empty()) lists.push_back(lists.front());
    }
    std::vector<std::function<void()>> steps;
    steps.reserve(pieces.size());
    for (Piece& piece : pieces) steps.emplace_back([this, &piece] { write(piece); });
    disk.overlap(steps);
    for (const Piece& piece : pieces) {
      if (piece.failure) std::rethrow_exception(piece.failure);
    }
  }

  // Syncs the last of the reports as a chunk before the job's first. Returns the rest.
  std::span<const Published> prepend_some(std::span<const Published> reports) {
    const std::string job = reports.back().job;
    Chunk chunk;
    std::string records;
    do {
      std::string record;
      encode(reports.back(), record);
      records.insert(0, record);
      chunk = {reports.back().window, records.size()};
      reports = reports.first(reports.size() - 1);
    } while (!reports.empty() && chunk.bytes < chunk_bytes);

    disk.remove(kUnfinishedChunk);
    const auto file = disk.open(kUnfinishedChunk);
    file->write(0, std::array{std::string_view(records)});
    file->sync();
    disk.rename(kUnfinishedChunk, chunk_name(group_of(job), chunk.first));
    const std::scoped_lock lock(mutex);
    jobs.at(job).chunks.push_front(chunk);
    jobs.at(job).bytes += chunk.bytes;
    bytes += chunk.bytes;
    return reports;
  }

  // The running job that holds the most and has a chunk to spare, if any. Jobs that have ended count together as one,
  // or enough of them would leave those that run next to nothing; then it is the one with the oldest chunk.
  std::optional<Jobs::iterator> greediest(WindowId newest) {
    std::optional<Jobs::iterator> running, ended;
    std::uint64_t ended_bytes = 0;
    for (auto each = jobs.begin(); each != jobs.end(); ++each) {
      const Job& job = each->second;
      if (newest - job.last >= kEndedAfterWindows) {
        ended_bytes += job.bytes;
        if (!ended || job.oldest_chunk_end() < (*ended)->second.oldest_chunk_end()) ended = each;
      } else if (job.chunks.size() > 1 && (!running || job.bytes > (*running)->second.bytes)) {
        running = each;
      }
    }
    return running && (*running)->second.bytes >= ended_bytes ? running : ended;
  }

  // The newest report is never evicted.
  std::vector<Range> evict() {
    std::vector<Range> gone;
    WindowId newest = 0;
    for (const auto& [name, job] : jobs) newest = std::max(newest, job.last);
    while (!jobs.empty()) {
      const auto oldest =
          std::ranges::min_element(jobs, {}, [](const auto& job) { return job.second.oldest_chunk_end(); });
      const WindowId age = newest - oldest->second.oldest_chunk_end();
      if (age == 0 || (bytes <= retention.bytes && age <= retention.windows)) break;
      const auto victim = age > retention.windows ? oldest : greediest(newest).value_or(oldest);
      const Job& job = victim->second;
      if (job.chunks.size() == 1) {
        gone.push_back({victim->first, job.chunks.front().first, job.last});
        const std::scoped_lock lock(mutex);
        evicted_through = std::max(evicted_through, job.last);
      }
      drop_oldest_chunk(victim);
    }
    return gone;
  }

  Disk& disk;
  const Retention retention;
  const std::uint64_t chunk_bytes = std::min(kMaxChunkBytes, retention.bytes / kMinChunksInBudget);
  // Reading what follows takes either mutex, and changing it takes both. Only the first is held across the disk.
  std::mutex disk_mutex, mutex;
  Jobs jobs;
  std::map<std::string, WindowId> mending;  // the last report that each had before it was damaged
  std::uint64_t bytes = 0, syncs = 0;
  WindowId evicted_through = 0;
  std::set<std::string> shortened;  // by damage, since their last append; under the first mutex
};

ReportStore::ReportStore(Disk& disk, Retention retention) : impl_(std::make_unique<Impl>(disk, retention)) {
  // A chunk that is short and not the last may have been restored from a backup, and lack reports that came later.
  for (const auto& [name, job] : Impl::Jobs(impl_->jobs)) {
    try {
      for (std::size_t i = 1; i < job.chunks.size(); ++i) {
        if (job.chunks[i - 1].bytes < impl_->chunk_bytes) read(name, job.chunks[i].first - 1, 1);
      }
    } catch (const Error& error) {
      spdlog::warn("job {:?}: {}", name, error.what());
    }
  }
}

ReportStore::~ReportStore() = default;

std::vector<ReportStore::Range> ReportStore::append(std::span<const Published> reports) {
  std::map<std::string_view, std::vector<const Published*>> by_job;
  for (const Published& report : reports) by_job[report.job].push_back(&report);
  std::deque<std::span<const Published* const>> lists;
  for (const auto& [job, list] : by_job) lists.emplace_back(list);
  while (!lists.empty()) {
    const std::scoped_lock lock(impl_->disk_mutex);
    impl_->append_some(lists);
  }
  const std::scoped_lock lock(impl_->disk_mutex);
  return impl_->evict();
}

std::vector<ReportStore::Range> ReportStore::prepend(std::span<const Published> reports, WindowId before) {
  std::vector<Range> gone;
  const std::string& job = reports.front().job;
  while (!reports.empty()) {
    const std::scoped_lock lock(impl_->disk_mutex);
    if (range(job).value_or(Range{}).first != before) break;
    reports = impl_->prepend_some(reports);
    before = range(job)->first;
    std::ranges::move(impl_->evict(), std::back_inserter(gone));
  }
  return gone;
}

std::vector<Published> ReportStore::read(const std::string& job, WindowId from, std::size_t limit) {
  const std::scoped_lock lock(impl_->disk_mutex);
  const auto held = impl_->jobs.find(job);
  if (held == impl_->jobs.end() || from > held->second.last) return {};
  const std::deque<Chunk>& chunks = held->second.chunks;
  const std::string group = group_of(job);
  const std::size_t after = std::ranges::upper_bound(chunks, from, {}, &Chunk::first) - chunks.begin();

  std::vector<Published> found;
  std::optional<WindowId> last;
  for (std::size_t i = after == 0 ? 0 : after - 1; i < chunks.size() && found.size() < limit; ++i) {
    const Blob contents = Impl::read_whole(*impl_->disk.open(chunk_name(group, chunks[i].first)), chunks[i]);
    const std::vector<Record> records = decode(contents.view(), group, chunks[i].first);
    if (records.empty() || (last && records.front().link.previous != *last)) impl_->drop_damaged(job, i);
    if (records.back().end != chunks[i].bytes) impl_->drop_damaged(job, i + 1);
    for (const Record& record : records) {
      if (record.link.window >= from && found.size() < limit) found.push_back(unpack<Published>(record.packed));
    }
    last = records.back().link.window;
  }
  return found;
}

std::optional<ReportStore::Range> ReportStore::range(const std::string& job) const {
  const std::scoped_lock lock(impl_->mutex);
  const auto held = impl_->jobs.find(job);
  if (held == impl_->jobs.end()) return std::nullopt;
  return Range{job, held->second.chunks.front().first, held->second.last};
}

std::vector<ReportStore::Range> ReportStore::jobs() const {
  const std::scoped_lock lock(impl_->mutex);
  std::vector<Range> ranges;
  ranges.reserve(impl_->jobs.size());
  for (const auto& [name, job] : impl_->jobs) ranges.push_back({name, job.chunks.front().first, job.last});
  return ranges;
}

std::map<std::string, WindowId> ReportStore::mending() const {
  const std::scoped_lock lock(impl_->mutex);
  return impl_->mending;
}

void ReportStore::stop_mending(const std::string& job) {
  const std::scoped_lock disk_lock(impl_->disk_mutex);
  const std::scoped_lock lock(impl_->mutex);
  impl_->mending.erase(job);
}

ReportStore::Usage ReportStore::usage() const {
  const std::scoped_lock lock(impl_->mutex);
  return {impl_->bytes, impl_->retention.bytes, impl_->evicted_through, impl_->syncs};
}

}  // namespace holdup::store
