// The work of a witness's own process (witness.hpp).
#pragma once

#include <sys/types.h>

namespace holdup::client {

// Waits until the job handle is closed or its process ends, and delivers the will if SIGTERM ended it. Throws Error.
void testify(pid_t job);

}  // namespace holdup::client
