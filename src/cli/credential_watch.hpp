#pragma once

#include <thread>

#include "wire/credentials.hpp"

namespace holdup::cli {

// Reads a peer's credentials twice a second while the thread lives, so that no other thread does, and logs changes.
std::jthread watch_credentials(const std::optional<wire::Credentials>& credentials);

}  // namespace holdup::cli
