#include "polling.hpp"

#include <pthread.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

namespace holdup::mpi {
namespace {

constexpr Nanos kStretch = 50'000;
constexpr Nanos kEmptyLoop = 250;      // the most that a loop with no work spends between polls
constexpr Nanos kCpuToSleep = 50'000;  // the most CPU time that sleeping and waking take
// On a crowded core they take up to twice that, as each wake finds the caches cold, but under this part of the time.
constexpr Nanos kAsleepPart = 10;
// Now and then a wake takes far more. It is paid for with what the wakes before it left over, up to this much.
constexpr Nanos kMostSpare = 2'000'000;
// A rank that loses its core for this long is not ready for its message, and the delay is its own, not the link's.
constexpr Nanos kPreempted = 500'000;
constexpr Nanos kGivenUp = 20'000'000;  // of CPU time, whose count may lag by a tick

Nanos nanos(const timeval& time) { return time.tv_sec * 1'000'000'000 + time.tv_usec * 1000; }

}  // namespace

// A system call, so it is made once a stretch.
Polling::Usage Polling::usage() {
  rusage used{};
  getrusage(RUSAGE_THREAD, &used);
  return {nanos(used.ru_utime) + nanos(used.ru_stime), used.ru_nvcsw};
}

std::optional<Polling::Stretch> Polling::failed(Nanos entered, Nanos left) {
  if (active()) {
    between_polls_ += entered - last_left_;
  } else {
    since_ = entered;
    between_polls_ = spare_ = 0;
    before_ = std::exchange(expect_gaps_, false) ? std::optional(usage()) : std::nullopt;
  }
  last_left_ = left;
  ++polls_;
  return judge(left);
}

std::optional<Polling::Stretch> Polling::end(Nanos entered) {
  between_polls_ += entered - last_left_;
  const std::optional<Stretch> last = judge(entered);
  polls_ = 0;
  return last;
}

Nanos Polling::cpu_when_given_up() const { return judged_cpu_ + kGivenUp; }

std::optional<Polling::Stretch> Polling::judge(Nanos now) {
  const Nanos length = now - since_;
  if (length < kStretch) return std::nullopt;
  const Usage used = usage();
  // A poll that lost the core must not make the work beside it look small.
  const bool spun = between_polls_ < polls_ * kEmptyLoop || between_polls_ < std::min(length, kPreempted) / 4;
  const Nanos to_sleep = std::clamp(length / kAsleepPart, polls_ * kCpuToSleep, 2 * polls_ * kCpuToSleep);
  const bool blocked = before_ && used.sleeps > before_->sleeps;
  if (blocked) spare_ = std::clamp<Nanos>(spare_ + to_sleep - (used.cpu - before_->cpu), 0, kMostSpare);
  const bool slept = blocked && spare_ > 0;
  const Stretch stretch{since_, slept || (spun && (polls_yield_ || length < kPreempted))};
  expect_gaps_ = !spun;
  before_ = used;
  judged_cpu_ = used.cpu;
  pthread_getcpuclockid(pthread_self(), &cpu_clock_);
  since_ = now;
  between_polls_ = 0;
  polls_ = 1;
  return stretch;
}

}  // namespace holdup::mpi
