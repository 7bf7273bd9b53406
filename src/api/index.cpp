#include "api/index.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/hash.hpp"
#include "base/raw.hpp"

namespace holdup::api {
namespace {

constexpr int kVersion = 1;
constexpr std::string_view kSuffix = ".summaries";
constexpr std::size_t kReportsPerStep = 64;
constexpr auto kSweepPeriod = std::chrono::minutes(1);
constexpr auto kIndexPeriod = std::chrono::milliseconds(250), kIndexPeriodWithReaders = std::chrono::milliseconds(100);

struct SummaryFile {
  int version = kVersion;
  std::string job;
  WindowId previous = 0;
  std::vector<Summary> summaries;
  MSGPACK_DEFINE(version, job, previous, summaries)
};

std::string file_prefix(const std::string& job) { return fmt::format("{:016x}-", hash(job)); }

std::string checksum(std::string_view bytes) { return std::string(raw_bytes(hash(bytes))); }

std::optional<Blob> read_whole(store::Disk& disk, const std::string& name) try {
  const std::shared_ptr<store::File> file = disk.open(name);
  return file->read(0, file->size());
} catch (const Error& error) {
  spdlog::warn("{}", error.what());
  return std::nullopt;
}

SummaryFile parse_file(const Blob& bytes) {
  const std::string_view body = bytes.view().substr(std::min(bytes.size(), sizeof(std::uint64_t)));
  if (!bytes.view().starts_with(checksum(body))) throw Error("it is damaged");
  const int version = std::get<0>(unpack<std::tuple<int>>(body));
  if (version != kVersion)
    throw Error(fmt::format("it is of version {}, and this program reads {}", version, kVersion));
  return unpack<SummaryFile>(body);
}

// As when a peer of 0.3.0 summarised newer reports, before its turn in an upgrade.
bool lacks_its_incident(const Summary& summary) {
  return summary.incident.empty() && summary.verdict.find(R"("incident":)") != std::string::npos;
}

// A vector may have twice the room that it uses.
std::size_t memory_bytes_of(const Summary& summary) {
  return 2 * sizeof summary + summary.verdict.capacity() + summary.culprit.capacity() +
         (summary.second.empty() ? 0 : memory_bytes_of(summary.second.front()));
}

// A step that fails, on a full disk or a damaged report, is taken again in the next round.
void attempt(const std::function<void()>& step) {
  try {
    step();
  } catch (const std::exception& error) {
    spdlog::warn("cannot update the index of reports: {}", error.what());
  }
}

std::map<std::string, WindowId> last_windows(const store::ReportStore& reports) {
  std::map<std::string, WindowId> last;
  for (const store::ReportStore::Range& range : reports.jobs()) last[range.job] = range.last;
  return last;
}

}  // namespace

Index::Index(store::ReportStore& reports, const std::filesystem::path& directory, std::size_t memory_bytes)
    : reports_(reports),
      disk_(store::open_disk(directory)),
      memory_bytes_(memory_bytes),
      announced_(last_windows(reports)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

bool Index::read(const std::string& job, WindowId last, std::chrono::milliseconds patience,
                 const std::function<void(const IncidentLog&)>& reader) {
  std::unique_lock lock(mutex_);
  const auto reached = [&] { return jobs_.contains(job) && jobs_.at(job).history.latest().window >= last; };
  if (!reached()) {
    is_wanted_ = true;
    wanted_.notify_one();
    if (!advanced_.wait_for(lock, patience, reached)) return false;
  }
  reader(jobs_.at(job).history);
  return true;
}

bool Index::is_advancing(const store::ReportStore::Range& range) {
  const auto now = std::chrono::steady_clock::now();
  const std::scoped_lock lock(mutex_);
  Arrival& last = arrivals_.try_emplace(range.job, Arrival{range.last}).first->second;
  if (range.last > last.window) last = {range.last, now};
  return now - last.time <= std::chrono::nanoseconds(kOverdueAfter);
}

void Index::run(const std::stop_token& stop) {
  auto next_sweep = std::chrono::steady_clock::now();
  while (!stop.stop_requested()) {
    if (std::chrono::steady_clock::now() >= next_sweep) {
      attempt([&] { sweep(); });
      next_sweep = std::chrono::steady_clock::now() + kSweepPeriod;
    }
    if (update_all()) continue;
    const auto period = feed_.has_readers() ? kIndexPeriodWithReaders : kIndexPeriod;
    std::unique_lock lock(mutex_);
    wanted_.wait_for(lock, stop, period, [&] { return std::exchange(is_wanted_, false); });
  }
}

// Takes a few reports from each job, so that one with a day to read does not hold up the rest. True if more remain.
bool Index::update_all() {
  bool behind = false;
  for (const store::ReportStore::Range& range : reports_.jobs()) {
    const auto known = jobs_.find(range.job);
    if (known != jobs_.end() && known->second.first == range.first && known->second.edits == range.edits &&
        known->second.history.latest().window == range.last) {
      continue;
    }
    is_advancing(range);  // notes the time of a new report
    attempt([&] { behind = update(range) || behind; });
  }
  keep_within_memory();
  return behind;
}

// Unsaved summaries go first. Then the job with the most history loses its oldest. Their files stay, for a boot with
// more memory.
void Index::keep_within_memory() {
  const auto bytes_of = [](const auto& job) { return job.second.history.memory_bytes(); };
  const std::scoped_lock lock(mutex_);
  used_bytes_ = 0;
  for (const auto& job : jobs_) used_bytes_ += bytes_of(job) + job.second.kept_bytes;
  for (auto job = jobs_.begin(); job != jobs_.end() && used_bytes_ > memory_bytes_; ++job) let_go(job->second);
  while (used_bytes_ > memory_bytes_) {
    IncidentLog& longest = std::ranges::max_element(jobs_, {}, bytes_of)->second.history;
    const std::size_t before = longest.memory_bytes();
    if (!longest.shorten()) return;
    used_bytes_ -= before - longest.memory_bytes();
  }
}

void Index::keep(Job& job, Summary summary) {
  std::exchange(summary.operators, {});
  const std::size_t bytes = memory_bytes_of(job.kept.emplace_back(std::move(summary)));
  job.kept_bytes += bytes;
  used_bytes_ += bytes;
  if (used_bytes_ > memory_bytes_) let_go(job);
}

void Index::let_go(Job& job) {
  std::exchange(job.kept, {});
  used_bytes_ -= std::exchange(job.kept_bytes, 0);
}

// Forgets the jobs whose reports have all aged out, also those that did so while this peer was away.
void Index::sweep() {
  const std::vector<std::string> names = disk_->list();
  files_ = {names.begin(), names.end()};
  if (reports_.blind()) return;
  std::set<std::string> prefixes;
  for (const store::ReportStore::Range& range : reports_.jobs()) prefixes.insert(file_prefix(range.job));
  {
    const std::scoped_lock lock(mutex_);
    const auto is_gone = [&](const auto& job) { return !prefixes.contains(file_prefix(job.first)); };
    std::erase_if(jobs_, is_gone);
    std::erase_if(arrivals_, is_gone);
    std::erase_if(announced_, is_gone);
  }
  for (const std::string& name : names) {
    if (name.ends_with(kSuffix) && !prefixes.contains(name.substr(0, name.find('-') + 1))) remove(name);
  }
}

bool Index::update(const store::ReportStore::Range& range) {
  // A gap has been filled, or reports have been set aside.
  if (jobs_.contains(range.job) ? jobs_.at(range.job).edits != range.edits : range.edits != 0) {
    for (const std::string& name : files_of(range.job)) remove(name);
    WindowId& announced = announced_[range.job];
    announced = std::min(announced, range.last);
    const std::scoped_lock lock(mutex_);
    jobs_.erase(range.job);
  }
  // Earlier reports may have been fetched from another peer, or an incident may have lost its first.
  const bool has_all = jobs_.contains(range.job) && range.first >= jobs_.at(range.job).first;
  if (!has_all || jobs_.at(range.job).history.has_incident_across(range.first)) {
    keep_within_memory();
    Job loaded = load(range, has_all ? jobs_.at(range.job).history.harm() : HarmClock());
    const std::scoped_lock lock(mutex_);
    jobs_.insert_or_assign(range.job, std::move(loaded));
    advanced_.notify_all();
  }
  Job& job = jobs_.at(range.job);
  job.first = range.first;
  job.edits = range.edits;
  forget_before(job, range.first);
  if (job.history.latest().window >= range.last) return false;

  const std::vector<store::Published> batch =
      reports_.read(range.job, job.history.latest().window + 1, kReportsPerStep);
  if (!batch.empty()) is_advancing({range.job, range.first, batch.back().window});
  for (const store::Published& report : batch) {
    if (report.previous != job.history.latest().window) job.unsaved = 0;
    if (job.unsaved == 0) {
      job.before_unsaved = report.previous;
      let_go(job);
    }
    Summary summary = summarize(report);
    {
      const std::scoped_lock lock(mutex_);
      job.history.add(summary);
    }
    advanced_.notify_all();
    if (WindowId& announced = announced_[range.job]; report.window > announced) {
      announced = report.window;
      feed_.announce(range.job, report.previous, summary);
    }
    keep(job, std::move(summary));
    if (++job.unsaved == kReportsPerFile) save(range.job, job);
  }
  return batch.size() == kReportsPerStep;
}

std::vector<std::string> Index::files_of(const std::string& job) const {
  const std::string prefix = file_prefix(job);
  return {files_.lower_bound(prefix), files_.lower_bound(prefix + '\xff')};
}

Index::Job Index::load(const store::ReportStore::Range& range, const HarmClock& harm) {
  Job job{.history = IncidentLog(harm)};
  for (const std::string& name : files_of(range.job)) {
    const std::optional<Blob> bytes = read_whole(*disk_, name);
    if (!bytes) break;  // the rest is made again from the reports, and the files stay
    try {
      const SummaryFile file = parse_file(*bytes);
      const bool follows = file.previous == job.history.latest().window || file.previous < range.first;
      if (file.job != range.job || file.summaries.empty() || !follows ||
          file.summaries.front().window <= job.history.latest().window) {
        throw Error("it is out of sequence");
      }
      if (std::ranges::any_of(file.summaries, lacks_its_incident)) throw Error("an older release made it");
      for (const Summary& summary : file.summaries) {
        if (summary.window >= range.first) job.history.add(with_fate(summary));
      }
      job.files[file.summaries.back().window] = name;
    } catch (const Error& error) {
      spdlog::info("rebuilding {} from the reports: {}", name, error.what());
      remove(name);
    }
  }
  return job;
}

void Index::save(const std::string& name, Job& job) {
  SummaryFile file{.job = name, .previous = job.before_unsaved, .summaries = std::exchange(job.kept, {})};
  let_go(job);
  if (file.summaries.size() < std::exchange(job.unsaved, 0)) {
    file.summaries.clear();
    for (WindowId last = job.before_unsaved; last < job.history.latest().window; last = file.summaries.back().window) {
      const std::vector<store::Published> next = reports_.read(name, last + 1, kReportsPerStep);
      if (next.empty() || next.front().window > job.history.latest().window) return;  // they have aged out
      if (file.summaries.empty()) file.previous = next.front().previous;
      for (const store::Published& report : next) {
        if (report.window <= job.history.latest().window) file.summaries.push_back(summarize(report));
      }
    }
  }
  const std::string file_name = fmt::format("{}{:012}{}", file_prefix(name), file.summaries.front().window, kSuffix);
  const std::string body = pack(file), sum = checksum(body);
  job.files[file.summaries.back().window] = file_name;
  files_.insert(file_name);
  disk_->open(file_name)->write(0, std::array<std::string_view, 2>{sum, body});
}

void Index::remove(const std::string& file) {
  disk_->remove(file);
  files_.erase(file);
}

void Index::forget_before(Job& job, WindowId window) {
  while (!job.files.empty() && job.files.begin()->first < window) {
    remove(job.files.extract(job.files.begin()).mapped());
  }
  const std::scoped_lock lock(mutex_);
  job.history.forget_before(window);
}

}  // namespace holdup::api
