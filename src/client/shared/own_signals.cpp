// A program that is linked with the library calls these in place of the C library's. They note a SIGTERM that the
// process sends to itself (process/tripwire.hpp), and then call what the program would have called.
#include <dlfcn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "client/process/process_hooks.hpp"

namespace {

// These serve the constructors that run before the library's own, and a library that is loaded after the C library.
int (*next_raise)(int) = [](int number) { return static_cast<int>(syscall(SYS_tgkill, getpid(), gettid(), number)); };
int (*next_kill)(pid_t, int) = [](pid_t target, int number) {
  return static_cast<int>(syscall(SYS_kill, target, number));
};

template <class Function>
void find_next(Function*& function, const char* name) {
  void* const found = dlsym(RTLD_NEXT, name);
  if (found != nullptr) function = reinterpret_cast<Function*>(found);
  if (found == nullptr) dlerror();  // the job must not find this error
}

// A look-up is not safe in a signal's handler.
[[gnu::constructor]] void find_next_functions() {
  find_next(next_raise, "raise");
  find_next(next_kill, "kill");
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
[[gnu::visibility("default")]] int raise(int number) noexcept {
  if (number == SIGTERM) holdup::client::note_raised_sigterm();
  return next_raise(number);
}

[[gnu::visibility("default")]] int kill(pid_t target, int number) noexcept {
  if (number == SIGTERM && (target == getpid() || target == 0 || (target < -1 && target == -getpgrp())))
    holdup::client::note_raised_sigterm();
  return next_kill(target, number);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
