#include "cli/peer_memory.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <condition_variable>
#include <fstream>

#include "analysis/slice/arena.hpp"
#include "base/bulk_memory.hpp"
#include "base/cgroup.hpp"

#ifdef HOLDUP_JEMALLOC
#include <jemalloc/jemalloc.h>

// Few heaps, since each keeps its own free pages, and large blocks are used again like any others.
[[gnu::visibility("default")]] const char* malloc_conf = "narenas:4,oversize_threshold:0";

// The main thread's heap is made before that threshold takes effect, and would give back every free 8 MiB at once.
[[gnu::constructor]] static void keep_large_blocks_in_first_heap() {
  std::size_t threshold = SIZE_MAX;
  mallctl("arena.0.oversize_threshold", nullptr, nullptr, &threshold, sizeof threshold);
}
#endif

namespace holdup::cli {
namespace {

// Memory that was given back must be faulted in again, so a peer with room to spare does it seldom.
constexpr std::chrono::milliseconds kLookAtHeapEvery{100}, kLookAtRoomyHeapEvery{1000}, kTrimEvery{60'000};
constexpr std::size_t kTrimFromPercent = 60, kRoomyBytes = 2 * kGiB;

void trim_heap([[maybe_unused]] Trim trim) {
#ifdef HOLDUP_JEMALLOC
  const std::string order = fmt::format("arena.{}.{}", MALLCTL_ARENAS_ALL, trim == Trim::all ? "purge" : "decay");
  mallctl(order.c_str(), nullptr, nullptr, nullptr, 0);
#endif
}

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
  thread_ = std::jthread([budget](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    std::chrono::milliseconds pause = kLookAtHeapEvery, untrimmed_for{};
    while (!stopped.wait_for(lock, stop, pause, [&] { return stop.stop_requested(); })) {
      untrimmed_for += pause;
      const std::size_t resident = resident_bytes();
      pause = resident + kRoomyBytes < budget.percent(kTrimFromPercent) ? kLookAtRoomyHeapEvery : kLookAtHeapEvery;
      const Trim trim = resident > budget.percent(kTrimFromPercent) ? Trim::all : Trim::unneeded;
      if (trim != Trim::all && untrimmed_for < kTrimEvery) continue;
      untrimmed_for = {};
      if (trim == Trim::all) analysis::Arena::free_spare_pages();
      trim_bulk(trim);
      trim_heap(trim);
    }
  });
}

}  // namespace holdup::cli
