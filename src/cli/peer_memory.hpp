// How much memory a peer has, and giving back what it no longer uses.
#pragma once

#include <thread>

#include "base/memory_budget.hpp"

namespace holdup::cli {

// What holdup may use here: the cgroup's limit, or three quarters of the machine's memory if that is less.
std::size_t available_memory();

// Left alone, glibc gives nearly every thread a heap of its own and keeps each at its peak, so a peer whose threads
// take turns at large tasks grows for hours. Make this before any other thread.
class HeapTrimmer {
 public:
  explicit HeapTrimmer(const MemoryBudget& budget);

 private:
  std::jthread thread_;
};

}  // namespace holdup::cli
