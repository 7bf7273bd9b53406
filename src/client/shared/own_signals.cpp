// A program that is linked with the library calls these in place of the C library's. They make the same system calls,
// but first note a SIGTERM that the process sends to itself (process/tripwire.hpp).
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "client/process/process_hooks.hpp"

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
[[gnu::visibility("default")]] int raise(int number) noexcept {
  if (number == SIGTERM) holdup::client::note_raised_sigterm();
  const int error = pthread_kill(pthread_self(), number);
  if (error != 0) errno = error;
  return error == 0 ? 0 : -1;
}

[[gnu::visibility("default")]] int kill(pid_t target, int number) noexcept {
  if (number == SIGTERM && (target == getpid() || target == 0 || (target < -1 && target == -getpgrp())))
    holdup::client::note_raised_sigterm();
  return static_cast<int>(syscall(SYS_kill, target, number));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
