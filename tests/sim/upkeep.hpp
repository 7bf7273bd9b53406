#pragma once

#include <cstdint>

namespace holdup::sim {

// A run in which an operator changes a cluster again and again, each time as soon as it is Healthy, and the copies on
// its disks are counted in between. Returns a fingerprint of all that happened. Throws Violation.
std::uint64_t play_upkeep(std::uint64_t seed, bool narrated);
// Likewise in a cluster with a Layout.
std::uint64_t play_placed_upkeep(std::uint64_t seed, bool narrated);
// Likewise with everyday chores, among peers with unequal room whose stores fill, and with reports that may age out.
std::uint64_t play_chores(std::uint64_t seed, bool narrated);

}  // namespace holdup::sim
