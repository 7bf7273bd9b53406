// Preloaded into a peer, this stands in for a bug in the analysis: the peer crashes whenever one of its threads that
// survey slices compares a name that begins with "poison".
#include <sys/prctl.h>

#include <array>
#include <cstddef>

namespace {

int compare(const void* left, const void* right, std::size_t size) {
  const auto* a = static_cast<const volatile unsigned char*>(left);  // or the loop would become a call of memcmp
  const auto* b = static_cast<const volatile unsigned char*>(right);
  for (std::size_t i = 0; i < size; ++i) {
    if (a[i] != b[i]) return a[i] - b[i];
  }
  return 0;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" [[gnu::visibility("default")]] int memcmp(const void* left, const void* right, std::size_t size) noexcept {
  if (size >= 6 && compare(left, "poison", 6) == 0) {
    std::array<char, 16> thread{};
    prctl(PR_GET_NAME, thread.data());
    if (compare(thread.data(), "holdup-survey", 13) == 0) {
      prctl(PR_SET_DUMPABLE, 0);  // no core dump
      __builtin_trap();
    }
  }
  return compare(left, right, size);
}
