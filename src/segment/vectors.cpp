#include "segment/vectors.hpp"

#include <algorithm>
#include <cstdlib>
#include <string_view>

namespace holdup::segment {
namespace {

// HOLDUP_VECTORS=avx2 or none makes a process run as it would on an older processor.
Vectors most_wanted() {
  const char* const chosen = std::getenv("HOLDUP_VECTORS");
  const std::string_view name = chosen == nullptr ? "" : chosen;
  return name == "none" ? Vectors::none : name == "avx2" ? Vectors::avx2 : Vectors::avx512;
}

Vectors most_present() {
#ifdef __x86_64__
  __builtin_cpu_init();
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) {
    const bool wide = __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vl") &&
                      __builtin_cpu_supports("avx512dq");
    return wide ? Vectors::avx512 : Vectors::avx2;
  }
#endif
  return Vectors::none;
}

Vectors most_usable() noexcept { return std::min(most_wanted(), most_present()); }

}  // namespace

std::atomic<Vectors> vectors_in_use = most_usable();

void allow_vectors(Vectors most) { vectors_in_use = std::min(most, most_usable()); }

}  // namespace holdup::segment
