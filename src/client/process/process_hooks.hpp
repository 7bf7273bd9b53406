// What the open jobs do when their process exits or forks.
//
// A signal's handler may call exit while its thread is inside the allocator. So the exiting thread neither takes nor
// frees memory here, and waits for the jobs' threads only until a deadline.
#pragma once

#include <cstdint>

namespace holdup::client {

class Job;

// Outside the fork gate. A fork will stop the jobs' threads before it runs the handlers that the program has registered
// so far. Those may lock its allocator, without which a thread could not get to where it may stop.
void watch_forks_first();
// While it lasts the jobs' threads run, even if this thread is in one of those handlers.
class ForkPutOff {
 public:
  ForkPutOff();
  ForkPutOff(const ForkPutOff&) = delete;
  ~ForkPutOff();

 private:
  const bool was_forking_;
};

// When the process calls exit, returns from main or is terminated, the job delivers what it has recorded. A fork waits
// until its thread holds no lock.
void follow_process(Job& job);
// Inside the fork gate, and before a job uses OpenSSL, which must not be torn down under its thread. Throws
// Error if it has been already.
void keep_openssl_for_jobs();
// Before the job is destroyed.
void forget_job(Job& job);

// An exit waits for this too, since a thread that a close has left behind may be freeing its job. Inside the fork gate.
struct CleaningUp {
  CleaningUp();
  CleaningUp(const CleaningUp&) = delete;
  ~CleaningUp();
};

enum class Exit { none, success, failure, termination };  // the last has the status of a death by SIGTERM
Exit exit_under_way();
struct ExitAction {
  void (*call)(void* object, std::int64_t time);
  void* object;
  std::int64_t time;
};
// Exit first runs the destructors of thread-local objects, and the handlers that are newer than the first job, and only
// then tells its status. In those this returns true, and `action` is called as soon as the status is known.
bool put_off_for_exit_status(ExitAction action);

// The process is about to send itself SIGTERM. This is safe in a signal's handler.
void note_raised_sigterm();

// Whether main has called pthread_exit, and every other thread of the program's own has finished.
bool only_shippers_are_left();
inline constexpr const char* kShipperName = "holdup-shipper";
inline constexpr const char* kWatcherName = "holdup-watcher";  // it ends with its shipper

}  // namespace holdup::client
