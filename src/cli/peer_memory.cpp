#include "cli/peer_memory.hpp"

#include <malloc.h>
#include <unistd.h>

#include <condition_variable>
#include <fstream>

#include "analysis/slice/arena.hpp"
#include "base/bulk_memory.hpp"
#include "base/cgroup.hpp"

namespace holdup::cli {
namespace {

constexpr int kHeaps = 4;
// Memory that was given back must be faulted in again, so a peer with room to spare does it seldom.
constexpr std::chrono::milliseconds kLookAtHeapEvery{100};
constexpr int kLooksPerTrim = 100, kLooksPerBulkTrim = 600;
constexpr std::size_t kTrimFromPercent = 60;

std::size_t resident_bytes() {
  std::size_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return pages * sysconf(_SC_PAGESIZE);
}

}  // namespace

std::size_t available_memory() {
  const std::size_t machine = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  return std::min(machine / 4 * 3, read_cgroup_limits().memory_bytes.value_or(machine));
}

HeapTrimmer::HeapTrimmer(const MemoryBudget& budget) {
  mallopt(M_ARENA_MAX, kHeaps);
  thread_ = std::jthread([tight = budget.percent(kTrimFromPercent)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    for (std::size_t looks = 1; !stopped.wait_for(lock, stop, kLookAtHeapEvery, [&] { return stop.stop_requested(); });
         ++looks) {
      const bool is_tight = resident_bytes() > tight;
      if (is_tight) analysis::Arena::free_spare_pages();
      if (is_tight || looks % kLooksPerTrim == 0) malloc_trim(0);
      if (is_tight || looks % kLooksPerBulkTrim == 0) trim_bulk(is_tight ? Trim::all : Trim::unneeded);
    }
  });
}

}  // namespace holdup::cli
