// Tells whether a blocking call waits, and for what, while the program's own call is under way. Open MPI turns its
// progress loop only when a call cannot finish at once, and each turn comes here.
//
// An error handler may leave a call by an exception or a jump, so nothing here points into the call's frame.
#pragma once

#include <atomic>
#include <vector>

#include "activity.hpp"

namespace holdup::mpi {

// Not thread-safe. It follows one call, and the next one replaces it.
class Watch {
 public:
  // One thing that the call needs. Without a handle, it is taken to come after all others.
  struct Awaited {
    Cause cause;
    MPI_Request handle = MPI_REQUEST_NULL;
    int index = 0;  // the caller's
  };

  Watch(Activity& activity, bool turns_yield) : activity_(activity), turns_yield_(turns_yield) {}

  // Both do nothing on a thread whose waits are not recorded.
  void begin(Nanos entered, Site site, const Sought& sought);
  void await(const Awaited& awaited);
  // Returns the index of what came last, or -1 if the call did not wait.
  int end();

  // Any thread may ask these two at any time.
  static bool is_on() { return on_.load(std::memory_order_relaxed); }
  static bool is_on_this_thread() { return pthread_equal(thread_.load(std::memory_order_relaxed), pthread_self()); }
  void turn();

 private:
  void note_last();
  void block();

  static inline std::atomic<bool> on_ = false;
  static inline std::atomic<pthread_t> thread_;

  Activity& activity_;
  bool turns_yield_;
  Nanos entered_ = 0, first_turn_ = 0;
  Site site_ = nullptr;
  std::vector<Awaited> awaited_;
  std::size_t next_ = 0;  // those before it have come
  Awaited last_;
  bool turned_ = false, blocked_ = false;
};

}  // namespace holdup::mpi
