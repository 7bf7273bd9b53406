#include "base/standard_streams.hpp"

#include <gtest/gtest.h>

namespace holdup {
namespace {

TEST(StandardStreams, OneThatTheJobReopensWhileItIsReservedStaysOpen) {
  const Descriptor input(dup(STDIN_FILENO)), log(open("/dev/null", O_RDONLY | O_CLOEXEC));
  close(STDIN_FILENO);
  { const StandardStreamsReserved reserved; }
  EXPECT_LT(fcntl(STDIN_FILENO, F_GETFD), 0);
  {
    const StandardStreamsReserved reserved;
    dup2(log.number(), STDIN_FILENO);
  }
  EXPECT_EQ(fcntl(STDIN_FILENO, F_GETFD), 0);
  dup2(input.number(), STDIN_FILENO);
}

}  // namespace
}  // namespace holdup
