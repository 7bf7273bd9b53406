// Where a source's process runs. Peers cannot tell a dead process from one that is cut off, but another process on its
// machine can ask the kernel.
#pragma once

#include <cstdint>

#include "base/pack.hpp"

namespace holdup::wire {

struct Whereabouts {
  std::uint64_t machine = 0;  // the same for processes that see each other's ids; 0 if it is not known
  std::int32_t pid = 0;

  bool operator==(const Whereabouts&) const = default;
  MSGPACK_DEFINE(machine, pid)
};

}  // namespace holdup::wire
