#pragma once

#include <atomic>
#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace holdup {

// Threads for loops whose turns are independent. One thread at a time may use it.
class ThreadPool {
 public:
  // `threads` includes the caller's; 0 means one for each core that this process may use.
  explicit ThreadPool(unsigned threads = 0);
  ~ThreadPool();

  std::size_t threads() const { return helpers_.size() + 1; }
  // Calls `turn` with every number below `count`, and waits. If some throw, rethrows what the lowest threw.
  void for_each(std::size_t count, const std::function<void(std::size_t)>& turn);

 private:
  void help();
  void take_turns();

  std::mutex mutex_;
  std::condition_variable invited_, idle_;
  std::size_t invitations_ = 0, helping_ = 0;
  bool stopping_ = false;
  const std::function<void(std::size_t)>* turn_ = nullptr;
  std::size_t count_ = 0;
  std::atomic<std::size_t> next_ = 0;
  std::exception_ptr failure_;
  std::size_t failed_turn_ = 0;
  std::vector<std::jthread> helpers_;
};

}  // namespace holdup
