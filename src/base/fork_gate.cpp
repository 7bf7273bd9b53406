#include "base/fork_gate.hpp"

#include <unistd.h>

#include <atomic>
#include <fstream>
#include <future>
#include <thread>

namespace holdup::fork_gate {
namespace {

constexpr std::chrono::microseconds kLookEvery{50};
constexpr std::chrono::milliseconds kNearAnswer{10};

// Only atomics, since a child could inherit a lock or a condition in any state.
std::atomic<int> forks_under_way{0};
std::atomic<int> staying{0}, waiting{0};  // threads inside, and those that want to be
thread_local bool is_inside = false;

void enter() {
  ++waiting;
  for (++staying; forks_under_way > 0; ++staying) {
    --staying;
    while (forks_under_way > 0) std::this_thread::sleep_for(kLookEvery);
  }
  --waiting;
  is_inside = true;
}

void leave() {
  is_inside = false;
  --staying;
}

bool is_asleep(pid_t thread) {
  std::string stat;
  std::getline(std::ifstream("/proc/self/task/" + std::to_string(thread) + "/stat"), stat);
  const std::string_view state = std::string_view(stat).substr(stat.rfind(')') + 1);
  return !state.starts_with(" R") && !state.starts_with(" D");
}

}  // namespace

Inside::Inside() : outermost_(!is_inside) {
  if (outermost_) enter();
}

Inside::~Inside() {
  if (outermost_) leave();
}

Outside::Outside() : was_inside_(is_inside) {
  if (was_inside_) leave();
}

Outside::~Outside() {
  if (was_inside_) enter();
}

// The resolver takes its lock once more as its thread exits, so the work has a thread that ends inside the gate.
void run_look_up(const std::function<void()>& work) {
  const Inside inside;
  std::atomic<pid_t> thread{0};
  const std::future<void> done = std::async(std::launch::async | std::launch::deferred, [&] {
    thread = gettid();
    work();
  });
  while (done.wait_for(kNearAnswer) == std::future_status::timeout) {
    if (thread == 0 || !is_asleep(thread)) continue;
    const Outside outside;
    done.wait();
  }
  done.wait();
}

void shut(const std::function<void()>& summon, Clock::time_point deadline) {
  // One fork after another must not keep the threads out for good.
  while (waiting > 0 && Clock::now() < deadline) std::this_thread::sleep_for(kLookEvery);
  ++forks_under_way;
  summon();
  const int own = is_inside ? 1 : 0;  // a signal's handler may fork
  while (staying > own && Clock::now() < deadline) std::this_thread::sleep_for(kLookEvery);
}

void open_in_parent() { --forks_under_way; }

void open_in_child() {
  forks_under_way = waiting = 0;
  staying = is_inside ? 1 : 0;
}

}  // namespace holdup::fork_gate
