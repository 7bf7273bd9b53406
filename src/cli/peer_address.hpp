#pragma once

#include <optional>
#include <vector>

#include "wire/credentials.hpp"
#include "wire/network.hpp"

namespace holdup::cli {

// Throws Error, naming the cause, if a peer must not start at `address`: the certificate does not name its host, a
// founder is another spelling of it, or a running peer answers there.
void check_peer_address(const wire::Address& address, const std::vector<wire::Address>& founders,
                        const std::optional<wire::Credentials>& credentials);

}  // namespace holdup::cli
