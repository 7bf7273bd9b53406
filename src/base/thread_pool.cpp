#include "base/thread_pool.hpp"

#include <algorithm>
#include <utility>

#include "base/cores.hpp"

namespace holdup {

ThreadPool::ThreadPool(unsigned threads) {
  if (threads == 0) threads = usable_cores();
  for (unsigned i = 1; i < threads; ++i) helpers_.emplace_back([this] { help(); });
}

ThreadPool::~ThreadPool() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  invited_.notify_all();
}

void ThreadPool::for_each(std::size_t count, const std::function<void(std::size_t)>& turn) {
  if (count == 0) return;
  std::unique_lock lock(mutex_);
  turn_ = &turn;
  count_ = count;
  next_ = 0;
  invitations_ = std::min(helpers_.size(), count - 1);
  for (std::size_t i = 0; i < invitations_; ++i) invited_.notify_one();
  lock.unlock();
  take_turns();
  lock.lock();
  invitations_ = 0;
  idle_.wait(lock, [this] { return helping_ == 0; });
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

void ThreadPool::help() {
  std::unique_lock lock(mutex_);
  for (;;) {
    invited_.wait(lock, [this] { return stopping_ || invitations_ > 0; });
    if (stopping_) return;
    --invitations_;
    ++helping_;
    lock.unlock();
    take_turns();
    lock.lock();
    if (--helping_ == 0) idle_.notify_one();
  }
}

void ThreadPool::take_turns() {
  for (std::size_t i = next_++; i < count_; i = next_++) {
    try {
      (*turn_)(i);
    } catch (...) {
      const std::lock_guard lock(mutex_);
      if (failure_ && failed_turn_ < i) continue;
      failure_ = std::current_exception();
      failed_turn_ = i;
    }
  }
}

}  // namespace holdup
