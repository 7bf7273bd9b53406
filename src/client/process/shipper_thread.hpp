#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

namespace holdup::client {

// A thread that others wait for only until a deadline. It cleans up after itself, so it may be left behind.
// Thread-safe.
class ShipperThread : public std::enable_shared_from_this<ShipperThread> {
 public:
  using Deadline = std::chrono::steady_clock::time_point;

  // Once.
  void start(std::function<void()> work, std::function<void()> clean_up);
  // The cleaning up does not begin while this lasts.
  [[nodiscard]] std::unique_lock<std::mutex> hold() { return std::unique_lock(held_); }
  // On the thread itself these return at once.
  void await_work(Deadline deadline) const { comes_by(worked_, deadline); }
  void await_cleaning(Deadline deadline) const { comes_by(cleaned_, deadline); }
  void join_by(Deadline deadline);

 private:
  bool comes_by(const std::shared_future<void>& moment, Deadline deadline) const;

  std::mutex held_;
  std::promise<void> working_, cleaning_;
  std::shared_future<void> worked_ = working_.get_future(), cleaned_ = cleaning_.get_future();
  std::thread thread_;  // belongs to whoever sets the next
  std::atomic<bool> released_{true};
};

}  // namespace holdup::client
