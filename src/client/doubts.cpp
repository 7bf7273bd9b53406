#include "client/doubts.hpp"

#include <unistd.h>

#include <mutex>

#include "base/fork_gate.hpp"
#include "client/job.hpp"

namespace holdup::client {
namespace {

struct Closed {
  Launch launch;
  Doubts doubts;
  pid_t process = getpid();

  bool matters() const {
    const auto stands = [](const auto& doubt) { return doubt.second.stands(); };
    return process == getpid() && std::ranges::any_of(doubts, stands);
  }
};

// Never destroyed, as an exit reads them.
std::mutex closed_mutex;
std::atomic<std::vector<Closed>*> closed_jobs = nullptr;

std::string or_empty(const char* given) { return given == nullptr ? "" : given; }

}  // namespace

Launch::Launch(const holdup_options& options)
    : job(options.job),
      run(or_empty(options.run)),
      cluster(or_empty(options.cluster)),
      credentials(or_empty(options.credentials)),
      workers(options.workers) {}

void keep_doubts_past_close(const Launch& launch, Doubts doubts) {
  const std::scoped_lock lock(closed_mutex);
  if (closed_jobs == nullptr) closed_jobs = new std::vector<Closed>;
  closed_jobs.load()->push_back({launch, std::move(doubts)});
}

void forget_doubts_of(const std::string& job) {
  const std::scoped_lock lock(closed_mutex);
  if (closed_jobs == nullptr) return;
  std::erase_if(*closed_jobs, [&](const Closed& closed) { return closed.launch.job == job || !closed.matters(); });
}

std::vector<Job*> reopen_doubted_jobs() try {
  if (closed_jobs == nullptr) return {};
  std::vector<Job*> reopened;
  std::vector<Closed> jobs;
  {
    const fork_gate::Inside inside;
    // A signal's handler may be exiting, and have interrupted the thread that holds it.
    if (const std::unique_lock lock(closed_mutex, std::try_to_lock); lock) jobs.swap(*closed_jobs);
  }
  for (Closed& closed : jobs) {
    if (!closed.matters()) continue;
    const Launch& launch = closed.launch;
    const holdup_options options{.job = launch.job.c_str(),
                                 .workers = launch.workers,
                                 .run = launch.run.c_str(),
                                 .cluster = launch.cluster.c_str(),
                                 .credentials = launch.credentials.c_str(),
                                 .quiet = 1};
    reopened.emplace_back(Job::open(options))->roster().doubt_ends(std::move(closed.doubts));
  }
  return reopened;
} catch (const std::exception&) {
  return {};
}

void withdraw_closed_ends(std::chrono::milliseconds patience) {
  const Job::Deadline due = Job::Clock::now() + patience;
  const std::vector<Job*> reopened = reopen_doubted_jobs();
  for (Job* job : reopened) job->roster().withdraw_ends();
  for (Job* job : reopened) job->close(std::chrono::nanoseconds(due - Job::Clock::now()).count(), nullptr);
}

}  // namespace holdup::client
