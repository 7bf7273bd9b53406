#include "store/report_store.hpp"

#include "base/assert.hpp"
#include "store/report_store_impl.hpp"
#include "store/report_surplus.hpp"

namespace holdup::store {

using namespace report_chunks;

std::vector<ReportRecord> ReportStore::Impl::read_chunk(const std::string& job, std::size_t place, Blob& contents) {
  const Chunk chunk = jobs.at(job).chunks[place];
  const std::string name = chunk_name(group_of(job), chunk.first);
  try {
    contents = disk.open(name)->read(0, chunk.bytes);
  } catch (const Error& error) {
    note_damage(job, place, error.what());
  }
  std::vector<ReportRecord> records = decode(contents.view(), group_of(job), chunk.first);
  if (records.empty() || records.back().end != chunk.bytes) note_damage(job, place, name + " is damaged");
  return records;
}

void ReportStore::Impl::drop_oldest_chunk(Jobs::iterator job) {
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

ReportStore::Range ReportStore::Impl::range_of(const std::string& name, const Job& job) const {
  const auto tail = tails.find(name);
  return {name, job.chunks[job.hidden].first, tail == tails.end() ? job.last : tail->second.back()->window,
          edits.contains(name) ? edits.at(name) : 0};
}

void ReportStore::Impl::read_tail(const std::string& job, WindowId from, std::size_t limit,
                                  std::vector<Published>& found) const {
  const auto tail = tails.find(job);
  if (tail == tails.end()) return;
  for (const auto& report : tail->second) {
    if (report->window >= from && found.size() < limit) found.push_back(*report);
  }
}

ReportStore::~ReportStore() = default;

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
    const std::vector<ReportRecord> records = impl_->read_chunk(job, i, contents);
    if (last && records.front().link.previous != *last && held->second.chunks[i - 1].gap_after != *last)
      impl_->note_damage(job, i - 1, "some reports are missing");
    for (const ReportRecord& record : records) {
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

bool ReportStore::would_keep(const std::string& job, WindowId window) const {
  const std::scoped_lock lock(impl_->mutex);
  return has_room_for_earlier(impl_->jobs, impl_->bytes, impl_->retention, job, {window, impl_->chunk_bytes});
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
    while (impl_->jobs.contains(name) && oldest_end(impl_->jobs.at(name)) < floor) {
      impl_->drop_oldest_chunk(impl_->jobs.find(name));
    }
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

ReportStore::Usage ReportStore::usage() const {
  const std::scoped_lock lock(impl_->mutex);
  return {impl_->bytes, impl_->retention.bytes, impl_->evicted_through, impl_->syncs};
}

}  // namespace holdup::store
