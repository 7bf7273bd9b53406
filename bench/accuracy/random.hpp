#pragma once

#include <cmath>
#include <cstdint>
#include <iterator>
#include <random>

namespace holdup::accuracy {

// Seeded draws. The standard distributions are avoided because their results differ between libraries.
class Random {
 public:
  // Streams of one seed are independent.
  Random(std::uint64_t seed, std::uint32_t stream) {
    std::seed_seq mixed{seed, seed >> 32U, std::uint64_t{stream}};
    engine_.seed(mixed);
  }

  std::uint32_t below(std::size_t bound) { return engine_() % bound; }
  double unit() { return static_cast<double>(engine_() >> 11U) * 0x1p-53; }
  double between(double low, double high) { return low + (high - low) * unit(); }
  // Each doubling is as likely as the next.
  double scale(double low, double high) { return low * std::pow(high / low, unit()); }
  bool chance(double probability) { return unit() < probability; }
  double exponential() { return -std::log1p(-unit()); }
  // Nearly so, and within three deviations.
  double normal() { return 2 * (unit() + unit() + unit()) - 3; }
  // A nearly log-normal factor whose mean is 1.
  double jitter(double sigma) { return std::exp(sigma * normal() - sigma * sigma / 2); }
  template <class Range>
  const auto& one_of(const Range& range) {
    return range[below(std::size(range))];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace holdup::accuracy
