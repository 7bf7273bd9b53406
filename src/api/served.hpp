#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>

#include "base/units.hpp"

namespace holdup::api {

// The newest report of each job that this peer has served, from its own store or from a keeper's. Keepers get a report
// at different times, so one whose store ends before this must not answer for the peer. Thread-safe.
class Served {
 public:
  void note(const std::string& job, WindowId window);
  // It is 0 if the peer has served none lately.
  WindowId newest(const std::string& job);

 private:
  void forget_old();

  std::mutex mutex_;
  std::map<std::string, WindowId> recent_, earlier_;
  std::chrono::steady_clock::time_point recent_since_;
};

}  // namespace holdup::api
