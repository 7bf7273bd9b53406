#include "segment/vectors.hpp"

#include <cstdlib>
#include <string_view>

namespace holdup::segment {
namespace {

thread_local Vectors most_allowed = Vectors::avx512;

// HOLDUP_VECTORS=avx2 or none makes a process run as it would on an older processor.
[[maybe_unused]] Vectors most_wanted() {
  const char* const chosen = std::getenv("HOLDUP_VECTORS");
  const std::string_view name = chosen == nullptr ? "" : chosen;
  return name == "none" ? Vectors::none : name == "avx2" ? Vectors::avx2 : Vectors::avx512;
}

}  // namespace

#ifdef __x86_64__
bool avx512::usable() {
  static const bool has = __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vl") &&
                          __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("bmi2") &&
                          most_wanted() >= Vectors::avx512;
  return has && most_allowed >= Vectors::avx512;
}

bool avx2::usable() {
  static const bool has =
      __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") && most_wanted() >= Vectors::avx2;
  return has && most_allowed >= Vectors::avx2;
}
#endif

void allow_vectors(Vectors most) { most_allowed = most; }

}  // namespace holdup::segment
