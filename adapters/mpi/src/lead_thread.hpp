// Which thread's waits and runs are the rank's, where several may call MPI. It is the one that started MPI. But that
// may leave all the work to another, and would then seem to be in one endless run. So while it sleeps outside MPI, a
// thread that sends takes its place.
#pragma once

#include <pthread.h>

#include <ctime>

#include "polling.hpp"

namespace holdup::mpi {

// Not thread-safe.
class LeadThread {
 public:
  LeadThread() { take(); }

  bool is(pthread_t thread) const { return pthread_equal(lead_, thread) != 0; }
  // This thread is in a call. Both return whether it has just become the lead.
  bool calls();
  bool sends(Nanos time);

 private:
  void take();

  const pthread_t first_ = pthread_self();
  pthread_t lead_{};
  clockid_t clock_{};  // of the lead's CPU time
  bool has_called_ = true;
  Nanos quiet_since_ = 0, cpu_then_ = 0;
};

}  // namespace holdup::mpi
