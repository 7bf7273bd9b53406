#include "base/fork_gate.hpp"

#include <atomic>
#include <thread>
#include <utility>

namespace holdup::fork_gate {
namespace {

constexpr std::chrono::microseconds kLookEvery{50};

// Only atomics, since a child could inherit a lock or a condition in any state.
std::atomic<int> forks_under_way{0};
std::atomic<int> staying{0}, passing{0};  // threads inside, without and with a given time
std::atomic<int> waiting{0};
std::atomic<Clock::time_point> passed_by{};
thread_local std::atomic<int>* counted_in = nullptr;

void enter() {
  ++waiting;
  for (++staying; forks_under_way > 0; ++staying) {
    --staying;
    while (forks_under_way > 0) std::this_thread::sleep_for(kLookEvery);
  }
  --waiting;
  counted_in = &staying;
}

void leave() { --*std::exchange(counted_in, nullptr); }

}  // namespace

Inside::Inside(Clock::duration given) : outermost_(counted_in == nullptr) {
  if (!outermost_) return;
  enter();
  if (given == Clock::duration::max()) return;
  passed_by = Clock::now() + given;
  ++passing;
  leave();
  counted_in = &passing;
}

Inside::~Inside() {
  if (outermost_) leave();
}

Outside::Outside() : was_inside_(counted_in == &staying) {
  if (was_inside_) leave();
}

Outside::~Outside() {
  if (was_inside_) enter();
}

void shut(const std::function<void()>& summon, Clock::time_point deadline) {
  // One fork after another must not keep the threads out for good.
  while (waiting > 0 && Clock::now() < deadline) std::this_thread::sleep_for(kLookEvery);
  ++forks_under_way;
  summon();
  const int own = counted_in == &staying ? 1 : 0;  // a signal's handler may fork
  const auto occupied = [&] { return staying > own || (passing > 0 && Clock::now() < passed_by.load()); };
  while (occupied() && Clock::now() < deadline) std::this_thread::sleep_for(kLookEvery);
}

void open_in_parent() { --forks_under_way; }

void open_in_child() {
  forks_under_way = staying = passing = waiting = 0;
  if (counted_in != nullptr) ++*counted_in;
}

}  // namespace holdup::fork_gate
