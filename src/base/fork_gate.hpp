// A child of fork has only the thread that forked, so a lock that another thread held in OpenSSL, in the resolver or
// around a static stays held for ever. Threads that may take such locks do so inside this gate, and a fork waits until
// none is inside.
#pragma once

#include <chrono>
#include <functional>

namespace holdup::fork_gate {

using Clock = std::chrono::steady_clock;

// While it lasts, forks wait for this thread. It waits for a fork that is under way. Only a thread's outermost counts.
class Inside {
 public:
  Inside();
  Inside(const Inside&) = delete;
  ~Inside();

 private:
  const bool outermost_;
};

// A moment in which a thread that is inside holds no lock. Its end waits for a fork that is under way.
class Outside {
 public:
  Outside();
  Outside(const Outside&) = delete;
  ~Outside();

 private:
  const bool was_inside_;
};

// Runs work that takes locks and may then wait for long with none held, as a look-up does for a name server. Forks wait
// for it until it is done, or is found asleep when a near server would have answered.
void run_look_up(const std::function<void()>& work);

// For the handlers of pthread_atfork, on the thread that forks. Once the gate is shut, `summon` asks the threads that
// stay inside to step out.
void shut(const std::function<void()>& summon, Clock::time_point deadline);
void open_in_parent();
void open_in_child();

}  // namespace holdup::fork_gate
