// Randomness made of integer arithmetic, so that separate machines draw the same numbers.
#pragma once

#include <cstdint>

namespace holdup::synth {

// 64 random bits for each pair of arguments; `key` should itself be random.
inline std::uint64_t mix(std::uint64_t key, std::uint64_t index) {
  std::uint64_t bits = key + index * 0x9e3779b97f4a7c15U;
  bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9U;
  bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111ebU;
  return bits ^ (bits >> 31U);
}

// These two use only the low 32 bits.
inline std::uint32_t below(std::uint64_t bits, std::uint32_t limit) { return (bits & 0xffffffffU) * limit >> 32U; }
inline double between(std::uint64_t bits, double low, double high) {
  return low + (high - low) * 0x1p-32 * static_cast<std::uint32_t>(bits);
}

class Random {
 public:
  explicit Random(std::uint64_t key) : key_(key) {}
  std::uint64_t operator()() { return mix(key_, ++drawn_); }

 private:
  std::uint64_t key_, drawn_ = 0;
};

}  // namespace holdup::synth
