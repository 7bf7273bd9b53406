// A wait that ends by itself when its thread has gone back to work. A loop that polls is waiting, but makes no call
// when it gives up. So between polls it lends its worker to the shipper, which then records the run.
#pragma once

#include <algorithm>
#include <atomic>
#include <ctime>
#include <thread>

#include "base/units.hpp"
#include "segment/event.hpp"

namespace holdup::client {

class Lapse {
 public:
  struct Run {
    Nanos since = 0;
    segment::OpId op = 0;
  };

  // The producer's side. It records nothing from `lend` until `take_back`, which returns whether the wait has lapsed.
  void lend(clockid_t cpu_clock, Nanos cpu_limit, Run then) {
    run_ = then;
    cpu_clock_.store(cpu_clock, std::memory_order_relaxed);
    cpu_limit_.store(cpu_limit, std::memory_order_relaxed);
    state_.store(State::lent, std::memory_order_release);
  }
  bool take_back() {
    for (;; std::this_thread::yield()) {
      State state = state_.load(std::memory_order_acquire);
      if (state == State::kept) return false;
      if (state != State::lapsing && state_.compare_exchange_strong(state, State::kept)) return state == State::lapsed;
    }
  }

  // The shipper's side. The producer waits while `record_run(run)` stores that one event.
  template <class RecordRun>
  void check(RecordRun record_run) {
    State state = state_.load(std::memory_order_acquire);
    const bool is_new = state == State::lent && state_.compare_exchange_strong(state, State::watched);
    if (!is_new && state != State::watched) return;
    timespec time{};
    clock_gettime(cpu_clock_, &time);
    const Nanos cpu = time.tv_sec * kSecond + time.tv_nsec;
    if (is_new) watched_limit_ = std::min(cpu_limit_.load(), cpu + kWorkBetweenChecks);
    state = State::watched;
    if (cpu <= watched_limit_ || !state_.compare_exchange_strong(state, State::lapsing)) return;
    record_run(run_);
    state_.store(State::lapsed, std::memory_order_release);
  }

 private:
  // On a crowded core a thread takes many slices to reach its limit, and they would be cut as waiting. So this much CPU
  // time is enough once a check has found the worker lent, if no call has come since.
  static constexpr Nanos kWorkBetweenChecks = 2 * kMillisecond;
  enum class State : std::uint8_t { kept, lent, watched, lapsing, lapsed };

  std::atomic<State> state_{State::kept};
  std::atomic<clockid_t> cpu_clock_{0};
  std::atomic<Nanos> cpu_limit_{0};
  Run run_;
  Nanos watched_limit_ = 0;  // the shipper's
};

}  // namespace holdup::client
