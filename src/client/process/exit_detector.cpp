// `exit` never returns, so a return address within it is on a stack only while that thread exits. Data can look like
// one, and only unwinding tells them apart. That may crash on a coroutine's stack, so there the word is believed.
#include "client/process/exit_detector.hpp"

#include <dlfcn.h>
#include <gnu/lib-names.h>
#include <link.h>
#include <pthread.h>
#include <sys/auxv.h>
#include <sys/uio.h>
#include <unistd.h>
#include <unwind.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

namespace holdup::client {
namespace {

constexpr std::size_t kDeepestExitBytes = 1U << 20U, kDeepestInCoroutine = 32768;
constexpr std::uintptr_t kAddressBits = ~std::uintptr_t{0} >> 16U;  // AArch64 may sign a return address in the rest

class FunctionCode {
 public:
  explicit FunctionCode(const void* start) : start_(reinterpret_cast<std::uintptr_t>(start)) {
    Dl_info info;
    void* symbol = nullptr;
    if (dladdr1(start, &info, &symbol, RTLD_DL_SYMENT) != 0 && symbol != nullptr) {
      size_ = static_cast<ElfW(Sym)*>(symbol)->st_size;
    }
  }
  bool has_return_address(std::uintptr_t word) const { return (word & kAddressBits) - start_ - 1 < size_; }

 private:
  std::uintptr_t start_, size_ = 0;
};

// A program's own `exit` may be only a stub that jumps there.
const FunctionCode kExit(dlsym(dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD), "exit"));

struct Stack {
  std::size_t size = kDeepestInCoroutine;  // above a frame
  bool is_the_threads = false;
};

// The main thread's stack ends with what the kernel put there, and another's with its descriptor. The main thread's
// descriptor may lie above any mapping, but it is also that of a child that another thread has forked.
Stack stack_above(const void* frame) {
  const auto distance_to = [frame](std::uintptr_t end) { return end - reinterpret_cast<std::uintptr_t>(frame); };
  if (const std::size_t size = distance_to(getauxval(AT_RANDOM)); size <= kDeepestExitBytes) return {size, true};
  if (const std::size_t size = distance_to(pthread_self()); size <= kDeepestExitBytes)
    return {size, gettid() != getpid()};
  return {};
}

// The address of the outermost word that points into it, or 0. A stack that a guard page cuts short was not the
// thread's after all.
std::uintptr_t find_pointer_into_exit(char* frame, Stack& stack) {
  std::array<std::uintptr_t, 256> words{};
  const pid_t thread = gettid();
  std::uintptr_t found = 0;
  for (std::size_t offset = 0; offset < stack.size; offset += sizeof words) {
    // Nothing says where the stack ends, so the kernel is left to read it.
    const iovec to{words.data(), sizeof words}, from{frame + offset, sizeof words};
    const std::size_t bytes = std::max<ssize_t>(process_vm_readv(thread, &to, 1, &from, 1, 0), 0);
    for (std::size_t i = 0; i < bytes / sizeof found; ++i) {
      if (kExit.has_return_address(words[i]))
        found = reinterpret_cast<std::uintptr_t>(frame + offset + i * sizeof found);
    }
    if (bytes < sizeof words && offset + bytes < stack.size) stack = {offset + bytes, false};
  }
  return found;
}

// It goes no further than that word, as a coroutine's stack may be an array within the thread's.
bool unwinds_to_exit(std::uintptr_t word) {
  struct Search {
    std::uintptr_t word = 0;
    bool found = false;
  } search{word};
  const auto visit = [](_Unwind_Context* frame, void* given) {
    auto& [last, found] = *static_cast<Search*>(given);
    found = kExit.has_return_address(_Unwind_GetIP(frame));
    return found || _Unwind_GetCFA(frame) > last ? _URC_END_OF_STACK : _URC_NO_REASON;
  };
  _Unwind_Backtrace(visit, &search);
  return search.found;
}

}  // namespace

bool is_called_from_exit() {
  char* const frame = static_cast<char*>(__builtin_frame_address(0));
  Stack stack = stack_above(frame);
  const std::uintptr_t word = find_pointer_into_exit(frame, stack);
  return word != 0 && (!stack.is_the_threads || unwinds_to_exit(word));
}

}  // namespace holdup::client
