#include "segment/vectors.hpp"

namespace holdup::segment {
namespace {

thread_local bool vectors_allowed = true;

}  // namespace

#ifdef __x86_64__
bool avx512::usable() {
  static const bool has = __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vl") &&
                          __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("bmi2");
  return has && vectors_allowed;
}

bool avx2::usable() {
  static const bool has = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
  return has && vectors_allowed;
}
#endif

void allow_vectors(bool allowed) { vectors_allowed = allowed; }

}  // namespace holdup::segment
