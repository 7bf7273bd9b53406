#pragma once

#include <algorithm>
#include <cstdint>

namespace holdup {

// How much more a job that holds `held` of something may take, when all jobs together hold `used` of its `capacity`.
// A job may hold eight times what is left free. So one alone gets eight ninths, greedy ones split that evenly, and
// there is always room for a modest one. (Choudhury and Hahne's dynamic threshold, from packet switches.)
constexpr std::uint64_t room_in_share(std::uint64_t held, std::uint64_t used, std::uint64_t capacity) {
  constexpr std::uint64_t kTimesFree = 8;
  const std::uint64_t limit = kTimesFree * (capacity - std::min(used, capacity));
  return (limit - std::min(held, limit)) / (kTimesFree + 1);
}

}  // namespace holdup
