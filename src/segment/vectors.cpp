#include "segment/vectors.hpp"

namespace holdup::segment {
namespace {

thread_local Vectors most_allowed = Vectors::avx512;

}  // namespace

#ifdef __x86_64__
bool avx512::usable() {
  static const bool has = __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vl") &&
                          __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("bmi2");
  return has && most_allowed >= Vectors::avx512;
}

bool avx2::usable() {
  static const bool has = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
  return has && most_allowed >= Vectors::avx2;
}
#endif

void allow_vectors(Vectors most) { most_allowed = most; }

}  // namespace holdup::segment
