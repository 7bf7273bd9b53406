#pragma once

#include <atomic>
#include <chrono>
#include <thread>

#include "store/disk.hpp"

namespace holdup::store {

// Writes, syncs and reads back one block every second, on a thread of its own. A disk that fails is so found though
// no job runs, and whichever other file has met the fault.
class DiskProbe {
 public:
  using Clock = std::chrono::steady_clock;

  explicit DiskProbe(Disk& disk, Clock::duration patience = std::chrono::seconds(10));

  // False if the last probe failed, or this one has outlasted the patience. A full disk passes. Thread-safe.
  bool passes() const { return !failed_ && Clock::now() < due_.load(); }

 private:
  void run(const std::stop_token& stop);

  Disk& disk_;
  const Clock::duration patience_;
  std::atomic<bool> failed_ = false;
  std::atomic<Clock::time_point> due_ = Clock::time_point::max();
  std::jthread thread_;
};

}  // namespace holdup::store
