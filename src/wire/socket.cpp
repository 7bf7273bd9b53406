#include "wire/socket.hpp"

#include <netinet/tcp.h>

#include <algorithm>
#include <asio/io_context.hpp>

#include "base/error.hpp"
#include "base/standard_streams.hpp"
#include "wire/certificates.hpp"
#include "wire/handshakes.hpp"

namespace holdup::wire {
namespace {

constexpr int kSocketFlags = SOCK_CLOEXEC | SOCK_NONBLOCK;

int checked(int descriptor) {
  if (descriptor < 0) throw std::system_error(errno, std::generic_category());
  return descriptor;
}

// The probes clear away the connections of machines that have lost power, after a minute.
int tuned(int descriptor) {
  const auto set = [&](int level, int name, int value) { setsockopt(descriptor, level, name, &value, sizeof value); };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set(IPPROTO_TCP, TCP_KEEPCNT, 3);
  // On callers too: one that has closed from a port in a peer's range would otherwise keep that peer from starting.
  set(SOL_SOCKET, SO_REUSEADDR, 1);
  return descriptor;
}

int new_descriptor(const Tcp& protocol) {
  return tuned(checked(above_standard_streams(::socket, protocol.family(), SOCK_STREAM | kSocketFlags, 0)));
}

asio::ssl::context new_tls() {
  asio::ssl::context tls(asio::ssl::context::tlsv13);
  // AES-128 is the cheapest for each byte.
  SSL_CTX_set_ciphersuites(tls.native_handle(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384");
  prefer_cheap_curve(tls.native_handle());
  return tls;
}

}  // namespace

std::vector<Tcp::endpoint> resolve(const Endpoint& endpoint) {
  std::error_code error;
  if (const auto number = asio::ip::make_address(endpoint.host, error); !error) return {{number, endpoint.port}};

  const StandardStreamsReserved reserved;
  asio::io_context io;
  const auto found = Tcp::resolver(io).resolve(endpoint.host, std::to_string(endpoint.port), error);
  if (error) throw Error("cannot resolve " + endpoint.host + ": " + error.message());
  std::vector<Tcp::endpoint> endpoints(found.begin(), found.end());
  std::ranges::stable_partition(endpoints, [](const Tcp::endpoint& each) { return each.address().is_v4(); });
  return endpoints;
}

Tcp::socket open_socket(asio::io_context& io, const Tcp& protocol) { return {io, protocol, new_descriptor(protocol)}; }

Tcp::acceptor open_acceptor(asio::io_context& io, const Tcp::endpoint& local) {
  Tcp::acceptor acceptor(io, local.protocol(), new_descriptor(local.protocol()));
  acceptor.bind(local);
  acceptor.listen();
  return acceptor;
}

std::optional<Tcp::socket> accept_socket(Tcp::acceptor& acceptor) {
  const int descriptor = accept4(acceptor.native_handle(), nullptr, nullptr, kSocketFlags);
  if (descriptor < 0 && errno == EAGAIN) return std::nullopt;
  return Tcp::socket(acceptor.get_executor(), acceptor.local_endpoint().protocol(), tuned(checked(descriptor)));
}

asio::ssl::context calling_tls(const Secrets& secrets) {
  asio::ssl::context tls = new_tls();
  trust(*SSL_CTX_get_cert_store(tls.native_handle()), secrets);
  tls.set_verify_mode(asio::ssl::verify_peer);
  return tls;
}

asio::ssl::context serving_tls(const Secrets& secrets) {
  check_peer_files(secrets);
  asio::ssl::context tls = new_tls();
  const Secrets plain = rewritten(secrets);
  std::error_code error;
  tls.use_certificate_chain(asio::buffer(plain.certificate), error);
  if (!error) tls.use_private_key(asio::buffer(plain.key), asio::ssl::context::pem, error);
  if (error) throw Error("cannot use " + (secrets.directory / Secrets::kCertificate).string() + ": " + error.message());
  share_tickets(tls.native_handle());
  return tls;
}

}  // namespace holdup::wire
