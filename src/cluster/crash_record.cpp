#include "cluster/crash_record.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>

#include "base/raw.hpp"

namespace holdup::cluster {
namespace {

constexpr std::uint64_t kDeathsToBar = 2;
constexpr std::size_t kMostFailuresKept = 4096;
// A death this far from the last one's windows has nothing to do with them.
constexpr WindowId kProbationWindows = 60;
constexpr std::uint64_t kBarredBitsPerDeath = 4, kMostBarredBits = 16;
// The child may have inherited a lock. One that is given up proves nothing.
constexpr unsigned kLongestRehearsalSeconds = 10;

}  // namespace

CrashRecord::CrashRecord(const std::filesystem::path& path) {
  if (path.empty()) return;
  file_ = Descriptor(
      check_call(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR), "open " + path.string()));
  read_note(Victim::peer);
}

void CrashRecord::read_note(Victim victim) {
  const std::scoped_lock lock(mutex_);
  streams_.clear();
  std::array<Entry, kMaxStreams + 1> entries;
  check_call(pread(file_.number(), entries.data(), sizeof entries, 0), "read the record of crashes");
  std::ranges::copy_if(entries, std::back_inserter(streams_), [](const Entry& entry) { return entry.deaths > 0; });
  if (entries.back().stream != 0) count_death(entries.back(), victim);
  streams_.resize(std::min(streams_.size(), kMaxStreams));
  entries = {};
  std::ranges::copy(streams_, entries.begin());
  // This also reserves the room for a crash's note. A peer whose disk has failed can still analyse.
  if (pwrite(file_.number(), entries.data(), sizeof entries, 0) < 0) spdlog::warn("cannot write the record of crashes");
}

void CrashRecord::count_death(const Entry& under_way, Victim victim) {
  Entry now = under_way;
  now.deaths = 1;
  if (const auto before = std::ranges::find(streams_, now.stream, &Entry::stream); before != streams_.end()) {
    const bool was_barred = before->deaths >= kDeathsToBar;
    const auto within = [&](WindowId gap) {
      return now.last + gap >= before->first && now.first <= before->last + gap;
    };
    if (victim == Victim::child && before->may_spill_into(now.first)) {
      now = {now.stream, before->first, now.last, before->deaths};
    } else if (within(was_barred ? kProbationWindows : 0)) {
      now.deaths += before->deaths;
      if (was_barred) {
        now.first = std::min(now.first, before->first);
        now.last += WindowId{1} << std::min(kBarredBitsPerDeath * (before->deaths - 1), kMostBarredBits);
      }
      spdlog::error("the analysis of one job has crashed {} times, and this peer will not analyse its windows {} to {}",
                    now.deaths, now.first, now.last);
    } else if (within(kProbationWindows)) {  // or it could die of two windows in turn
      now = {now.stream, std::min(now.first, before->first), std::max(now.last, before->last), 1};
    }
    streams_.erase(before);
  }
  streams_.insert(streams_.begin(), now);
}

CrashRecord::Entry CrashRecord::entry_of(StreamId stream) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find(streams_, stream, &Entry::stream);
  return entry != streams_.end() ? *entry : Entry{};
}

bool CrashRecord::Entry::may_spill_into(WindowId window) const {
  return deaths == kDeathsToBar && first == last && window == last + 1;
}

bool CrashRecord::bars(StreamId stream, WindowId window) const {
  return entry_of(stream).deaths_in(window) >= kDeathsToBar;
}

bool CrashRecord::note_failure(StreamId stream, WindowId window, const std::string& how) {
  const std::scoped_lock lock(mutex_);
  if (failures_.size() == kMostFailuresKept) failures_.clear();
  return ++failures_[{window, stream, how}] >= kFailuresToGiveUp;
}

CrashRecord::Attempt::Attempt(CrashRecord& record, StreamId stream, WindowId window)
    : record_(record),
      alone_(record.running_, std::defer_lock),
      with_others_(record.running_, std::defer_lock),
      entry_{stream, window, window},
      note_{record.file_.number(), kMaxStreams * sizeof(Entry), raw_bytes(entry_)},
      last_words_(record.file_ ? &note_ : nullptr) {
  const std::scoped_lock turn(record.turnstile_);
  const Entry known = record.entry_of(stream);
  known.deaths_in(window) == 1 || known.may_spill_into(window) ? alone_.lock() : with_others_.lock();
}

// The child leaves the same note as this process would have.
bool CrashRecord::Attempt::clears(const std::function<void()>& step) {
  const auto barred = [this] { return record_.bars(entry_.stream, entry_.first); };
  if (!alone_ || barred()) return !barred();
  const pid_t child = fork();
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    alarm(kLongestRehearsalSeconds);
    try {
      step();
    } catch (...) {  // this process will meet the same
    }
    _exit(0);
  }
  if (child > 0) TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  record_.read_note(Victim::child);
  return !barred();
}

}  // namespace holdup::cluster
