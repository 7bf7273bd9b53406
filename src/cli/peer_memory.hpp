// How much memory a peer has, and giving back what it no longer uses.
#pragma once

#include <thread>

#include "base/memory_budget.hpp"

namespace holdup::cli {

// What holdup may use here: the cgroup's limit, or three quarters of the machine's memory if that is less.
std::size_t available_memory();

// The allocators keep free pages for reuse. This has them give back those that stay unused, and all when memory is
// tight.
class HeapTrimmer {
 public:
  explicit HeapTrimmer(const MemoryBudget& budget);

 private:
  std::jthread thread_;
};

}  // namespace holdup::cli
