#include "api/served.hpp"

#include <algorithm>
#include <utility>

namespace holdup::api {
namespace {

// Far longer than a keeper takes to fetch a report, or to find that it cannot. Forgetting lets a job be served again
// whose newest reports were lost with all their keepers.
constexpr std::chrono::seconds kRememberServedFor{15};

}  // namespace

void Served::note(const std::string& job, WindowId window) {
  const std::lock_guard lock(mutex_);
  forget_old();
  recent_[job] = std::max(recent_[job], window);
}

WindowId Served::newest(const std::string& job) {
  const std::lock_guard lock(mutex_);
  forget_old();
  const auto in = [&](const auto& windows) { return windows.contains(job) ? windows.at(job) : 0; };
  return std::max(in(recent_), in(earlier_));
}

void Served::forget_old() {
  const auto now = std::chrono::steady_clock::now();
  if (now - recent_since_ < kRememberServedFor) return;
  earlier_ = std::exchange(recent_, {});
  if (now - recent_since_ >= 2 * kRememberServedFor) earlier_.clear();
  recent_since_ = now;
}

}  // namespace holdup::api
