// What the launcher's two helper processes share.
#pragma once

#include <poll.h>

#include <chrono>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/descriptor.hpp"

namespace holdup::launcher {

using Clock = std::chrono::steady_clock;

// A process with a line to the launcher, which keeps the bounds of packets.
struct Helper {
  static constexpr int kLine = 3;  // the line's number in that process

  // Makes the line. Throws Error.
  Helper();
  // Forks, so the caller must have no other thread. Returns true in the new process. Throws Error.
  bool start();
  // In the new process. `work` gets the line and then `kept`. It has no other file, so whoever reads the command's
  // output need not wait for it.
  [[noreturn]] void serve(const std::function<void(Descriptor line, Descriptor kept)>& work, int kept = -1) const;

  pid_t process = 0;
  Descriptor line, far_end;
};

// For `exec`.
std::vector<char*> pointers_to(std::vector<std::string>& words);

// `poll`, until a time. Returns whether any is ready.
bool await_any(std::span<pollfd> all, std::optional<Clock::time_point> until);

}  // namespace holdup::launcher
