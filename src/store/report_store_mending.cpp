#include <spdlog/spdlog.h>

#include "store/report_store_impl.hpp"

namespace holdup::store {

using namespace report_chunks;

ReportStore::Impl::Impl(Disk& given, Retention kept) : disk(given), retention(kept) {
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

void ReportStore::Impl::note_unreadable(const FileName& name) {
  aside[name.text(kUnreadableFiles)] = name;
  const std::scoped_lock lock(mutex);
  unreadable.insert(name.text(kUnreadableFiles));
}

void ReportStore::Impl::recover(const std::string& group, std::deque<Chunk> chunks) {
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
    const std::vector<ReportRecord> records = decode(contents.view(), group, chunks.back().first);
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

void ReportStore::Impl::set_condition(const std::string& name, std::size_t chunk, Condition condition) {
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

void ReportStore::Impl::note_damage(const std::string& job, std::size_t chunk, const std::string& cause) {
  if (jobs.at(job).chunks[chunk].condition == Condition::sound) {
    spdlog::warn("job {:?}: {}", job, cause);
    set_condition(job, chunk, Condition::damaged);
  }
  throw Error("this peer's copy of the job's reports is damaged or cannot be read, and is being fetched again");
}

bool ReportStore::Impl::is_sound(const std::string& job, std::size_t place) try {
  Blob contents;
  const WindowId last = read_chunk(job, place, contents).back().link.window;
  return last == jobs.at(job).end_of(place) ||
         (place + 1 < jobs.at(job).chunks.size() && read_chunk(job, place + 1, contents).front().link.previous == last);
} catch (const Error&) {
  return false;
}

ReportStore::ReportStore(Disk& disk, Retention retention) : impl_(std::make_unique<Impl>(disk, retention)) {
  // A chunk that is short and not the last may have been restored from a backup, and lack reports that came later.
  for (const auto& [name, job] : impl_->jobs) {
    for (std::size_t i = 0; i + 1 < job.chunks.size(); ++i) {
      if (job.chunks[i].bytes < impl_->chunk_bytes && !impl_->is_sound(name, i))
        impl_->set_condition(name, i, Condition::damaged);
    }
  }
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
  for (const ReportRecord& record :
       decode(contents.view(), found->second.group, static_cast<WindowId>(found->second.number)))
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
  for (const Published& report : reports) ReportRecord::write(pack(report), records);
  const bool ends_well =
      place + 1 < job.chunks.size() ? reports.back().window <= job.end_of(place) : reports.back().window == job.last;
  if (!ends_well || decode(records, group_of(name), reports.front().window).size() != reports.size())
    throw Misfit("the reports that were fetched do not take the place of the damaged ones");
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

}  // namespace holdup::store
