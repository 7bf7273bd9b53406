// An incarnation's top 20 bits name the process, and the rest tell a worker's lives in it apart. Earlier libraries
// draw all 32 bits for each life after the first, which so seems to be another process's.
#pragma once

#include "base/units.hpp"

namespace holdup::segment {

inline constexpr Incarnation kLivesInAProcess = 1U << 12U;

// Each of the lowest numbers, which the library never draws, stands for itself.
constexpr Incarnation process_of(Incarnation life) {
  return life < kLivesInAProcess ? life : life - life % kLivesInAProcess;
}
constexpr bool same_process(Incarnation one, Incarnation other) { return process_of(one) == process_of(other); }

// They come round again after kLivesInAProcess.
constexpr Incarnation later_life(Incarnation first, std::uint64_t lives) {
  return process_of(first) + static_cast<Incarnation>((first + lives) % kLivesInAProcess);
}

}  // namespace holdup::segment
