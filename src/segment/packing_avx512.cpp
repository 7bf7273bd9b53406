#include "segment/packing.hpp"

#ifdef __x86_64__
// GCC 12 takes the intrinsics' deliberately undefined operands for mistakes.
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>

namespace holdup::segment::avx512 {
namespace {

constexpr std::size_t kLanes = 8;
using Lanes = __m512i;

[[HOLDUP_AVX512]] Lanes all(std::uint64_t value) { return _mm512_set1_epi64(static_cast<long long>(value)); }
[[HOLDUP_AVX512]] Lanes load(const std::uint64_t* from) { return _mm512_loadu_si512(from); }
[[HOLDUP_AVX512]] Lanes load(const std::uint32_t* from) { return _mm512_cvtepu32_epi64(_mm256_loadu_epi32(from)); }
[[HOLDUP_AVX512]] void store(std::uint64_t* to, Lanes lanes) { _mm512_storeu_si512(to, lanes); }
[[HOLDUP_AVX512]] void store(std::uint32_t* to, Lanes lanes) { _mm256_storeu_epi32(to, _mm512_cvtepi64_epi32(lanes)); }

// Lane i is the sum of lanes 0 to i.
[[HOLDUP_AVX512]] Lanes running_sum(Lanes lanes) {
  const Lanes zero = _mm512_setzero_si512();
  lanes += _mm512_alignr_epi64(lanes, zero, 7);
  lanes += _mm512_alignr_epi64(lanes, zero, 6);
  return lanes + _mm512_alignr_epi64(lanes, zero, 4);
}

// Joins each even lane with the next. `Step` is how far apart they are.
template <int Step>
[[HOLDUP_AVX512]] void join_neighbours(Lanes& values, Lanes& widths) {
  values |= _mm512_sllv_epi64(_mm512_alignr_epi64(values, values, Step), widths);
  widths += _mm512_alignr_epi64(widths, widths, Step);
}

// `Joined` neighbours always fit in kWidestPacked bits, and are written as one.
template <std::size_t Joined, class Number>
[[HOLDUP_AVX512]] std::size_t pack_joined(std::span<const Number> numbers, const Shape shape, char* choices,
                                          BitWriter& out) {
  BitWriter bits = out;
  const bool varying = shape.varying();
  std::size_t i = 0;
  for (; i + kLanes <= numbers.size(); i += kLanes) {
    Lanes values = load(&numbers[i]) - all(shape.least);
    Lanes widths = all(shape.widths[0]);
    if (varying) {
      std::array<__mmask8, 3> over;
      for (std::size_t k = 0; k < over.size(); ++k) {
        over[k] = _mm512_cmpgt_epu64_mask(values, all(mask_of(shape.widths[k])));
        widths = _mm512_mask_mov_epi64(widths, over[k], all(shape.widths[k + 1]));
      }
      const auto chosen =
          static_cast<std::uint16_t>(_pdep_u32(over[0] ^ over[1] ^ over[2], 0x5555) | _pdep_u32(over[1], 0xAAAA));
      std::memcpy(choices + i / 4, &chosen, sizeof chosen);
    }
    if constexpr (Joined >= 2) join_neighbours<1>(values, widths);
    if constexpr (Joined >= 4) join_neighbours<2>(values, widths);
    if constexpr (Joined >= 8) join_neighbours<4>(values, widths);
    for (std::size_t lane = 0; lane < kLanes; lane += Joined) bits.put(values[lane], widths[lane]);
  }
  out = bits;
  return i;
}

}  // namespace

bool available() {
  static const bool has = __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vl") &&
                          __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("bmi2");
  return has;
}

template <class Number>
[[HOLDUP_AVX512]] std::size_t pack(std::span<const Number> numbers, Shape shape, char* choices, BitWriter& bits) {
  const unsigned fit = kWidestPacked / shape.widths[3];
  if (fit >= 8) return pack_joined<8>(numbers, shape, choices, bits);
  if (fit >= 4) return pack_joined<4>(numbers, shape, choices, bits);
  return fit >= 2 ? pack_joined<2>(numbers, shape, choices, bits) : pack_joined<1>(numbers, shape, choices, bits);
}

// Eight numbers lie within one 64-byte load. A byte shuffle moves the word that holds each into its lane.
template <class Number>
[[HOLDUP_AVX512]] Progress unpack(const PackedColumn& packed, std::span<Number> numbers) {
  const PackedColumn column = packed;
  const auto& width = column.shape.widths;
  const bool varying = column.shape.varying();
  const Lanes width_of = _mm512_setr4_epi64(width[0], width[1], width[2], width[3]);
  const Lanes choice_shifts = _mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14);
  const Lanes low_byte_everywhere = _mm512_setr4_epi64(0, 0x0808080808080808, 0, 0x0808080808080808);
  Lanes widths = all(width[0]);
  Lanes ends = running_sum(widths);
  Progress done;
  for (; done.numbers + kLanes <= numbers.size() && done.bits / 8 + sizeof(Lanes) <= column.readable_bytes;
       done.numbers += kLanes) {
    if (varying) {
      widths = _mm512_permutexvar_epi64(
          _mm512_srlv_epi64(all(bits_at(column.choices + done.numbers / 4, 0)), choice_shifts), width_of);
      ends = running_sum(widths);
    }
    const Lanes starts = ends - widths + all(done.bits % 8);
    const Lanes bytes =
        _mm512_shuffle_epi8(_mm512_srli_epi64(starts, 3), low_byte_everywhere) + all(0x0706050403020100);
    const Lanes words = _mm512_permutexvar_epi8(bytes, _mm512_loadu_si512(column.bits + done.bits / 8));
    const Lanes excess = _mm512_srlv_epi64(words, starts & all(7)) & ~_mm512_sllv_epi64(all(UINT64_MAX), widths);
    store(&numbers[done.numbers], excess + all(column.shape.least));
    done.bits += ends[kLanes - 1];
  }
  return done;
}

template <class Number>
[[HOLDUP_AVX512]] std::pair<Number, Number> range_of(std::span<const Number> numbers) {
  return segment::range_of(numbers);
}

template std::size_t pack(std::span<const std::uint32_t>, Shape, char*, BitWriter&);
template std::size_t pack(std::span<const std::uint64_t>, Shape, char*, BitWriter&);
template Progress unpack(const PackedColumn&, std::span<std::uint32_t>);
template Progress unpack(const PackedColumn&, std::span<std::uint64_t>);
template std::pair<std::uint32_t, std::uint32_t> range_of(std::span<const std::uint32_t>);
template std::pair<std::uint64_t, std::uint64_t> range_of(std::span<const std::uint64_t>);

}  // namespace holdup::segment::avx512
#endif
