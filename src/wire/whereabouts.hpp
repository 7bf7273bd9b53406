// Where a source's process runs. Peers cannot tell a dead process from one that is cut off, but another process on its
// machine can ask the kernel.
#pragma once

#include <cstdint>

#include "base/pack.hpp"

namespace holdup::wire {

struct Whereabouts {
  std::uint64_t machine = 0;  // the same for processes that see each other's ids; 0 if it is not known
  std::int32_t pid = 0;
  std::uint16_t born = 0;   // the low bits of the process's starting time, which `exec` keeps
  std::uint16_t image = 0;  // differs only after an `exec`, and then nearly always

  bool operator==(const Whereabouts&) const = default;
  MSGPACK_DEFINE(machine, pid, born, image)
};

}  // namespace holdup::wire
