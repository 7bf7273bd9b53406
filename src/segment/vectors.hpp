// Chooses at run time whether to use AVX-512. Only the speed differs.
#pragma once

namespace holdup::segment {

#ifdef __x86_64__
#define HOLDUP_AVX512 gnu::target("avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi,bmi,bmi2,lzcnt,popcnt")
inline constexpr bool kMayHaveAvx512 = true;
#else
#define HOLDUP_AVX512
inline constexpr bool kMayHaveAvx512 = false;
#endif

namespace avx512 {

// Whether the processor has it, and this thread is allowed it.
bool usable();

template <class Work>
[[HOLDUP_AVX512, gnu::flatten]] auto run(Work work) {
  return work();
}

}  // namespace avx512

// For this thread. The default is true.
void allow_vectors(bool allowed);

[[gnu::always_inline]] inline bool use_vectors() { return kMayHaveAvx512 && avx512::usable(); }

// Calls `work`, which is compiled twice with all that it calls inlined: once for any processor, and once with AVX-512
// and the bit instructions that come with it.
template <class Work>
[[gnu::flatten]] auto with_best_instructions(Work work) {
  return use_vectors() ? avx512::run(work) : work();
}

}  // namespace holdup::segment
