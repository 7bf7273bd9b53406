// The library's `raise` and `kill` take the place of the C library's, so a program must not be able to tell them apart.
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <csignal>
#include <functional>
#include <tuple>

namespace holdup::client::test {
namespace {

template <typename Function>
Function* of_libc(const char* name) {
  return reinterpret_cast<Function*>(dlsym(dlopen("libc.so.6", RTLD_LAZY | RTLD_NOLOAD), name));
}

// Gives the call's result and errno, and the number, code and sender of the signal that it left pending.
// Signals are blocked meanwhile. Only for a process with one thread.
std::tuple<int, int, int, int, pid_t> outcome(const std::function<int()>& call) {
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  errno = EDOM;
  const int result = call(), error = errno;
  siginfo_t pending{};
  const timespec no_wait{};
  sigtimedwait(&all, &pending, &no_wait);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return {result, error, pending.si_signo, pending.si_code, pending.si_pid};
}

int differences() {
  auto* const libc_raise = of_libc<int(int)>("raise");
  auto* const libc_kill = of_libc<int(pid_t, int)>("kill");
  int count = libc_raise == &raise || libc_kill == &kill || setpgid(0, 0) != 0 ? 1 : 0;
  if (count != 0) return count;  // a signal to the group must reach this process alone
  for (const int number : {0, SIGTERM, SIGINT, SIGUSR1, SIGRTMIN, -1, SIGRTMAX + 1}) {
    count += outcome([&] { return raise(number); }) == outcome([&] { return libc_raise(number); }) ? 0 : 1;
    for (const pid_t target : {getpid(), 0, -getpid(), INT_MAX}) {
      const auto own = outcome([&] { return kill(target, number); });
      count += own == outcome([&] { return libc_kill(target, number); }) ? 0 : 1;
    }
  }
  return count;
}

TEST(OwnSignals, ReturnAndSendWhatTheCLibrarysDo) { EXPECT_EXIT(_exit(differences()), testing::ExitedWithCode(0), ""); }

}  // namespace
}  // namespace holdup::client::test
