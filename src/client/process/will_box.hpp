// What a job handle shares with its witness.
#pragma once

#include <pthread.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "base/units.hpp"

namespace holdup::client {

inline constexpr const char* kWitnessName = "holdup-witness";
// The descriptors with which a witness starts: the box, and the job's /proc/PID/stat.
inline constexpr int kBoxDescriptor = 3, kStatDescriptor = 4;

// Shared memory, which begins as zeros. Only the pages that are written take room.
struct WillBox {
  struct Copy {
    std::size_t size;
    std::array<char, 4 * kMiB> packed;
  };

  // A robust mutex, which the shipper holds while it works. The kernel so wakes the witness as the process begins to
  // die, which is before a parent can collect its status.
  pthread_mutex_t shipping;
  std::atomic<bool> was_locked;
  std::atomic<std::uint64_t> openings;  // of workers
  std::atomic<std::uint64_t> wills;     // the last is in `copies[wills % 2]`, whenever the process dies
  // The last openings, each as `opening` makes it, at its number modulo the size.
  std::array<std::atomic<std::uint64_t>, 16384> opened;
  std::array<Copy, 2> copies;

  static std::uint64_t opening(std::uint64_t number, WorkerId worker) { return (number + 1) << 32U | worker; }
};

}  // namespace holdup::client
