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

using Unsigned = std::uint32_t __attribute__((vector_size(32)));

// In each half, lane i is the sum of lanes 0 to i.
[[HOLDUP_AVX2]] Unsigned running_sums(Unsigned lanes) {
  lanes += Unsigned(_mm256_slli_si256(__m256i(lanes), 4));
  return lanes + Unsigned(_mm256_slli_si256(__m256i(lanes), 8));
}

[[HOLDUP_AVX2]] void store(std::uint32_t* to, Unsigned excess, std::uint64_t least) {
  _mm256_storeu_si256(reinterpret_cast<__m256i*>(to), __m256i(excess + static_cast<std::uint32_t>(least)));
}
[[HOLDUP_AVX2]] void store(std::uint64_t* to, Unsigned excess, std::uint64_t least) {
  const Words low = Words(_mm256_cvtepu32_epi64(_mm256_castsi256_si128(__m256i(excess)))) + least;
  const Words high = Words(_mm256_cvtepu32_epi64(_mm256_extracti128_si256(__m256i(excess), 1))) + least;
  std::memcpy(to, &low, sizeof low);
  std::memcpy(to + kLanes / 2, &high, sizeof high);
}

template <bool Varying, class Number>
[[HOLDUP_AVX2]] Progress unpack_by_halves(const PackedColumn column, std::span<Number> numbers) {
  const auto& width = column.shape.widths;
  const Unsigned width_of{width[0], width[1], width[2], width[3], width[0], width[1], width[2], width[3]};
  const Unsigned lane{0, 1, 2, 3, 4, 5, 6, 7};
  const __m256i low_byte_everywhere = __m256i(lane % 4 * 0x04040404U);
  Unsigned widths = width_of;
  Progress done;
  for (; done.numbers + kLanes <= numbers.size() && done.bits / 8 + sizeof(Unsigned) <= column.readable_bytes;
       done.numbers += kLanes) {
    if constexpr (Varying) {
      const auto choices = static_cast<std::uint32_t>(bits_at(column.choices + done.numbers / 4, 0));
      widths = Unsigned(_mm256_permutevar8x32_epi32(__m256i(width_of), __m256i(choices >> 2 * lane)));
    }
    const Unsigned ends = running_sums(widths);
    // Eight numbers of one width are whole bytes. Saying so moves most of the work out of the loop.
    const std::size_t low = Varying ? done.bits : done.bits / 8 * 8, high = low + ends[kLanes / 2 - 1];
    const __m256i bytes = _mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(column.bits + high / 8),
                                              reinterpret_cast<const __m128i*>(column.bits + low / 8));
    const std::size_t high_bit = Varying ? high % 8 : ends[kLanes / 2 - 1] % 8;
    const auto firsts = Unsigned(
        _mm256_setr_m128i(_mm_set1_epi32(static_cast<int>(low % 8)), _mm_set1_epi32(static_cast<int>(high_bit))));
    const Unsigned starts = ends - widths + firsts;
    const Unsigned places = Unsigned(_mm256_shuffle_epi8(__m256i(starts >> 3U), low_byte_everywhere)) + 0x03020100U;
    const auto words = Unsigned(_mm256_shuffle_epi8(bytes, __m256i(places)));
    store(&numbers[done.numbers], words >> (starts & 7U) & ~(~Unsigned{} << widths), column.shape.least);
    done.bits = high + ends[kLanes - 1];
  }
  return done;
}

}  // namespace

template <class Number>
[[HOLDUP_AVX2]] Progress unpack(const PackedColumn& column, std::span<Number> numbers) {
  return column.shape.varying() ? unpack_by_halves<true>(column, numbers) : unpack_by_halves<false>(column, numbers);
}

template <class Number>
[[HOLDUP_AVX2]] std::size_t pack(std::span<const Number> numbers, Shape shape, char* choices, BitWriter& bits) {
  const unsigned fit = kWidestPacked / shape.widths[3];
  if (fit >= 8) return pack_joined<8>(numbers, shape, choices, bits);
  return fit >= 4 ? pack_joined<4>(numbers, shape, choices, bits) : pack_joined<2>(numbers, shape, choices, bits);
}

template std::size_t pack(std::span<const std::uint32_t>, Shape, char*, BitWriter&);
template std::size_t pack(std::span<const std::uint64_t>, Shape, char*, BitWriter&);
template Progress unpack(const PackedColumn&, std::span<std::uint32_t>);
template Progress unpack(const PackedColumn&, std::span<std::uint64_t>);

}  // namespace holdup::segment::avx2
#endif
