#include "store/report_store_impl.hpp"

namespace holdup::store {
namespace {

// A torn chunk before the others would count as damage to them all, so one is written under this name first.
constexpr const char* kUnfinishedChunk = "unfinished-reports";
// Each job has files of its own. Synced in turn, many jobs' would take a slow disk longer than a report can wait.
constexpr std::size_t kSyncsAtOnce = 64;

}  // namespace

using namespace report_chunks;

void ReportStore::Impl::mark_gap(const std::string& group, Chunk& chunk, WindowId after) {
  if (chunk.gap_after == after) return;
  if (chunk.gap_after != 0) disk.remove(gap_name(group, chunk.gap_after));
  if (after != 0) disk.open(gap_name(group, after));
  const std::scoped_lock lock(mutex);
  chunk.gap_after = after;
}

std::optional<ReportStore::Impl::Piece> ReportStore::Impl::take_piece(std::span<const Published* const>& reports) {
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
    ReportRecord::write(pack(*reports.front()), piece.records);
    piece.last = reports.front()->window;
    reports = reports.subspan(1);
  } while (!reports.empty() && reports.front()->previous == piece.last &&
           piece.chunk.bytes + piece.records.size() < chunk_bytes);
  return piece;
}

void ReportStore::Impl::write(Piece& piece) try {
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

void ReportStore::Impl::shorten_tail(const std::string& job, WindowId through) {
  const auto tail = tails.find(job);
  if (tail == tails.end()) return;
  std::erase_if(tail->second, [&](const auto& report) { return report->window <= through; });
  if (tail->second.empty()) tails.erase(tail);
}

void ReportStore::Impl::append(std::map<std::string, std::vector<const Published*>> by_job) {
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

void ReportStore::Impl::mark_if_unfilled() {
  std::unique_lock lock(mutex);
  if (!unfilled) return;
  marked_unfilled = true;
  lock.unlock();
  disk.open(kUnfilledMark);
}

void ReportStore::Impl::append_some(std::deque<std::span<const Published* const>>& lists) {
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

void ReportStore::Impl::write_whole(const std::string& name, std::string_view records) {
  disk.remove(kUnfinishedChunk);
  const auto file = disk.open(kUnfinishedChunk);
  file->write(0, std::array{records});
  file->sync();
  disk.rename(kUnfinishedChunk, name);
}

std::span<const Published> ReportStore::Impl::prepend_some(std::span<const Published> reports, std::size_t place) {
  const std::string job = reports.back().job, group = group_of(job);
  const WindowId last = reports.back().window;
  WindowId previous = 0;
  Chunk chunk;
  std::string records;
  do {
    std::string record;
    ReportRecord::write(pack(reports.back()), record);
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
  impl_->disk.remove(Impl::kUnfilledMark);
}

}  // namespace holdup::store
