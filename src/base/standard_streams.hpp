#pragma once

#include <fcntl.h>

#include <array>

#include "base/descriptor.hpp"

namespace holdup {

// A job may have closed its standard streams, and still print. A new descriptor must not take their numbers, or it
// would get that text. While this lasts, descriptors that can be neither read nor written hold the numbers that are
// free.
class StandardStreamsReserved {
 public:
  StandardStreamsReserved() {
    for (int number = 0; number <= STDERR_FILENO; ++number) {
      if (fcntl(number, F_GETFD) < 0) held_[number] = open("/dev/null", O_PATH | O_CLOEXEC);
    }
  }
  StandardStreamsReserved(const StandardStreamsReserved&) = delete;
  // The job may have put a file of its own in a placeholder's place.
  ~StandardStreamsReserved() {
    for (const int number : held_) {
      const int flags = number < 0 ? -1 : fcntl(number, F_GETFL);
      if (flags >= 0 && (flags & O_PATH) != 0) close(number);
    }
  }

  void keep_for_good() { held_.fill(-1); }

 private:
  std::array<int, STDERR_FILENO + 1> held_{-1, -1, -1};
};

// Calls a system call that returns a descriptor. Another thread may free a standard number meanwhile.
template <class Make, class... Arguments>
int above_standard_streams(Make make, Arguments... arguments) {
  const StandardStreamsReserved reserved;
  const int number = make(arguments...);
  if (number < 0 || number > STDERR_FILENO) return number;
  return fcntl(Descriptor(number).number(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
}

}  // namespace holdup
