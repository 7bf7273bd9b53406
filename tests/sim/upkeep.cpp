#include "sim/upkeep.hpp"

#include "sim/upkeep/run.hpp"

namespace holdup::sim {

using upkeep::Upkeep;

std::uint64_t play_upkeep(std::uint64_t seed, bool narrated) { return Upkeep(seed, narrated, false).play(); }
std::uint64_t play_chores(std::uint64_t seed, bool narrated) { return Upkeep(seed, narrated, false).play_chores(); }
std::uint64_t play_placed_upkeep(std::uint64_t seed, bool narrated) { return Upkeep(seed, narrated, true).play(); }

}  // namespace holdup::sim
