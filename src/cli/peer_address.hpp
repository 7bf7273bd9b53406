#pragma once

#include <optional>
#include <vector>

#include "wire/credentials.hpp"
#include "wire/network.hpp"

namespace holdup::cli {

// Throws Error if a founder is another spelling of `address`.
void check_spelling(const wire::Address& address, const std::vector<wire::Address>& founders);

// Throws Error, naming the cause, if a peer must not start at `address`: a running peer answers there, be it to this
// machine or to a founder.
void check_peer_address(const wire::Address& address, const std::vector<wire::Address>& founders,
                        const std::optional<wire::Credentials>& credentials);

}  // namespace holdup::cli
