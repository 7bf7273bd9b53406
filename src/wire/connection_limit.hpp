#pragma once

#include "base/memory_budget.hpp"

namespace holdup::wire {

// How many connections a peer's memory is enough for.
constexpr std::size_t most_connections(const MemoryBudget& memory) {
  constexpr std::size_t kMost = 20'000;
  constexpr std::size_t kIdleBytes = 24 * kKiB;  // with TLS, and its socket in the kernel
  return std::min(kMost, memory.connections / kIdleBytes);
}

// The rest are for peers, and for callers that have yet to say who they are.
constexpr std::size_t part_for_jobs(std::size_t connections) { return connections / 10 * 9; }

}  // namespace holdup::wire
