#include "client/vitals/neighbours.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

namespace holdup::client {
namespace {

TEST(OtherProcesses, OneThatIsStoppedHasNotExitedAndOneThatIsNotYetReapedHas) {
  const pid_t child = fork();
  if (child == 0) _exit(std::raise(SIGSTOP));
  ASSERT_GT(child, 0);
  siginfo_t change{};
  waitid(P_PID, child, &change, WSTOPPED);
  EXPECT_FALSE(has_exited(child));
  kill(child, SIGKILL);
  waitid(P_PID, child, &change, WEXITED | WNOWAIT);
  EXPECT_TRUE(has_exited(child));
  waitid(P_PID, child, &change, WEXITED);
  EXPECT_TRUE(has_exited(child));
}

}  // namespace
}  // namespace holdup::client
