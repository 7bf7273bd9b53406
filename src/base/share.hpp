#pragma once

#include <algorithm>
#include <cstdint>

namespace holdup {

// A claim is urgent if its job can give nothing back until it is met, and distant if its job's reports are far from
// needing it.
enum class Claim { usual, urgent, distant };

// How much more a job that holds `held` of something may take, when all jobs together hold `used` of its `capacity`.
// A job may hold eight times what is left free. So one alone gets eight ninths, greedy ones split that evenly, and
// there is always room for a modest one. (Choudhury and Hahne's dynamic threshold, from packet switches.)
// For an urgent claim it is 32 times, which also puts that before other jobs' backlogs.
constexpr std::uint64_t room_in_share(std::uint64_t held, std::uint64_t used, std::uint64_t capacity,
                                      Claim claim = Claim::usual) {
  const std::uint64_t times_free = claim == Claim::urgent ? 32 : 8;
  const std::uint64_t limit = times_free * (capacity - std::min(used, capacity));
  return (limit - std::min(held, limit)) / (times_free + 1);
}

}  // namespace holdup
