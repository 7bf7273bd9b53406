#pragma once

#include "wire/credentials.hpp"

namespace holdup::ledger {

// Starts a scratch etcd with a member's flags for these credentials, and shakes hands with it in both directions, as a
// member on `host`. Throws Error, in etcd's words, if that refuses them. A trial that cannot be held, as on a peer
// without etcd, refuses nothing. It blocks, normally for a tenth of a second.
void try_etcd(const wire::Secrets& secrets, const std::string& host);

}  // namespace holdup::ledger
