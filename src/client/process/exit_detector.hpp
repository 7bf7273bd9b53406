#pragma once

namespace holdup::client {

// Whether this thread is inside `exit`, which runs some handlers before it tells anybody its status. It is safe in a
// signal's handler and on any stack. It misses an exit whose handler has used over 32 KiB of stack.
bool is_called_from_exit();

}  // namespace holdup::client
