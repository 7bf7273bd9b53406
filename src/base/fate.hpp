// Whether a job should be running, where it is not. The seal decides that for each window (roll_call/fate.cpp).
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/pack.hpp"

namespace holdup {

// Of the fates of a job's parts, the one that is later in this list is the job's.
enum class Fate : std::uint8_t {
  none,      // it runs, or its workers have ended
  stopped,   // its processes were told to stop
  over,      // its manager, its coordinator or an operator has ended it, whatever had failed
  excused,   // it is silent, for a reason that is no failure of its own
  vanished,  // it is silent, and nothing says why
  down,      // it should be running, and is not
};

inline constexpr std::array<std::string_view, 6> kFateNames{"", "stopped", "over", "excused", "vanished", "down"};

constexpr bool is_meant(Fate fate) { return fate == Fate::stopped || fate == Fate::over; }
constexpr bool is_untold(Fate fate) { return fate == Fate::excused || fate == Fate::vanished; }

}  // namespace holdup

MSGPACK_ADD_ENUM(holdup::Fate)
