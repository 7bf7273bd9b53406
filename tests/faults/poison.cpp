// Preloaded into a peer, this stands in for a bug in the analysis: the peer crashes whenever one of its threads that
// survey slices copies the name "poison".
#include <sys/prctl.h>

#include <array>
#include <cstring>
#include <string_view>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" [[gnu::visibility("default")]] void* memcpy(void* to, const void* from, std::size_t size) noexcept {
  if (std::string_view(static_cast<const char*>(from), size) == "poison") {
    std::array<char, 16> thread{};
    prctl(PR_GET_NAME, thread.data());
    if (std::string_view(thread.data()) == "holdup-survey") {
      prctl(PR_SET_DUMPABLE, 0);  // no core dump
      __builtin_trap();
    }
  }
  auto* volatile move = &std::memmove;  // or the compiler could make it a call of memcpy
  return move(to, from, size);
}
