// A rank may poll on one thread while others do its work. Its polls then say nothing of whether it waits. That shows
// when a loop which has only polled goes on to send, though nothing has come.
#pragma once

#include <mpi.h>

#include <utility>

#include "polling.hpp"

namespace holdup::mpi {

class HiddenWork {
 public:
  HiddenWork() {
    int level = MPI_THREAD_SINGLE;
    PMPI_Query_thread(&level);
    // With the highest level a thread can send for itself, and mpi4py asks for that whether or not it has threads.
    has_threads_ = level == MPI_THREAD_FUNNELED || level == MPI_THREAD_SERIALIZED;
  }

  void went_on_unprompted(Nanos time, Nanos polled) {
    if (has_threads_ && polled >= kLeastPolled) last_but_one_ = std::exchange(last_, time);
  }
  bool is_likely(Nanos time) const { return time - last_but_one_ < kRemembered; }

 private:
  static constexpr Nanos kLeastPolled = 1'000'000, kRemembered = 60'000'000'000;

  bool has_threads_;
  Nanos last_ = 0, last_but_one_ = 0;
};

}  // namespace holdup::mpi
