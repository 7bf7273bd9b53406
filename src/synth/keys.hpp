#pragma once

#include <bit>

#include "base/units.hpp"
#include "synth/random.hpp"

namespace holdup::synth {

// Keys with Zipf frequencies (exponent 1, in steps of an octave). The commonest would overload its owner, so, as in
// a tuned job, common keys are salted: each is split into small parts.
class Keys {
 public:
  // With `fineness` 16 the workers' loads differ by about 6%, and with 128 by about 2%.
  Keys(std::uint32_t workers, std::uint32_t fineness)
      : workers_(workers), salted_ranks_(fineness * workers), octaves_(std::bit_width(4096 * workers)) {}

  std::uint32_t draw(std::uint64_t bits) const {
    const std::uint32_t octave_start = 1U << below(bits, octaves_);
    const std::uint32_t rank = octave_start + below(bits >> 32U, octave_start);
    const std::uint32_t salt = below(mix(bits, 1), salted_ranks_ / rank + 1);
    return mix(mix(rank, 0), salt);
  }
  WorkerId owner(std::uint32_t key) const { return below(key, workers_); }
  // Some key that `worker` owns.
  std::uint32_t key_of(WorkerId worker) const { return ((std::uint64_t{worker} << 32U) + (1U << 31U)) / workers_; }

 private:
  std::uint32_t workers_, salted_ranks_, octaves_;
};

}  // namespace holdup::synth
