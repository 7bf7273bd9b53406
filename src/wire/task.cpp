#include "wire/task.hpp"

namespace holdup::wire {

Scope::Root Scope::run(Task<> task) { co_await task; }

}  // namespace holdup::wire
