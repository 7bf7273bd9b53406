#include "cluster/crash_record.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/raw.hpp"

namespace holdup::cluster {
namespace {

constexpr std::uint64_t kDeathsToBar = 2;
// A death this far from the last one's windows has nothing to do with them.
constexpr WindowId kProbationWindows = 60;
constexpr std::uint64_t kBarredBitsPerDeath = 4, kMostBarredBits = 16;
constexpr std::size_t kMaxCrashFileBytes = 64 * kKiB;

}  // namespace

CrashRecord::CrashRecord(std::shared_ptr<store::File> file) : file_(std::move(file)) {
  if (!file_) return;
  const Blob bytes = file_->read(0, kMaxCrashFileBytes);
  std::map<StreamId, Entry> under_way;
  for (std::string_view rest = bytes.view(); rest.size() >= sizeof(Entry); rest.remove_prefix(sizeof(Entry))) {
    const auto entry = from_raw<Entry>(rest);
    if (entry.stream == 0) continue;
    if (entry.deaths > 0) {
      streams_.push_back(entry);
      continue;
    }
    Entry& all = under_way.try_emplace(entry.stream, entry).first->second;
    all = {entry.stream, std::min(all.first, entry.first), std::max(all.last, entry.last)};
  }
  for (const auto& [stream, entry] : under_way) count_death(entry);
  streams_.resize(std::min(streams_.size(), kMaxStreams));
  for (std::size_t slot = 0; slot < std::max(kMaxStreams, bytes.size() / sizeof(Entry)); ++slot) {
    write(slot, slot < streams_.size() ? streams_[slot] : Entry{});
  }
}

void CrashRecord::count_death(const Entry& under_way) {
  Entry now = under_way;
  now.deaths = 1;
  if (const auto before = std::ranges::find(streams_, now.stream, &Entry::stream); before != streams_.end()) {
    const bool was_barred = before->deaths >= kDeathsToBar;
    const auto within = [&](WindowId gap) {
      return now.last + gap >= before->first && now.first <= before->last + gap;
    };
    if (within(was_barred ? kProbationWindows : 0)) {
      now.deaths += before->deaths;
      if (was_barred) {
        now.first = std::min(now.first, before->first);
        now.last += WindowId{1} << std::min(kBarredBitsPerDeath * (before->deaths - 1), kMostBarredBits);
      }
      spdlog::error("this peer has died {} times while it analysed one job, and will not analyse its windows {} to {}",
                    now.deaths, now.first, now.last);
    } else if (within(kProbationWindows)) {  // or it could die of two windows in turn
      now = {now.stream, std::min(now.first, before->first), std::max(now.last, before->last), 1};
    }
    streams_.erase(before);
  }
  streams_.insert(streams_.begin(), now);
}

std::uint64_t CrashRecord::deaths_in(StreamId stream, WindowId window) const {
  const auto entry = std::ranges::find(streams_, stream, &Entry::stream);
  return entry != streams_.end() && window >= entry->first && window <= entry->last ? entry->deaths : 0;
}

bool CrashRecord::bars(StreamId stream, WindowId window) const { return deaths_in(stream, window) >= kDeathsToBar; }

void CrashRecord::write(std::size_t slot, const Entry& entry) try {
  if (file_) file_->write(slot * sizeof entry, std::array{raw_bytes(entry)});
} catch (const Error& error) {  // a peer whose disk has failed can still analyse
  spdlog::debug("cannot note what is being analysed: {}", error.what());
}

CrashRecord::Attempt::Attempt(CrashRecord& record, StreamId stream, WindowId window)
    : record_(record), alone_(record.running_, std::defer_lock), with_others_(record.running_, std::defer_lock) {
  {
    const std::scoped_lock turn(record.turnstile_);
    record.deaths_in(stream, window) == 1 ? alone_.lock() : with_others_.lock();
  }
  {
    const std::scoped_lock lock(record.mutex_);
    slot_ = std::find(record.taken_.begin(), record.taken_.end(), false) - record.taken_.begin();
    record.taken_.resize(std::max(record.taken_.size(), slot_ + 1));
    record.taken_[slot_] = true;
  }
  record.write(kMaxStreams + slot_, {stream, window, window});
}

CrashRecord::Attempt::~Attempt() {
  record_.write(kMaxStreams + slot_, {});
  const std::scoped_lock lock(record_.mutex_);
  record_.taken_[slot_] = false;
}

}  // namespace holdup::cluster
