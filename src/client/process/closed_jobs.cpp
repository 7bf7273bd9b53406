#include "client/process/closed_jobs.hpp"

#include <unistd.h>

#include <atomic>
#include <mutex>

#include "base/fork_gate.hpp"

namespace holdup::client {
namespace {

struct ClosedJob {
  Account account;
  pid_t process = getpid();
  std::chrono::steady_clock::time_point until = std::chrono::steady_clock::now() + std::chrono::seconds(5);

  bool is_stale() const { return process != getpid() || std::chrono::steady_clock::now() > until; }
};

std::mutex closed_mutex;
std::atomic<std::vector<ClosedJob>*> closed_jobs = nullptr;  // never destroyed, as an exit reads them

}  // namespace

void remember_closed_job(Account account) {
  const std::scoped_lock lock(closed_mutex);
  if (closed_jobs == nullptr) closed_jobs = new std::vector<ClosedJob>;
  std::erase_if(*closed_jobs, std::mem_fn(&ClosedJob::is_stale));
  closed_jobs.load()->push_back({std::move(account)});
}

void withdraw_closed_ends(std::chrono::steady_clock::time_point deadline) {
  if (closed_jobs == nullptr) return;
  const fork_gate::Inside inside;
  std::vector<ClosedJob> all;
  {
    const std::scoped_lock lock(closed_mutex);
    all.swap(*closed_jobs);
  }
  std::erase_if(all, std::mem_fn(&ClosedJob::is_stale));
  for (const ClosedJob& each : all) tell_of_exit(each.account, Exit::failure, deadline);
}

}  // namespace holdup::client
