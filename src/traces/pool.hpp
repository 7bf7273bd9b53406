#pragma once

#include "base/thread_pool.hpp"

namespace holdup::traces {

using Pool = ThreadPool;

}  // namespace holdup::traces
