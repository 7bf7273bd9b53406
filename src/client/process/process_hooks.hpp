// What the open jobs do when their process exits or forks.
//
// A signal's handler may call exit while its thread is inside the allocator. So the exiting thread neither takes nor
// frees memory here, and waits for the jobs' threads only until a deadline. The one exception is a failure after a
// close with ends in doubt (closed_jobs.hpp).
#pragma once

#include "client/process/account.hpp"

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

// When the process calls exit or returns from main, the job delivers what it has recorded. A fork waits until
// its thread holds no lock.
void follow_process(Job& job);
// As a worker is opened. An exit then tells its status ahead of the handlers that the program has
// registered so far, such as the destructor of a static job. Only the first call counts.
void hear_of_exit_first();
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

// `none` also in the first handlers of an exit, which run before it tells its status.
Exit exit_under_way();

// Whether main has called pthread_exit, and every other thread of the program's own has finished.
bool only_shippers_are_left();
inline constexpr const char* kShipperName = "holdup-shipper";

}  // namespace holdup::client
