#pragma once

#include <fmt/core.h>

#include "sim/parts/ledger.hpp"

namespace holdup::sim {

inline constexpr Nanos kNever = std::numeric_limits<Nanos>::max();

// A broken promise, or a cluster that does not recover.
class Violation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

// What all of one run's processes share.
struct Stage {
  Stage(std::uint64_t seed, bool narrated) : world(seed), narrated(narrated) {}

  // Windows and times are told from the run's start.
  static WindowId since_start(WindowId window) { return window - window_at(World::kStart); }

  template <class... Arguments>
  void tell(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!narrated) return;
    fmt::print("{:8.3f} {}\n", static_cast<double>(world.now() - World::kStart) / kSecond,
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  World world;
  Random& random = world.random;
  Fabric fabric{world};
  LedgerServer ledger;
  std::map<wire::Address, Nanos> stopped_taking;  // when each peer last died, or had its disk fail for that boot
  std::map<WindowId, int> quorums;                // of each span, by its last window
  bool narrated;
  static inline bool of_fleets = false;  // every run's cluster is to become one
};

}  // namespace holdup::sim
