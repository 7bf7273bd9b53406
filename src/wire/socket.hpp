// TCP sockets and TLS contexts, set up in one way. Every function throws std::runtime_error.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/ssl/context.hpp>
#include <asio/ssl/error.hpp>
#include <optional>
#include <vector>

#include "wire/address.hpp"
#include "wire/credentials.hpp"

namespace holdup::wire {

using Tcp = asio::ip::tcp;

// Waits for DNS, unless the host is a number. IPv4 comes first.
std::vector<Tcp::endpoint> resolve(const Endpoint& endpoint);

// None of these sockets survives an exec.
Tcp::socket open_socket(asio::io_context& io, const Tcp& protocol);
Tcp::acceptor open_acceptor(asio::io_context& io, const Tcp::endpoint& local);
// Nothing if no connection is waiting.
std::optional<Tcp::socket> accept_socket(Tcp::acceptor& acceptor);

// TLS 1.3 alone. A caller accepts any name that the cluster's authority has signed, since peers move, and the
// authority signs nothing but peers.
asio::ssl::context calling_tls(const Secrets& secrets);
asio::ssl::context serving_tls(const Secrets& secrets);

}  // namespace holdup::wire
