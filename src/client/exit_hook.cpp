#include "client/exit_hook.hpp"

#include <pthread.h>

#include <cstdlib>
#include <mutex>
#include <set>

#include "client/job.hpp"

namespace holdup::client {
namespace {

constexpr Nanos kExitPatience = 2 * kSecond;
// The exit may have come from a signal's handler, and have interrupted a thread that holds a lock the shipper needs.
constexpr std::chrono::nanoseconds kExitDeadline{kExitPatience + kSecond};

struct OpenJobs {
  std::mutex mutex;
  std::set<Job*> jobs;
};

OpenJobs& open_jobs();

void on_process_exit(int status, void* /*unused*/) try {
  OpenJobs& open = open_jobs();
  const auto deadline = std::chrono::steady_clock::now() + kExitDeadline;
  std::unique_lock lock(open.mutex, std::defer_lock);
  while (!lock.try_lock()) {
    if (std::chrono::steady_clock::now() > deadline) return;
    std::this_thread::yield();
  }
  for (Job* job : open.jobs) job->begin_exit(kExitPatience, status == 0);
  for (Job* job : open.jobs) job->await_exit(deadline);
} catch (const std::exception&) {  // out of memory: the workers are reported as silent
}

// It is never destroyed, since a job may be closed by the destructor of a static object.
OpenJobs& open_jobs() {
  static OpenJobs* const open = [] {
    auto* const made = new OpenJobs;
    on_exit(on_process_exit, nullptr);
    return made;
  }();
  return *open;
}

}  // namespace

void finish_at_exit(Job& job) {
  [[maybe_unused]] static const int forks_watched =
      pthread_atfork([] { open_jobs().mutex.lock(); }, [] { open_jobs().mutex.unlock(); },
                     [] {
                       open_jobs().jobs.clear();  // they are the parent's
                       open_jobs().mutex.unlock();
                     });
  const std::scoped_lock lock(open_jobs().mutex);
  open_jobs().jobs.insert(&job);
}

void forget_at_exit(Job& job) {
  const std::scoped_lock lock(open_jobs().mutex);
  open_jobs().jobs.erase(&job);
}

}  // namespace holdup::client
