#include "lead_thread.hpp"

#include <utility>

namespace holdup::mpi {
namespace {

// It sleeps if it makes no call for this long, and runs for less than this part of the time.
constexpr Nanos kQuiet = 500'000'000, kAwakePart = 20;

// 0 once the thread has ended.
Nanos cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

}  // namespace

void LeadThread::take() {
  lead_ = pthread_self();
  pthread_getcpuclockid(lead_, &clock_);
  has_called_ = true;
}

bool LeadThread::calls() {
  if (is(pthread_self())) {
    has_called_ = true;
    return false;
  }
  if (pthread_equal(first_, pthread_self()) == 0) return false;
  take();
  return true;
}

bool LeadThread::sends(Nanos time) {
  if (is(pthread_self()) || time - quiet_since_ < kQuiet) return false;
  const Nanos cpu = cpu_time(clock_);
  const Nanos used = cpu - std::exchange(cpu_then_, cpu), passed = time - std::exchange(quiet_since_, time);
  if (std::exchange(has_called_, false) || used >= passed / kAwakePart) return false;
  take();
  return true;
}

}  // namespace holdup::mpi
