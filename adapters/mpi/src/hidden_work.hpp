// A rank may poll on one thread while others do its work. Its polls then say nothing of whether it waits. That shows
// when a loop which has only polled goes on to something else, though nothing has come.
#pragma once

#include <mpi.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdint>
#include <limits>
#include <utility>

#include "polling.hpp"

namespace holdup::mpi {

// What calls look for: messages by their tags, and requests by their handles. Of several, it holds all that lie between
// them too. A send or a collective looks for nothing.
class Sought {
 public:
  static Sought message(int tag) {
    Sought sought;
    sought.tags_ = tag == MPI_ANY_TAG ? Range{0, Range::kMost} : Range{tag, tag};
    return sought;
  }
  static Sought request(MPI_Request handle) {
    const auto number = reinterpret_cast<std::intptr_t>(handle);
    Sought sought;
    if (handle != MPI_REQUEST_NULL) sought.handles_ = {number, number};
    return sought;
  }
  static Sought any_request() {
    Sought sought;
    sought.handles_ = {0, Range::kMost};
    return sought;
  }

  void add(const Sought& other) {
    tags_ = tags_.with(other.tags_);
    handles_ = handles_.with(other.handles_);
  }
  bool meets(const Sought& other) const { return tags_.meets(other.tags_) || handles_.meets(other.handles_); }

 private:
  struct Range {
    static constexpr std::intptr_t kMost = std::numeric_limits<std::intptr_t>::max();
    Range with(Range other) const { return {std::min(first, other.first), std::max(last, other.last)}; }
    bool meets(Range other) const { return std::max(first, other.first) <= std::min(last, other.last); }

    std::intptr_t first = kMost, last = -1;
  };

  Range tags_, handles_;
};

class HiddenWork {
 public:
  // Just before MPI starts threads of its own.
  static void note_start() { had_threads_ = count_threads() > 1; }

  HiddenWork() {
    int level = MPI_THREAD_SINGLE;
    PMPI_Query_thread(&level);
    // mpi4py asks for the highest level whether or not it has threads, so they are counted then.
    // Many programs start threads though they have called plain MPI_Init, so those count too.
    may_have_threads_ = level == MPI_THREAD_MULTIPLE || level == MPI_THREAD_SINGLE;
    has_threads_ = !may_have_threads_ || (level == MPI_THREAD_MULTIPLE && had_threads_);
  }

  void wait_began() { has_threads_ = has_threads_ || (may_have_threads_ && count_threads() > first_threads_); }

  // `waited` is all the time for which the rank has waited so far.
  void loop_began(Nanos waited) {
    polled_ = {};
    waited_before_ = waited;
  }
  void poll_failed(const Sought& sought) { polled_.add(sought); }
  // If it finds or blocks for what it polled, it has really waited.
  void loop_ended(Nanos time, Nanos waited, const Sought& next) {
    if (!has_threads_ || waited - waited_before_ < kLeastPolled || polled_.meets(next)) return;
    last_but_one_ = std::exchange(last_, time);
  }
  bool is_likely(Nanos time) const { return time - last_but_one_ < kRemembered; }

 private:
  static constexpr Nanos kLeastPolled = 1'000'000, kRemembered = 60'000'000'000;

  // The directory has a link for each thread, and two more.
  static std::int64_t count_threads() {
    struct stat tasks {};
    return stat("/proc/self/task", &tasks) == 0 ? static_cast<std::int64_t>(tasks.st_nlink) - 2 : 0;
  }

  static inline bool had_threads_ = false;
  const std::int64_t first_threads_ = count_threads();  // with those of MPI and of holdup
  bool may_have_threads_, has_threads_;
  Sought polled_;  // by this loop
  Nanos waited_before_ = 0;
  Nanos last_ = 0, last_but_one_ = 0;  // when loops went on
};

}  // namespace holdup::mpi
