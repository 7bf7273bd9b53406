#include "base/standard_streams.hpp"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "analysis/open_bugs.hpp"

namespace holdup {
namespace {

// The job has closed its input.
class StandardStreams : public testing::Test {
 protected:
  StandardStreams() { close(STDIN_FILENO); }
  ~StandardStreams() override { dup2(input.number(), STDIN_FILENO); }

  const Descriptor input{dup(STDIN_FILENO)}, log{open("/dev/null", O_RDONLY | O_CLOEXEC)};
};

TEST_F(StandardStreams, OneThatTheJobReopensWhileItIsReservedStaysOpen) {
  { const StandardStreamsReserved reserved; }
  EXPECT_LT(fcntl(STDIN_FILENO, F_GETFD), 0);
  {
    const StandardStreamsReserved reserved;
    dup2(log.number(), STDIN_FILENO);
  }
  EXPECT_EQ(fcntl(STDIN_FILENO, F_GETFD), 0);
}

// An embedded Python refuses to start if its input is a directory.
TEST_F(StandardStreams, APlaceholderIsADeviceThatCanBeNeitherReadNorWritten) {
  const StandardStreamsReserved reserved;
  struct stat placeholder {};
  ASSERT_EQ(fstat(STDIN_FILENO, &placeholder), 0);
  EXPECT_TRUE(S_ISCHR(placeholder.st_mode));
  char byte = 0;
  EXPECT_TRUE(read(STDIN_FILENO, &byte, 1) < 0 && errno == EBADF);
  EXPECT_TRUE(write(STDIN_FILENO, &byte, 1) < 0 && errno == EBADF);
}

TEST_F(StandardStreams, AJobGetsTheFreeNumberWhileTheLibraryMakesADescriptor) {
  Descriptor reopened;
  const Descriptor made(above_standard_streams([&] {
    reopened = Descriptor(dup(log.number()));  // as another thread may at this moment
    return dup(log.number());
  }));
  ASSERT_GT(made.number(), STDERR_FILENO);
  EXPECT_OPEN_BUG(1120, reopened.number(), STDIN_FILENO);
}

}  // namespace
}  // namespace holdup
