// What the kernel tells of this process's place among the others of its machine (wire/whereabouts.hpp).
#pragma once

#include "wire/whereabouts.hpp"

namespace holdup::client {

wire::Whereabouts own_whereabouts();

// Whether the process with this id has surely exited. One that is stopped, or belongs to another user, has not.
bool has_exited(std::int32_t pid);

}  // namespace holdup::client
