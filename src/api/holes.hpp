#pragma once

#include <deque>
#include <mutex>

#include "base/units.hpp"

namespace holdup::api {

// The latest windows whose raw events could not be loaded. No peer knows what went with a lost disk, and asking about
// every window of a range would take too long, so these are asked about. Thread-safe.
class Holes {
 public:
  void note(WindowId window) {
    const std::scoped_lock lock(mutex_);
    std::erase(windows_, window);
    windows_.push_back(window);
    if (windows_.size() > kMost) windows_.pop_front();
  }
  std::deque<WindowId> windows() {
    const std::scoped_lock lock(mutex_);
    return windows_;
  }

 private:
  static constexpr std::size_t kMost = 8;

  std::mutex mutex_;
  std::deque<WindowId> windows_;
};

}  // namespace holdup::api
