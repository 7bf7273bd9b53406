#include "client/process/standby.hpp"

#include <semaphore.h>

#include "base/fork_gate.hpp"
#include "client/process/blocked_signals.hpp"
#include "client/process/job.hpp"

namespace holdup::client {
namespace {

constexpr std::chrono::milliseconds kStandbyLooksEvery{500};

struct {
  std::atomic<pid_t> process{0};  // that has the thread, so not a child of fork
  std::atomic<Job::Deadline> until;
  sem_t asked, done;
  std::atomic<Exit> exit;
  std::atomic<Job::Deadline> deadline;
} standby;

bool is_posted_by(sem_t& semaphore, Job::Deadline deadline) {
  const Nanos time = std::chrono::nanoseconds(deadline.time_since_epoch()).count();
  const timespec due{time / kSecond, time % kSecond};
  while (sem_clockwait(&semaphore, CLOCK_MONOTONIC, &due) != 0) {
    if (errno != EINTR) return false;
  }
  return true;
}

// It stays a little past its time, for an exit that has just found it there.
bool may_stand_down() {
  const fork_gate::Inside inside;
  const auto is_over = [] { return Job::Clock::now() > standby.until.load() + kStandbyLooksEvery; };
  const bool is_alone = only_shippers_are_left();
  if (!is_alone && !is_over()) return false;
  standby.process = 0;
  return is_alone || is_over() || standby.process.exchange(getpid()) != 0;
}

void await_exit() try {
  pthread_setname_np(pthread_self(), kWatcherName);
  while (!is_posted_by(standby.asked, Job::Clock::now() + kStandbyLooksEvery)) {
    if (may_stand_down()) return;
  }
  const std::vector<Job*> reopened = Job::reopen_closed(standby.exit);
  for (Job* job : reopened) job->begin_exit(standby.deadline, standby.exit);
  for (Job* job : reopened) job->await_stop(standby.deadline);
  sem_post(&standby.done);
} catch (const std::bad_alloc&) {
  standby.process = 0;
}

}  // namespace

void stand_by() {
  const BlockedSignals blocked;
  standby.until = Job::Clock::now() + Doubt::kLasts;
  if (standby.process.exchange(getpid()) == getpid()) return;
  sem_init(&standby.asked, 0, 0);
  sem_init(&standby.done, 0, 0);
  try {
    std::thread(await_exit).detach();
  } catch (const std::exception&) {  // the ends stand
    standby.process = 0;
  }
}

void revise_closed_jobs(Exit exit, Job::Deadline deadline) {
  if (standby.process != getpid() || Job::Clock::now() > standby.until.load()) return;
  standby.exit = exit;
  standby.deadline = deadline;
  sem_post(&standby.asked);
  is_posted_by(standby.done, deadline);
}

}  // namespace holdup::client
