// Each job's reports are a run of chunks: files named by a hash of the job's name and by their first window. A chunk is
// small enough to read whole, so its name is all the index there is, and memory does not grow with the reports. It is a
// run of the records of report_record.hpp.
//
// Every report names the one before it, so a record or a whole chunk that has gone is noticed like any other damage.
// A gap that is known is told from that by an empty file, which is named for the last window before the gap.
#include "store/report_store.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>
#include <unordered_map>

#include "base/assert.hpp"
#include "base/hash.hpp"
#include "store/file_name.hpp"
#include "store/report_record.hpp"

namespace holdup::store {
namespace {

constexpr FileKind kReportFiles{"reports", 1};
constexpr FileKind kGapFiles{"gap", 1};
constexpr FileKind kUnreadableFiles{"unreadable", 1}, kSupersededFiles{"superseded", 1};
// A torn chunk before the others would count as damage to them all, so one is written under this name first.
constexpr const char* kUnfinishedChunk = "unfinished-reports";
constexpr const char* kUnfilledMark = "unfilled";
constexpr std::uint64_t kMaxChunkBytes = 512 * kKiB;
constexpr std::uint64_t kMinChunksInBudget = 64;
// Of the budget, for the reports that come while the ledger retires old ones.
constexpr std::uint64_t kPartForNewReports = 32;
// Each job has files of its own. Synced in turn, many jobs' would take a slow disk longer than a report can wait.
constexpr std::size_t kSyncsAtOnce = 64;
// A job whose last report is this far behind the newest is taken to have ended.
constexpr WindowId kEndedAfterWindows = 600;

using Record = ReportRecord;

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

std::string group_of(const std::string& job) { return fmt::format("{:016x}{:016x}", hash(job, 1), hash(job, 2)); }

FileName file_of(const std::string& group, WindowId window) { return {group, static_cast<std::uint64_t>(window)}; }
std::string chunk_name(const std::string& group, WindowId first) { return file_of(group, first).text(kReportFiles); }
std::string gap_name(const std::string& group, WindowId after) { return file_of(group, after).text(kGapFiles); }

void encode(const Published& report, std::string& into) { Record::write(pack(report), into); }

// The records up to the first that is damaged or out of its place.
std::vector<Record> decode(std::string_view chunk, const std::string& group, WindowId first) {
  std::vector<Record> records;
  while (std::optional<Record> record = Record::read(chunk, records.empty() ? 0 : records.back().end)) {
    const Record::Link& link = record->link;
    const bool follows = records.empty()
                             ? link.window == first && group_of(link.job) == group
                             : link.previous == records.back().link.window && link.job == records[0].link.job;
    if (!follows) break;
    records.push_back(std::move(*record));
  }
  return records;
}

// The running job that holds the most and has a chunk to spare, if any. Jobs that have ended count together as one,
// or enough of them would leave those that run next to nothing; then it is the one with the oldest chunk.
std::optional<Jobs::iterator> greediest(Jobs& jobs, WindowId newest) {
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

ReportStore::Surplus surplus_of(const Jobs& held, std::uint64_t bytes, ReportStore::Retention retention) {
  retention.bytes -= retention.bytes / kPartForNewReports;
  WindowId newest = 0;
  for (const auto& [name, job] : held) newest = std::max(newest, job.last);
  const auto is_too_old = [&](const auto& job) { return newest - job.second.oldest_chunk_end() > retention.windows; };
  if (bytes <= retention.bytes && std::ranges::none_of(held, is_too_old)) return {};

  ReportStore::Surplus surplus;
  for (Jobs jobs = held; !jobs.empty();) {
    const auto oldest =
        std::ranges::min_element(jobs, {}, [](const auto& job) { return job.second.oldest_chunk_end(); });
    if (oldest->second.oldest_chunk_end() == newest || (bytes <= retention.bytes && !is_too_old(*oldest))) break;
    const auto victim = is_too_old(*oldest) ? oldest : greediest(jobs, newest).value_or(oldest);
    Job& job = victim->second;
    surplus[victim->first] = job.oldest_chunk_end() + 1;
    bytes -= job.chunks.front().bytes;
    job.pop_oldest();
    if (job.chunks.empty()) jobs.erase(victim);
  }
  return surplus;
}

}  // namespace

struct ReportStore::Impl {
  Impl(Disk& given, Retention kept) : disk(given), retention(kept) {
    std::map<std::string, std::deque<Chunk>> groups;
    for (const FileName& name : adopt_files(disk, kReportFiles)) {
      const auto file = disk.open(name.text(kReportFiles));
      file->sync();  // it may just have been copied from a backup
      groups[name.group].push_back({static_cast<WindowId>(name.number), file->size()});
    }
    for (const FileName& name : adopt_files(disk, kGapFiles)) {
      std::deque<Chunk>& chunks = groups[name.group];
      const auto after = static_cast<WindowId>(name.number);
      const auto next = std::ranges::upper_bound(chunks, after, {}, &Chunk::first);
      if (next == chunks.begin() || std::prev(next)->gap_after != 0) {
        disk.remove(name.text(kGapFiles));  // its chunk was never written, or has been deleted
      } else {
        std::prev(next)->gap_after = after;
      }
    }
    for (auto& [group, chunks] : groups) recover(group, std::move(chunks));
    marked_unfilled = std::ranges::count(disk.list(), kUnfilledMark) > 0;
    unfilled = marked_unfilled || jobs.empty();
    for (const FileName& name : adopt_files(disk, kUnreadableFiles)) note_unreadable(name);
    for (const FileName& name : adopt_files(disk, kSupersededFiles)) aside[name.text(kSupersededFiles)] = name;
  }

  void note_unreadable(const FileName& name) {
    aside[name.text(kUnreadableFiles)] = name;
    const std::scoped_lock lock(mutex);
    unreadable.insert(name.text(kUnreadableFiles));
  }

  // Takes these chunks as a job's, up to the last sound report in them. What follows that was torn by a crash.
  void recover(const std::string& group, std::deque<Chunk> chunks) {
    for (; !chunks.empty(); chunks.pop_back()) {
      const std::string name = chunk_name(group, chunks.back().first);
      const auto file = disk.open(name, Access::direct);
      file->sync();
      Blob contents;
      try {
        contents = file->read(0, chunks.back().bytes);
      } catch (const Error& error) {
        const std::scoped_lock lock(mutex);
        if (unread.insert_or_assign(group, std::move(chunks)).second) spdlog::warn("{}", error.what());
        return;
      }
      const std::vector<Record> records = decode(contents.view(), group, chunks.back().first);
      if (records.empty()) {
        disk.remove(name);
        continue;
      }
      chunks.back().bytes = records.back().end;
      if (file->size() != records.back().end) file->truncate(records.back().end);
      mark_gap(group, chunks.back(), 0);
      const std::scoped_lock lock(mutex);
      Job& job = jobs[records.back().link.job] = {std::move(chunks), records.back().link.window};
      for (const Chunk& chunk : job.chunks) job.bytes += chunk.bytes;
      bytes += job.bytes;
      break;
    }
    const std::scoped_lock lock(mutex);
    unread.erase(group);
  }

  // With 0, there is none after the chunk.
  void mark_gap(const std::string& group, Chunk& chunk, WindowId after) {
    if (chunk.gap_after == after) return;
    if (chunk.gap_after != 0) disk.remove(gap_name(group, chunk.gap_after));
    if (after != 0) disk.open(gap_name(group, after));
    const std::scoped_lock lock(mutex);
    chunk.gap_after = after;
  }

  void set_condition(const std::string& name, std::size_t chunk, Condition condition) {
    Job& job = jobs.at(name);
    if (job.chunks[chunk].condition == condition) return;
    const std::scoped_lock lock(mutex);
    job.chunks[chunk].condition = condition;
    job.hidden = 0;
    for (std::size_t i = 0; i < job.chunks.size(); ++i) {
      if (job.chunks[i].condition == Condition::abandoned) job.hidden = std::min(i + 1, job.chunks.size() - 1);
    }
    if (condition == Condition::sound) {
      unsound.erase({name, job.chunks[chunk].first});
    } else {
      unsound[{name, job.chunks[chunk].first}] = condition;
    }
  }

  [[noreturn]] void note_damage(const std::string& job, std::size_t chunk, const std::string& cause) {
    if (jobs.at(job).chunks[chunk].condition == Condition::sound) {
      spdlog::warn("job {:?}: {}", job, cause);
      set_condition(job, chunk, Condition::damaged);
    }
    throw Error("this peer's copy of the job's reports is damaged or cannot be read, and is being fetched again");
  }

  // The records of a whole and sound chunk, which lie in `contents`. Throws Error.
  std::vector<Record> read_chunk(const std::string& job, std::size_t place, Blob& contents) {
    const Chunk chunk = jobs.at(job).chunks[place];
    const std::string name = chunk_name(group_of(job), chunk.first);
    try {
      contents = disk.open(name)->read(0, chunk.bytes);
    } catch (const Error& error) {
      note_damage(job, place, error.what());
    }
    std::vector<Record> records = decode(contents.view(), group_of(job), chunk.first);
    if (records.empty() || records.back().end != chunk.bytes) note_damage(job, place, name + " is damaged");
    return records;
  }

  // Whether the chunk can be read, and leads up to the next.
  bool is_sound(const std::string& job, std::size_t place) try {
    Blob contents;
    const WindowId last = read_chunk(job, place, contents).back().link.window;
    return last == jobs.at(job).end_of(place) || (place + 1 < jobs.at(job).chunks.size() &&
                                                  read_chunk(job, place + 1, contents).front().link.previous == last);
  } catch (const Error&) {
    return false;
  }

  void drop_oldest_chunk(Jobs::iterator job) {
    const Chunk chunk = job->second.chunks.front();
    disk.remove(chunk_name(group_of(job->first), chunk.first));
    mark_gap(group_of(job->first), job->second.chunks.front(), 0);
    const std::scoped_lock lock(mutex);
    bytes -= chunk.bytes;
    unsound.erase({job->first, chunk.first});
    job->second.pop_oldest();
    if (!job->second.chunks.empty()) return;
    tails.erase(job->first);
    jobs.erase(job);
  }

  // Takes as many of one job's reports as follow each other and go in one chunk.
  std::optional<Piece> take_piece(std::span<const Published* const>& reports) {
    const Published& first = *reports.front();
    if (unread.contains(group_of(first.job))) throw Error("the newest file of a job's reports cannot be read");
    if (jobs.contains(first.job) && first.window <= jobs.at(first.job).last) {
      reports = reports.subspan(1);
      return std::nullopt;
    }
    Chunk* newest = jobs.contains(first.job) ? &jobs.at(first.job).chunks.back() : nullptr;
    if (newest != nullptr) {
      const WindowId last = jobs.at(first.job).last;
      mark_gap(group_of(first.job), *newest, last == first.previous ? 0 : last);
    }
    const bool extends = newest != nullptr && newest->bytes < chunk_bytes && newest->condition == Condition::sound &&
                         newest->gap_after == 0;
    Piece piece{first.job, extends ? *newest : Chunk{first.window}};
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
    bytes += piece.records.size();
    shorten_tail(piece.job, piece.last);
  } catch (...) {
    piece.failure = std::current_exception();
  }

  // The caller of these three holds `mutex`.
  void shorten_tail(const std::string& job, WindowId through) {
    const auto tail = tails.find(job);
    if (tail == tails.end()) return;
    std::erase_if(tail->second, [&](const auto& report) { return report->window <= through; });
    if (tail->second.empty()) tails.erase(tail);
  }

  Range range_of(const std::string& name, const Job& job) const {
    const auto tail = tails.find(name);
    return {name, job.chunks[job.hidden].first, tail == tails.end() ? job.last : tail->second.back()->window,
            edits.contains(name) ? edits.at(name) : 0};
  }

  void read_tail(const std::string& job, WindowId from, std::size_t limit, std::vector<Published>& found) const {
    const auto tail = tails.find(job);
    if (tail == tails.end()) return;
    for (const auto& report : tail->second) {
      if (report->window >= from && found.size() < limit) found.push_back(*report);
    }
  }

  // Syncs each job's tail, and then its list.
  void append(std::map<std::string, std::vector<const Published*>> by_job) {
    Tail written;
    std::deque<std::span<const Published* const>> lists;
    for (auto& [job, list] : by_job) {
      const std::scoped_lock lock(mutex);
      if (const auto tail = tails.find(job); tail != tails.end()) {
        written.insert(written.end(), tail->second.begin(), tail->second.end());
        std::ranges::transform(tail->second, std::inserter(list, list.begin()), [](auto& each) { return each.get(); });
      }
      if (!list.empty()) lists.emplace_back(list);
    }
    while (!lists.empty()) {
      const std::scoped_lock lock(disk_mutex);
      mark_if_unfilled();
      append_some(lists);
    }
  }

  void mark_if_unfilled() {
    std::unique_lock lock(mutex);
    if (!unfilled) return;
    marked_unfilled = true;
    lock.unlock();
    disk.open(kUnfilledMark);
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

  void write_whole(const std::string& name, std::string_view records) {
    disk.remove(kUnfinishedChunk);
    const auto file = disk.open(kUnfinishedChunk);
    file->write(0, std::array{records});
    file->sync();
    disk.rename(kUnfinishedChunk, name);
  }

  // Syncs the last of the reports as a chunk before the one at that place. Returns the rest.
  std::span<const Published> prepend_some(std::span<const Published> reports, std::size_t place) {
    const std::string job = reports.back().job, group = group_of(job);
    const WindowId last = reports.back().window;
    WindowId previous = 0;
    Chunk chunk;
    std::string records;
    do {
      std::string record;
      encode(reports.back(), record);
      records.insert(0, record);
      chunk = {reports.back().window, records.size()};
      previous = reports.back().previous;
      reports = reports.first(reports.size() - 1);
    } while (!reports.empty() && chunk.bytes < chunk_bytes);

    Blob next;
    mark_gap(group, chunk, read_chunk(job, place, next).front().link.previous == last ? 0 : last);
    try {
      write_whole(chunk_name(group, chunk.first), records);
    } catch (const Error&) {
      mark_gap(group, chunk, 0);
      throw;
    }
    std::deque<Chunk>& chunks = jobs.at(job).chunks;
    {
      const std::scoped_lock lock(mutex);
      chunks.insert(chunks.begin() + static_cast<std::ptrdiff_t>(place), chunk);
      jobs.at(job).bytes += chunk.bytes;
      bytes += chunk.bytes;
      if (place > 0) ++edits[job];
    }
    if (place > 0 && chunks[place - 1].gap_after == previous) mark_gap(group, chunks[place - 1], 0);
    return reports;
  }

  // Sets aside what the job's newest chunk has after that window.
  void supersede_some(const std::string& name, WindowId window) {
    Job& job = jobs.at(name);
    const std::string group = group_of(name), file = chunk_name(group, job.chunks.back().first);
    const std::size_t place = job.chunks.size() - 1;
    Blob contents, earlier;
    const std::vector<Record> records = read_chunk(name, place, contents);
    const auto later = std::ranges::find_if(records, [&](const Record& each) { return each.link.window > window; });
    const std::uint64_t kept_bytes = later == records.begin() ? 0 : std::prev(later)->end;
    const WindowId last =
        kept_bytes == 0 && place > 0 ? read_chunk(name, place - 1, earlier).back().link.window : later->link.previous;
    mark_gap(group, job.chunks.back(), 0);
    const FileName moved = file_of(group, later->link.window);
    write_whole(moved.text(kSupersededFiles), contents.view().substr(kept_bytes));
    aside[moved.text(kSupersededFiles)] = moved;
    kept_bytes == 0 ? disk.remove(file) : write_whole(file, contents.view().substr(0, kept_bytes));
    set_condition(name, place, Condition::sound);

    const std::scoped_lock lock(mutex);
    const std::uint64_t moved_bytes = std::exchange(job.chunks.back().bytes, kept_bytes) - kept_bytes;
    job.bytes -= moved_bytes;
    bytes -= moved_bytes;
    job.last = last;
    ++edits[name];
    if (kept_bytes == 0) job.chunks.pop_back();
    job.hidden = std::min(job.hidden, job.chunks.size() - 1);
    if (job.chunks.empty()) jobs.erase(name);
  }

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

ReportStore::ReportStore(Disk& disk, Retention retention) : impl_(std::make_unique<Impl>(disk, retention)) {
  // A chunk that is short and not the last may have been restored from a backup, and lack reports that came later.
  for (const auto& [name, job] : impl_->jobs) {
    for (std::size_t i = 0; i + 1 < job.chunks.size(); ++i) {
      if (job.chunks[i].bytes < impl_->chunk_bytes && !impl_->is_sound(name, i))
        impl_->set_condition(name, i, Condition::damaged);
    }
  }
}

ReportStore::~ReportStore() = default;

void ReportStore::append(std::span<const Published> reports) {
  std::map<std::string, std::vector<const Published*>> by_job;
  for (const Published& report : reports) by_job[report.job].push_back(&report);
  impl_->append(std::move(by_job));
}

bool ReportStore::defer(Published& report) {
  const std::scoped_lock lock(impl_->mutex);
  const auto held = impl_->jobs.find(report.job);
  if (held == impl_->jobs.end() || impl_->range_of(held->first, held->second).last != report.previous) return false;
  impl_->tails[held->first].push_back(std::make_shared<const Published>(std::move(report)));
  return true;
}

void ReportStore::flush(std::span<const std::string> jobs) {
  std::map<std::string, std::vector<const Published*>> by_job;
  for (const std::string& job : jobs) by_job.try_emplace(job);
  impl_->append(std::move(by_job));
}

void ReportStore::prepend(std::span<const Published> reports, WindowId before) {
  const std::string& job = reports.front().job;
  while (!reports.empty()) {
    const std::scoped_lock lock(impl_->disk_mutex);
    const auto held = impl_->jobs.find(job);
    if (held == impl_->jobs.end()) break;
    const std::deque<Chunk>& chunks = held->second.chunks;
    const std::size_t place = held->second.place_of(before);
    const bool has_room = place == 0
                              ? !surplus().contains(job)
                              : place > held->second.hidden && held->second.end_of(place - 1) < reports.front().window;
    if (chunks[place].first != before || reports.back().window >= before || !has_room) break;
    reports = impl_->prepend_some(reports, place);
    before = chunks[place].first;
  }
}

std::vector<Published> ReportStore::read(const std::string& job, WindowId from, std::size_t limit) {
  std::vector<Published> found;
  if (const std::scoped_lock lock(impl_->mutex); impl_->jobs.contains(job) && from > impl_->jobs.at(job).last) {
    impl_->read_tail(job, from, limit, found);
    return found;
  }
  const std::scoped_lock disk_lock(impl_->disk_mutex);
  const auto held = impl_->jobs.find(job);
  if (held == impl_->jobs.end()) return {};

  std::optional<WindowId> last;
  for (std::size_t i = std::max(held->second.place_of(from), held->second.hidden);
       i < held->second.chunks.size() && found.size() < limit; ++i) {
    Blob contents;
    const std::vector<Record> records = impl_->read_chunk(job, i, contents);
    if (last && records.front().link.previous != *last && held->second.chunks[i - 1].gap_after != *last)
      impl_->note_damage(job, i - 1, "some reports are missing");
    for (const Record& record : records) {
      if (record.link.window >= from && found.size() < limit) found.push_back(unpack<Published>(record.packed));
    }
    last = records.back().link.window;
  }
  const std::scoped_lock lock(impl_->mutex);
  impl_->read_tail(job, from, limit, found);
  return found;
}

std::optional<ReportStore::Range> ReportStore::range(const std::string& job) const {
  const std::scoped_lock lock(impl_->mutex);
  const auto held = impl_->jobs.find(job);
  if (held == impl_->jobs.end()) return std::nullopt;
  return impl_->range_of(job, held->second);
}

std::vector<ReportStore::Range> ReportStore::runs(const std::string& job) const {
  const std::scoped_lock lock(impl_->mutex);
  const auto held = impl_->jobs.find(job);
  if (held == impl_->jobs.end()) return {};
  const std::deque<Chunk>& chunks = held->second.chunks;
  Range rest = impl_->range_of(job, held->second);
  std::vector<Range> found;
  for (std::size_t i = held->second.hidden; i + 1 < chunks.size(); ++i) {
    if (chunks[i].gap_after != 0)
      found.push_back({job, std::exchange(rest.first, chunks[i + 1].first), chunks[i].gap_after, rest.edits});
  }
  found.push_back(rest);
  return found;
}

void ReportStore::set_aside_after(const std::string& job, WindowId window) {
  flush({&job, 1});
  const std::scoped_lock disk_lock(impl_->disk_mutex);
  while (impl_->jobs.contains(job) && impl_->jobs.at(job).last > window) impl_->supersede_some(job, window);
}

bool ReportStore::may_have_aged_out(WindowId age) const {
  return age > std::min(impl_->retention.windows, kEndedAfterWindows);
}

std::vector<ReportStore::Range> ReportStore::jobs() const {
  const std::scoped_lock lock(impl_->mutex);
  std::vector<Range> ranges;
  ranges.reserve(impl_->jobs.size());
  for (const auto& [name, job] : impl_->jobs) ranges.push_back(impl_->range_of(name, job));
  return ranges;
}

ReportStore::Surplus ReportStore::surplus() const {
  const std::scoped_lock lock(impl_->mutex);
  return surplus_of(impl_->jobs, impl_->bytes, impl_->retention);
}

bool ReportStore::would_drop(const std::string& job, WindowId floor) const {
  const std::scoped_lock lock(impl_->mutex);
  return impl_->jobs.contains(job) && impl_->jobs.at(job).oldest_chunk_end() < floor;
}

std::vector<ReportStore::Range> ReportStore::drop(const Surplus& retired) {
  std::vector<Range> gone;
  for (const auto& [name, floor] : retired) {
    const std::scoped_lock disk_lock(impl_->disk_mutex);
    const std::optional<Range> had = range(name);
    const auto oldest_end = [&](const Job& job) { return job.chunks.size() > 1 ? job.oldest_chunk_end() : had->last; };
    while (impl_->jobs.contains(name) && oldest_end(impl_->jobs.at(name)) < floor)
      impl_->drop_oldest_chunk(impl_->jobs.find(name));
    std::erase_if(impl_->aside, [&, group = group_of(name), floor = floor](const auto& file) {
      const bool is_retired = file.second.group == group && static_cast<WindowId>(file.second.number) < floor;
      if (!is_retired) return false;
      impl_->disk.remove(file.first);
      const std::scoped_lock lock(impl_->mutex);
      impl_->unreadable.erase(file.first);
      return true;
    });
    if (!had || impl_->jobs.contains(name)) continue;
    HOLDUP_ASSERT(had->last < floor);
    gone.push_back(*had);
    const std::scoped_lock lock(impl_->mutex);
    impl_->evicted_through = std::max(impl_->evicted_through, had->last);
  }
  return gone;
}

void ReportStore::discard_oldest(const std::string& job) {
  const std::scoped_lock disk_lock(impl_->disk_mutex);
  if (const auto held = impl_->jobs.find(job); held != impl_->jobs.end()) impl_->drop_oldest_chunk(held);
}

Disk& ReportStore::disk() const { return impl_->disk; }

bool ReportStore::unfilled() const {
  const std::scoped_lock lock(impl_->mutex);
  return impl_->unfilled;
}

bool ReportStore::note_filled() {
  const std::scoped_lock lock(impl_->mutex);
  impl_->unfilled = false;
  return impl_->marked_unfilled;
}

void ReportStore::remove_unfilled_mark() {
  const std::scoped_lock disk_lock(impl_->disk_mutex);
  impl_->disk.remove(kUnfilledMark);
}

bool ReportStore::mending() const {
  const std::scoped_lock lock(impl_->mutex);
  return !impl_->unread.empty() ||
         std::ranges::any_of(impl_->unsound, [](const auto& each) { return each.second == Condition::damaged; });
}

bool ReportStore::blind() const {
  const std::scoped_lock lock(impl_->mutex);
  return !impl_->unread.empty();
}

std::vector<ReportStore::Damage> ReportStore::damage() const {
  std::vector<Damage> found;
  const std::scoped_lock lock(impl_->mutex);
  for (const auto& [chunk, condition] : impl_->unsound) {
    const auto& [name, first] = chunk;
    const Job& job = impl_->jobs.at(name);
    found.push_back({{name, first, job.end_of(job.place_of(first))}, condition == Condition::abandoned});
  }
  return found;
}

void ReportStore::recover_again(bool set_aside) {
  const std::scoped_lock lock(impl_->disk_mutex);
  for (auto& [group, chunks] : decltype(impl_->unread)(impl_->unread)) {
    impl_->recover(group, chunks);
    if (!set_aside || !impl_->unread.contains(group)) continue;
    chunks = impl_->unread.at(group);
    const FileName name = file_of(group, chunks.back().first);
    impl_->disk.rename(name.text(kReportFiles), name.text(kUnreadableFiles));
    impl_->note_unreadable(name);
    chunks.pop_back();
    impl_->recover(group, chunks);
  }
}

std::set<std::string> ReportStore::unreadable_files() const {
  const std::scoped_lock lock(impl_->mutex);
  return impl_->unreadable;
}

std::vector<Published> ReportStore::read_aside(const std::string& file) {
  const std::scoped_lock disk_lock(impl_->disk_mutex);
  const auto found = impl_->aside.find(file);
  if (found == impl_->aside.end()) return {};
  const auto opened = impl_->disk.open(file);
  const Blob contents = opened->read(0, opened->size());
  std::vector<Published> reports;
  for (const Record& record : decode(contents.view(), found->second.group, static_cast<WindowId>(found->second.number)))
    reports.push_back(unpack<Published>(record.packed));
  return reports;
}

bool ReportStore::reexamine(const Damage& damage) {
  const std::scoped_lock lock(impl_->disk_mutex);
  if (!impl_->unsound.contains({damage.job, damage.first})) return true;
  const std::size_t place = impl_->jobs.at(damage.job).place_of(damage.first);
  const bool sound = impl_->is_sound(damage.job, place);
  if (sound) impl_->set_condition(damage.job, place, Condition::sound);
  return sound;
}

void ReportStore::restore(std::span<const Published> reports) {
  const std::string& name = reports.front().job;
  const std::scoped_lock disk_lock(impl_->disk_mutex);
  if (!impl_->unsound.contains({name, reports.front().window})) return;
  Job& job = impl_->jobs.at(name);
  const std::size_t place = job.place_of(reports.front().window);
  std::string records;
  for (const Published& report : reports) encode(report, records);
  const bool ends_well =
      place + 1 < job.chunks.size() ? reports.back().window <= job.end_of(place) : reports.back().window == job.last;
  if (!ends_well || decode(records, group_of(name), reports.front().window).size() != reports.size())
    throw Error("the reports that were fetched do not take the place of the damaged ones");
  impl_->write_whole(chunk_name(group_of(name), reports.front().window), records);
  impl_->set_condition(name, place, Condition::sound);
  const std::scoped_lock lock(impl_->mutex);
  const std::uint64_t before = std::exchange(job.chunks[place].bytes, records.size());
  job.bytes += records.size() - before;
  impl_->bytes += records.size() - before;
}

void ReportStore::abandon(const Damage& damage) {
  const std::scoped_lock lock(impl_->disk_mutex);
  if (impl_->unsound.contains({damage.job, damage.first}))
    impl_->set_condition(damage.job, impl_->jobs.at(damage.job).place_of(damage.first), Condition::abandoned);
}

ReportStore::Usage ReportStore::usage() const {
  const std::scoped_lock lock(impl_->mutex);
  return {impl_->bytes, impl_->retention.bytes, impl_->evicted_through, impl_->syncs};
}

}  // namespace holdup::store
