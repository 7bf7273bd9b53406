#include "api/https.hpp"

#include <gnutls/gnutls.h>
#include <spdlog/spdlog.h>

namespace holdup::api {

HttpsCertificates::Loaded HttpsCertificates::present() {
  const std::shared_ptr<const wire::Secrets> now = credentials_.now();
  const std::scoped_lock lock(mutex_);
  if (std::exchange(secrets_, now) == now) return loaded_;
  const auto datum = [](const std::string& pem) {
    return gnutls_datum_t{reinterpret_cast<unsigned char*>(const_cast<char*>(pem.data())),
                          static_cast<unsigned>(pem.size())};
  };
  const gnutls_datum_t certificate = datum(now->certificate), key = datum(now->key);
  gnutls_certificate_credentials_t made = nullptr;
  if (gnutls_certificate_allocate_credentials(&made) < 0) return loaded_;
  Loaded fresh(made, gnutls_certificate_free_credentials);
  const int result = gnutls_certificate_set_x509_key_mem(made, &certificate, &key, GNUTLS_X509_FMT_PEM);
  if (result >= 0) return loaded_ = std::move(fresh);
  spdlog::error("HTTPS cannot use the new certificate: {}", gnutls_strerror(result));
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
