#include "api/https.hpp"

#include <gnutls/gnutls.h>
#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "wire/certificates.hpp"
#include "wire/trial.hpp"

namespace holdup::api {
namespace {

std::shared_ptr<gnutls_certificate_credentials_st> load_for_https(const wire::Secrets& secrets) {
  wire::Secrets plain = wire::rewritten(secrets);
  const auto datum = [](std::string& pem) {
    return gnutls_datum_t{reinterpret_cast<unsigned char*>(pem.data()), static_cast<unsigned>(pem.size())};
  };
  const gnutls_datum_t certificate = datum(plain.certificate), key = datum(plain.key);
  gnutls_certificate_credentials_t made = nullptr;
  int result = gnutls_certificate_allocate_credentials(&made);
  std::shared_ptr<gnutls_certificate_credentials_st> loaded;
  if (result >= 0) loaded.reset(made, gnutls_certificate_free_credentials);
  if (result >= 0) result = gnutls_certificate_set_x509_key_mem(made, &certificate, &key, GNUTLS_X509_FMT_PEM);
  if (result >= 0) return loaded;
  throw Error("HTTPS cannot use " + (secrets.directory / wire::Secrets::kCertificate).string() +
              " and its key: " + gnutls_strerror(result));
}

std::string serve_https_handshake(const wire::Secrets& secrets, int socket) {
  const auto loaded = load_for_https(secrets);
  gnutls_session_t session = nullptr;
  if (gnutls_init(&session, GNUTLS_SERVER) < 0) throw std::bad_alloc();
  gnutls_priority_set_direct(session, kHttpsPriorities, nullptr);
  gnutls_credentials_set(session, GNUTLS_CRD_CERTIFICATE, loaded.get());
  gnutls_transport_set_int(session, socket);
  int result = GNUTLS_E_AGAIN;
  while (result < 0 && gnutls_error_is_fatal(result) == 0) result = gnutls_handshake(session);
  gnutls_deinit(session);
  return result < 0 ? gnutls_strerror(result) : "";
}

}  // namespace

void try_https(const wire::Secrets& secrets) { wire::try_server(secrets, "HTTPS", serve_https_handshake); }

HttpsCertificates::Loaded HttpsCertificates::present() {
  const std::shared_ptr<const wire::Secrets> now = credentials_.now();
  const std::scoped_lock lock(mutex_);
  try {
    if (now != secrets_) loaded_ = load_for_https(*now);
    secrets_ = now;
  } catch (const Error& error) {
    spdlog::error("{}", error.what());  // they have passed a trial, so the next connection tries again
  }
  return loaded_;
}

void HttpsCertificates::on_connection(void* self, MHD_Connection* connection, void** held,
                                      MHD_ConnectionNotificationCode code) {
  if (code == MHD_CONNECTION_NOTIFY_CLOSED) return delete static_cast<Loaded*>(*held);
  Loaded loaded = static_cast<HttpsCertificates*>(self)->present();
  if (!loaded) return;
  void* const session = MHD_get_connection_info(connection, MHD_CONNECTION_INFO_GNUTLS_SESSION)->tls_session;
  gnutls_credentials_set(static_cast<gnutls_session_t>(session), GNUTLS_CRD_CERTIFICATE, loaded.get());
  *held = new Loaded(std::move(loaded));
}

}  // namespace holdup::api
