#pragma once

#include <sys/types.h>

#include <string>

namespace holdup::client {

// The ends of a socket, as "10.0.0.5:5432", "[::1]:80" or a path. They are empty for any other descriptor.
std::string near_end_of(int descriptor);
std::string far_end_of(int descriptor);

// The far end of the socket that a thread of this process is blocked on.
// The kernel says which call the thread is in, so this works for any language and any driver that blocks in the calling
// thread. It is empty if the thread runs, is blocked on something else, or polls sockets with different far ends.
std::string remote_address(pid_t thread);

}  // namespace holdup::client
