#include "client/process/exit_detector.hpp"

#include <dlfcn.h>
#include <gnu/lib-names.h>
#include <pthread.h>
#include <sys/mman.h>

#include <array>
#include <csetjmp>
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

#if defined(__x86_64__) && !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
// Calls it on a stack that ends in a dummy return address, as those of coroutine libraries do.
bool ask_in_coroutine(char* end_of_stack) {
  static std::jmp_buf scheduler;
  static bool answer = false;
  void (*const task)() = [] {
    answer = ask_below_words_that_point_into_exit();
    _longjmp(scheduler, 1);
  };
  if (_setjmp(scheduler) != 0) return answer;
  auto* const top = reinterpret_cast<std::uint64_t*>(end_of_stack) - 17;
  *top = 0xdeaddeaddeaddead;
  asm volatile("mov %0, %%rsp; jmp *%1" : : "r"(top), "r"(task) : "memory");
  __builtin_unreachable();
}

TEST(ExitDetector, ACoroutinesStackJustBelowAThreadsIsNotUnwound) {
  constexpr std::size_t kStack = 256 << 10, kGuard = 4096;
  auto* const all = static_cast<char*>(
      mmap(nullptr, 2 * kStack + kGuard, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ASSERT_EQ(mprotect(all + kStack, kGuard, PROT_NONE), 0);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, all + kStack + kGuard, kStack);
  const auto run = [](void* end_of_stack) {
    ask_in_coroutine(static_cast<char*>(end_of_stack));
    return end_of_stack;
  };
  pthread_t thread = 0;
  ASSERT_EQ(pthread_create(&thread, &attributes, run, all + kStack), 0);
  void* returned = nullptr;
  pthread_join(thread, &returned);
  EXPECT_EQ(returned, all + kStack);
}

TEST(ExitDetector, OneInALocalArrayIsUnwoundNoFurtherThanTheData) {
  alignas(16) std::array<char, 128 << 10> stack{};
  EXPECT_FALSE(ask_in_coroutine(stack.data() + stack.size()));
}
#endif

TEST(ExitDetector, DataDeepInAStackIsNoExit) {
  std::array<volatile char, 2'000'000> buffer{};
  EXPECT_OPEN_BUG(1191, ask_below_words_that_point_into_exit(), false);
  EXPECT_EQ(buffer[buffer.size() / 2], 0);
}

}  // namespace
}  // namespace holdup::client
