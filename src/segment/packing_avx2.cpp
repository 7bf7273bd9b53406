#include "segment/packing.hpp"

#ifdef __x86_64__
#include <immintrin.h>

namespace holdup::segment::avx2 {
namespace {

constexpr std::size_t kLanes = 8;
using Lanes = std::int32_t __attribute__((vector_size(32)));
using Words = std::uint64_t __attribute__((vector_size(32)));

// A number's excess fits in a lane, so its low half and the least's are enough.
[[HOLDUP_AVX2]] __m256i low_halves(const std::uint32_t* from) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from));
}
[[HOLDUP_AVX2]] __m256i low_halves(const std::uint64_t* from) {
  const auto* halves = reinterpret_cast<const std::uint32_t*>(from);
  return __m256i(__builtin_shufflevector(Lanes(low_halves(halves)), Lanes(low_halves(halves + kLanes)), 0, 2, 4, 6, 8,
                                         10, 12, 14));
}

// Two bits for each lane, from masks.
[[HOLDUP_AVX2]] std::uint16_t interleaved(Lanes low, Lanes high) {
  const __m256i both = _mm256_blend_epi16(__m256i(low), __m256i(high), 0xAA);
  return _mm_movemask_epi8(_mm_packs_epi16(_mm256_castsi256_si128(both), _mm256_extracti128_si256(both, 1)));
}

// `Joined` neighbours always fit in kWidestPacked bits, and are written as one.
template <std::size_t Joined>
[[HOLDUP_AVX2, gnu::always_inline]] inline void put_joined(BitWriter& bits, Lanes excess, Lanes excess_widths) {
  const Words first_widths = Words(excess_widths) & UINT32_MAX;
  Words values = (Words(excess) & UINT32_MAX) | Words(excess) >> 32U << first_widths;
  Words widths = first_widths + (Words(excess_widths) >> 32U);
  if constexpr (Joined >= 4) {
    values |= __builtin_shufflevector(values, values, 1, 0, 3, 2) << widths;
    widths += __builtin_shufflevector(widths, widths, 1, 0, 3, 2);
  }
  if constexpr (Joined >= 8) {
    values |= __builtin_shufflevector(values, values, 2, 3, 0, 1) << widths;
    widths += __builtin_shufflevector(widths, widths, 2, 3, 0, 1);
  }
  for (std::size_t word = 0; word < kLanes / 2; word += Joined / 2) bits.put(values[word], widths[word]);
}

template <std::size_t Joined, class Number>
[[HOLDUP_AVX2]] std::size_t pack_joined(std::span<const Number> numbers, const Shape shape, char* choices,
                                        BitWriter& out) {
  BitWriter bits = out;
  const bool varying = shape.varying();
  const __m256i least = _mm256_set1_epi32(static_cast<int>(shape.least));
  std::array<Lanes, 3> limits, increases;
  for (std::size_t k = 0; k < limits.size(); ++k) {
    limits[k] = Lanes{} + static_cast<std::int32_t>(mask_of(shape.widths[k]));
    increases[k] = Lanes{} + (shape.widths[k + 1] - shape.widths[k]);
  }
  std::size_t i = 0;
  for (; i + kLanes <= numbers.size(); i += kLanes) {
    const auto excess = Lanes(_mm256_sub_epi32(low_halves(&numbers[i]), least));
    Lanes widths = Lanes{} + shape.widths[0];
    if (varying) {
      const std::array<Lanes, 3> over{excess > limits[0], excess > limits[1], excess > limits[2]};
      widths += (over[0] & increases[0]) + (over[1] & increases[1]) + (over[2] & increases[2]);
      const std::uint16_t chosen = interleaved(over[0] ^ over[1] ^ over[2], over[1]);
      std::memcpy(choices + i / 4, &chosen, sizeof chosen);
    }
    put_joined<Joined>(bits, excess, widths);
  }
  out = bits;
  return i;
}

}  // namespace

template <class Number>
[[HOLDUP_AVX2]] std::size_t pack(std::span<const Number> numbers, Shape shape, char* choices, BitWriter& bits) {
  const unsigned fit = kWidestPacked / shape.widths[3];
  if (fit >= 8) return pack_joined<8>(numbers, shape, choices, bits);
  return fit >= 4 ? pack_joined<4>(numbers, shape, choices, bits) : pack_joined<2>(numbers, shape, choices, bits);
}

template std::size_t pack(std::span<const std::uint32_t>, Shape, char*, BitWriter&);
template std::size_t pack(std::span<const std::uint64_t>, Shape, char*, BitWriter&);

}  // namespace holdup::segment::avx2
#endif
