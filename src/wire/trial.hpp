// Real handshakes with a peer's credentials, before they are used. Each TLS library has rules of its own, so each is
// asked. All of this blocks.
#pragma once

#include <functional>

#include "wire/credentials.hpp"

namespace holdup::wire {

// One end of a handshake on a connected socket. Each returns why it failed, or nothing.
std::string serve_handshake(const Secrets& secrets, int socket);
// Shows the certificate as a client's, and waits for the server's verdict.
std::string offer_certificate(const Secrets& secrets, int socket);

// Throws Error, which names `server`, unless a caller that has these authorities can shake hands with it.
void try_server(const Secrets& secrets, const std::string& server,
                const std::function<std::string(const Secrets&, int socket)>& serve);

}  // namespace holdup::wire
