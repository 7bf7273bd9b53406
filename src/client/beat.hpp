// When the library's thread wakes. Workers in lock step all wait for whichever of them is interrupted, so every
// process does all its periodic work at the same instants of the wall clock, and the job pays once for all of them.
#pragma once

#include "wire/loop.hpp"

namespace holdup::client {

inline constexpr Nanos kBeat = 20 * kMillisecond;
inline constexpr Nanos kBeatPhase = 11 * kMillisecond;  // after a slice's end

inline Nanos until_beat(const wire::Loop& loop) { return kBeat - (loop.wall() + kBeat - kBeatPhase) % kBeat; }

}  // namespace holdup::client
