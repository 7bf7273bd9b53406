// Chooses at run time whether to use AVX-512, AVX2 or neither. Only the speed differs.
#pragma once

#include <array>
#include <atomic>

namespace holdup::segment {

#ifdef __x86_64__
#define HOLDUP_AVX512 gnu::target("avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,bmi,bmi2,lzcnt,popcnt")
#define HOLDUP_AVX2 gnu::target("avx2,bmi,bmi2,lzcnt,popcnt")
inline constexpr bool kMayHaveVectors = true;
#else
#define HOLDUP_AVX512
#define HOLDUP_AVX2
inline constexpr bool kMayHaveVectors = false;
#endif

// Before a loop in which no turn reads what another writes.
#ifdef __clang__
#define HOLDUP_INDEPENDENT_TURNS
#else
#define HOLDUP_INDEPENDENT_TURNS _Pragma("GCC ivdep")
#endif

namespace avx512 {

template <class Work>
[[HOLDUP_AVX512, gnu::flatten]] auto run(Work work) {
  return work();
}

}  // namespace avx512

namespace avx2 {

template <class Work>
[[HOLDUP_AVX2, gnu::flatten]] auto run(Work work) {
  return work();
}

}  // namespace avx2

enum class Vectors { none, avx2, avx512 };
inline constexpr std::array kEveryVectors{Vectors::none, Vectors::avx2, Vectors::avx512};

// The most that the process may use. The default is the most that there is.
void allow_vectors(Vectors most);

// It is `none` until the program's statics have been initialized.
extern std::atomic<Vectors> vectors_in_use;
[[gnu::always_inline]] inline bool may_use(Vectors wanted) {
  return kMayHaveVectors && vectors_in_use.load(std::memory_order_relaxed) >= wanted;
}
[[gnu::always_inline]] inline bool use_vectors() { return may_use(Vectors::avx512); }
[[gnu::always_inline]] inline bool use_avx2() { return may_use(Vectors::avx2); }

// Calls `work`, which is compiled with all that it calls inlined: for any processor, and for each kind of vectors with
// the bit instructions that come with it.
template <class Work>
[[gnu::flatten]] auto with_best_instructions(Work work) {
  if (use_vectors()) return avx512::run(work);
  return use_avx2() ? avx2::run(work) : work();
}

}  // namespace holdup::segment
