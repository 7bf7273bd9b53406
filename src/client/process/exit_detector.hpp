#pragma once

namespace holdup::client {

// Whether this thread is inside `exit`, which runs some handlers before it tells anybody its status. It is safe in a
// signal's handler and on any stack. It misses an exit whose handler has used over 1 MiB of stack, or 32 KiB of a
// coroutine's. Away from the top 1 MiB of a thread's stack, data that points into `exit` is taken for a call.
bool is_called_from_exit();

}  // namespace holdup::client
