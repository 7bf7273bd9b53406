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

// A child process with a line to its parent, which keeps the bounds of packets.
struct Helper {
  static constexpr int kLine = 3;  // the line's number in the child

  // `work` gets the line and then `kept`. It has no other file, so whoever reads the command's output need not wait for
  // it. Forks, so the caller must have no other thread. Throws Error.
  static Helper start(const std::function<void(Descriptor line, Descriptor kept)>& work, int kept = -1);

  pid_t process = 0;
  Descriptor line;
};

// For `exec`.
std::vector<char*> pointers_to(std::vector<std::string>& words);

// `poll`, until a time. Returns whether any is ready.
bool await_any(std::span<pollfd> all, std::optional<Clock::time_point> until);

}  // namespace holdup::launcher
