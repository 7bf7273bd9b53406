#include "wire/trial.hpp"

#include <openssl/err.h>

#include <array>
#include <future>

#include "base/descriptor.hpp"
#include "wire/certificates.hpp"
#include "wire/socket.hpp"

namespace holdup::wire {
namespace {

Owned<SSL> end_on(int socket, asio::ssl::context tls) {
  Owned<SSL> end(SSL_new(tls.native_handle()), SSL_free);
  if (!end || SSL_set_fd(end.get(), socket) != 1) throw std::bad_alloc();
  ERR_clear_error();
  return end;
}

std::string why_failed(const SSL& end) {
  const long verdict = SSL_get_verify_result(&end);
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  if (verdict != X509_V_OK && SSL_get_verify_mode(&end) != SSL_VERIFY_NONE)
    return X509_verify_cert_error_string(verdict);
  return reason != nullptr ? reason : "the handshake broke off";
}

std::string kind_of_key(const Secrets& secrets) {
  const Owned<EVP_PKEY> key = read_key(secrets.key, secrets.directory / Secrets::kKey);
  std::array<char, 64> curve{};
  const bool has_curve = EVP_PKEY_get_group_name(key.get(), curve.data(), curve.size(), nullptr) == 1;
  return has_curve ? curve.data() : EVP_PKEY_get0_type_name(key.get());
}

}  // namespace

std::string serve_handshake(const Secrets& secrets, int socket) {
  const Owned<SSL> end = end_on(socket, serving_tls(secrets));
  return SSL_accept(end.get()) == 1 ? "" : why_failed(*end);
}

// In TLS 1.3 the verdict follows the handshake. It is an alert, or else a ticket.
std::string offer_certificate(const Secrets& secrets, int socket) {
  const Owned<SSL> end = end_on(socket, serving_tls(secrets));
  SSL_set_min_proto_version(end.get(), TLS1_2_VERSION);
  if (SSL_connect(end.get()) != 1) return why_failed(*end);
  if (SSL_version(end.get()) == TLS1_2_VERSION) return "";
  SSL_clear_mode(end.get(), SSL_MODE_AUTO_RETRY);
  char byte = 0;
  return SSL_get_error(end.get(), SSL_read(end.get(), &byte, 1)) == SSL_ERROR_WANT_READ ? "" : why_failed(*end);
}

void try_server(const Secrets& secrets, const std::string& server,
                const std::function<std::string(const Secrets&, int socket)>& serve) {
  std::array<int, 2> sockets{};
  check_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()), "try the credentials");
  const Descriptor near(sockets[0]), far(sockets[1]);
  const Owned<SSL> caller = end_on(near.number(), calling_tls(secrets));
  SSL_set_min_proto_version(caller.get(), TLS1_2_VERSION);
  const auto hang_up = [](const Descriptor* socket) { shutdown(socket->number(), SHUT_WR); };
  auto served = std::async(std::launch::async, [&] {
    const std::unique_ptr<const Descriptor, decltype(hang_up)> at_end(&far, hang_up);
    return serve(secrets, far.number());
  });
  const std::string callers_failure = SSL_connect(caller.get()) == 1 ? "" : why_failed(*caller);
  hang_up(&near);
  const std::string servers_failure = served.get(), file = secrets.directory / Secrets::kCertificate;
  if (SSL_get_verify_result(caller.get()) != X509_V_OK)
    throw Error("callers would refuse " + file + " or its chain: " + callers_failure);
  const std::string failure = servers_failure.empty() ? callers_failure : servers_failure;
  if (!failure.empty())
    throw Error(server + " cannot use " + file + ", for its key (" + kind_of_key(secrets) +
                ") or its uses: " + failure);
}

}  // namespace holdup::wire
