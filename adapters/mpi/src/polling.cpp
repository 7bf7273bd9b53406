#include "polling.hpp"

#include <ctime>
#include <utility>

namespace holdup::mpi {
namespace {

constexpr Nanos kStretch = 50'000;
constexpr Nanos kEmptyLoop = 250;      // the most that a loop with no work spends between polls
constexpr Nanos kCpuToSleep = 50'000;  // the most CPU time that sleeping and waking take

// A system call, so it is made once a stretch.
Nanos thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

}  // namespace

std::optional<Polling::Stretch> Polling::failed(Nanos entered, Nanos left) {
  if (active()) {
    between_polls_ += entered - last_left_;
  } else {
    since_ = entered;
    between_polls_ = 0;
    cpu_before_ = std::exchange(expect_gaps_, false) ? std::optional(thread_cpu_time()) : std::nullopt;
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

std::optional<Polling::Stretch> Polling::judge(Nanos now) {
  const Nanos length = now - since_;
  if (length < kStretch) return std::nullopt;
  const Nanos cpu_now = thread_cpu_time();
  const bool spun = between_polls_ < polls_ * kEmptyLoop || between_polls_ < length / 4;
  const Nanos cpu = cpu_now - cpu_before_.value_or(0);
  const bool slept = cpu_before_ && cpu < length / 2 && cpu < polls_ * kCpuToSleep;
  const Stretch stretch{since_, spun || slept};
  expect_gaps_ = !spun;
  cpu_before_ = cpu_now;
  since_ = now;
  between_polls_ = 0;
  polls_ = 1;
  return stretch;
}

}  // namespace holdup::mpi
