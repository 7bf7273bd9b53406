// Settings that make TLS handshakes cheap, since every source of a job makes one with each of its holders at once.
#pragma once

#include <openssl/ssl.h>

namespace holdup::wire {

// Puts X25519 first, where the machine's OpenSSL is set to prefer a curve that costs many times as much. The set of
// allowed groups is the administrator's choice and stays as it is, as does a preference for any other group.
void prefer_cheap_curve(SSL_CTX* context);

// Makes a server's tickets good at every peer that has the same key and certificate, also after a restart. A ticket
// proves nothing about its holder, who must still show a token. Throws Error.
void share_tickets(SSL_CTX* context);

}  // namespace holdup::wire
