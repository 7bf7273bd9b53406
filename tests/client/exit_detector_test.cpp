#include "client/process/exit_detector.hpp"

#include <dlfcn.h>
#include <gnu/lib-names.h>

#include <array>
#include <cstdint>
#include <thread>

#include "analysis/open_bugs.hpp"

namespace holdup::client {
namespace {

// As in a struct's padding, where the rest of an old pointer into the C library lies beside a small field.
[[gnu::noinline]] bool ask_below_words_that_point_into_exit() {
  const auto start = reinterpret_cast<std::uintptr_t>(dlsym(dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD), "exit"));
  std::array<volatile std::uintptr_t, 64> words{};
  for (std::size_t i = 0; i < words.size(); ++i) words[i] = start + i;
  const bool answer = is_called_from_exit();
  EXPECT_EQ(words[0], start);
  return answer;
}

TEST(ExitDetector, DataThatPointsIntoExitIsNoExit) {
  EXPECT_FALSE(ask_below_words_that_point_into_exit());
  std::thread([] { EXPECT_FALSE(ask_below_words_that_point_into_exit()); }).join();
}

TEST(ExitDetector, NorIsItDeepInAStack) {
  std::array<volatile char, 2'000'000> buffer{};
  EXPECT_OPEN_BUG(1191, ask_below_words_that_point_into_exit(), false);
  EXPECT_EQ(buffer[buffer.size() / 2], 0);
}

}  // namespace
}  // namespace holdup::client
