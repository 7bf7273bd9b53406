// What a run is to be, as bench/machines/plan.py gives it. Times count from the job's start.
#pragma once

#include <cmath>
#include <numbers>

#include "synth/pace.hpp"
#include "synth/random.hpp"

namespace holdup::noisy {

inline constexpr WindowId kFirstWindow = 1800000000;
inline constexpr Nanos kStart = window_start(kFirstWindow);

// A fault that strikes the machine, where the job itself makes the others.
struct Blow {
  enum class Kind { rival, loss, frozen };

  Kind kind = Kind::rival;
  WorkerId worker = 0;
  Nanos at = 0, until = 0;
  double strength = 0;  // processes that spin, or the percentage of packets that are lost
};

struct Plan {
  synth::Settings settings;
  std::vector<Blow> blows;
  double load = 0;
  double noise = 1;  // times the time that hosts were measured to take
  std::uint64_t seed = 0;

  const Blow* blow(Blow::Kind kind, WorkerId worker, Nanos time) const {
    for (const Blow& each : blows) {
      if (each.worker == worker && each.kind == kind && each.at <= time && time < each.until) return &each;
    }
    return nullptr;
  }
};

inline double unit(synth::Random& random) { return synth::between(random(), 0x1p-33, 1); }
inline double normal(synth::Random& random) {
  const double radius = std::sqrt(-2 * std::log(unit(random)));
  return radius * std::cos(2 * std::numbers::pi * unit(random));
}
// Its mean is 1.
inline double lognormal(synth::Random& random, double sigma) {
  return std::exp(sigma * normal(random) - sigma * sigma / 2);
}

}  // namespace holdup::noisy
