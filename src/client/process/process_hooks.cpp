#include "client/process/process_hooks.hpp"

#include <openssl/ssl.h>
#include <pthread.h>

#include <cstdlib>
#include <mutex>
#include <set>

#include "base/fork_gate.hpp"
#include "client/process/closed_jobs.hpp"
#include "client/process/job.hpp"
#include "client/vitals/kernel_file.hpp"

// What pthread_atfork calls. With no owner, exit cannot remove the handlers in the middle of another thread's fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __register_atfork(void (*prepare)(), void (*parent)(), void (*child)(), void* owner);

namespace holdup::client {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kLongestForkWait{2};
constexpr std::size_t kThreadsAfterName = 17;  // a place in /proc/self/stat

// Nothing here is destroyed, since a job may be closed by the destructor of a static object. Nor is anything set up
// behind a guard, which a fork could catch.
std::mutex jobs_mutex;
std::set<Job*>*open_jobs = nullptr, *parents_jobs = nullptr;
std::atomic<Exit> exit_seen{Exit::none};
std::atomic<Clock::duration> exit_patience{Job::kExitPatience};  // that is left
std::atomic<int> cleaning_up{0};
std::atomic<bool> hears_first{false};

// The caller may be a signal's handler, and have interrupted the thread that holds the lock.
template <class Visit>
void with_open_jobs(Clock::time_point deadline, Visit visit) {
  std::unique_lock lock(jobs_mutex, std::defer_lock);
  while (!lock.try_lock()) {
    if (Clock::now() > deadline) return;
    std::this_thread::yield();
  }
  if (open_jobs != nullptr) visit(*open_jobs);
}

// The lock is not held during a visit, which may wait.
template <class Visit>
void for_each_job(Clock::time_point deadline, Visit visit) {
  for (Job* last = nullptr;;) {
    std::shared_ptr<Job> held;
    with_open_jobs(deadline, [&](const std::set<Job*>& jobs) {
      for (auto next = jobs.upper_bound(last); !held && next != jobs.end(); ++next)
        held = (*next)->weak_from_this().lock();
    });
    if (!held) return;
    visit(*held);
    last = held.get();
  }
}

// A program that used OpenSSL first has it shut down later in the exit. Connections last, but none can be made then.
void do_what_needs_handshakes() {
  const auto deadline = Clock::now() + exit_patience.load();
  if (exit_seen == Exit::failure) withdraw_closed_ends(deadline);
  for_each_job(deadline, [&](Job& job) { job.await_handshakes(deadline); });
  exit_patience = std::max<Clock::duration>(deadline - Clock::now(), {});
}

void note_exit(int status, void* /*unused*/) {
  if (exit_seen.exchange(exit_with(status)) == Exit::none) do_what_needs_handshakes();
}

void finish_jobs() {
  const auto deadline = Clock::now() + exit_patience.load();
  for_each_job(deadline, [&](Job& job) { job.begin_exit(deadline, exit_seen); });
  for_each_job(deadline, [&](Job& job) { job.await_stop(deadline); });
  while (cleaning_up > 0 && Clock::now() < deadline) std::this_thread::sleep_for(std::chrono::microseconds(100));
}

// The handlers are registered twice, and the first to run acts. The program's allocator may be locked meanwhile, so
// they neither take nor free memory.
thread_local bool is_forking = false;

void before_fork() {
  if (std::exchange(is_forking, true)) return;
  const auto deadline = Clock::now() + kLongestForkWait;
  const auto summon = [&] {
    with_open_jobs(deadline, [](const auto& jobs) { std::ranges::for_each(jobs, &Job::step_aside); });
  };
  fork_gate::shut(summon, deadline);
}

void after_fork_in_parent() {
  if (std::exchange(is_forking, false)) fork_gate::open_in_parent();
}

// The list changes only inside the gate, but another fork may have been reading it.
void after_fork_in_child() {
  if (!std::exchange(is_forking, false)) return;
  fork_gate::open_in_child();
  std::construct_at(&jobs_mutex);
  exit_seen = Exit::none;
  exit_patience = Job::kExitPatience;
  cleaning_up = 0;
  if (open_jobs == nullptr) return;
  hears_first = true;
  for (Job* job : *open_jobs) job->launcher().leave_to_parent();
  parents_jobs->merge(*open_jobs);
}

int watch_forks() { return __register_atfork(before_fork, after_fork_in_parent, after_fork_in_child, nullptr); }

// So early that no fork can catch the first job's opening.
[[maybe_unused]] const int kForksWatched = watch_forks();
// This comes after the destructors of the program's static objects, which may still record, even if the library was
// loaded later than those were made.
[[gnu::destructor]] void finish_jobs_last() { finish_jobs(); }

}  // namespace

void watch_forks_first() {
  static std::atomic<bool> asked{false};
  if (!asked.exchange(true)) watch_forks();
}

ForkPutOff::ForkPutOff() : was_forking_(is_forking) { after_fork_in_parent(); }

ForkPutOff::~ForkPutOff() {
  if (was_forking_) before_fork();
}

void follow_process(Job& job) {
  const std::scoped_lock lock(jobs_mutex);
  if (open_jobs == nullptr) {
    parents_jobs = new std::set<Job*>;
    open_jobs = new std::set<Job*>;
    on_exit(note_exit, nullptr);  // only once: a child may have inherited that list's lock from an exiting parent
  }
  open_jobs->insert(&job);
}

void hear_of_exit_first() {
  if (!hears_first.exchange(true)) on_exit(note_exit, nullptr);
}

void keep_openssl_for_jobs() {
  if (OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr) == 0) throw Error("OpenSSL has been shut down");
  // That option has no effect if the program used OpenSSL first.
  static std::once_flag asked;
  std::call_once(asked, [] {
    OPENSSL_atexit(finish_jobs);
    on_exit(note_exit, nullptr);  // ahead of that, even if a job without TLS was opened before OpenSSL was used
  });
}

void forget_job(Job& job) {
  const std::scoped_lock lock(jobs_mutex);
  if (open_jobs != nullptr) open_jobs->erase(&job);
}

CleaningUp::CleaningUp() { ++cleaning_up; }

CleaningUp::~CleaningUp() { --cleaning_up; }

Exit exit_under_way() { return exit_seen.load(std::memory_order_relaxed); }

// A look-up's thread inherits its shipper's name.
bool only_shippers_are_left() {
  const auto status = [] {
    const std::string_view stat = KernelFile("/proc/self/stat").read();
    return stat.substr(stat.rfind(')') + 1);
  };
  if (!status().starts_with(" Z")) return false;
  std::int64_t shippers = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error), end; task != end; task.increment(error)) {
    shippers += KernelFile(task->path() / "comm").read().starts_with(kShipperName);
  }
  return number_at(status(), kThreadsAfterName) == shippers + 1;
}

}  // namespace holdup::client
