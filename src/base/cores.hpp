#pragma once

#include <sched.h>

#include <algorithm>
#include <cmath>

#include "base/cgroup.hpp"

namespace holdup {

// How many cores this process can keep busy: those that it may run on, or its CPU quota if that is less. More threads
// would use the quota up early in each period, and then all of them would be stopped, the event loop too.
inline unsigned usable_cores() {
  cpu_set_t cores;
  const int allowed = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
  return static_cast<unsigned>(std::min<double>(allowed, std::ceil(read_cgroup_limits().cores.value_or(allowed))));
}

}  // namespace holdup
