#pragma once

#include <microhttpd.h>

#include <mutex>

#include "wire/credentials.hpp"

struct gnutls_certificate_credentials_st;

namespace holdup::api {

// The versions of TLS that are served, as GnuTLS spells them.
inline constexpr const char* kHttpsPriorities = "NORMAL:-VERS-TLS1.0:-VERS-TLS1.1";

// Throws Error unless HTTPS could be served with these.
void try_https(const wire::Secrets& secrets);

// Gives each new connection of a daemon the peer's present certificate. The daemon itself reads one only as it starts.
class HttpsCertificates {
 public:
  explicit HttpsCertificates(wire::Credentials credentials) : credentials_(std::move(credentials)) {}

  // For MHD_OPTION_NOTIFY_CONNECTION, with this object as `self`.
  static void on_connection(void* self, MHD_Connection* connection, void** held, MHD_ConnectionNotificationCode code);

 private:
  using Loaded = std::shared_ptr<gnutls_certificate_credentials_st>;

  Loaded present();

  const wire::Credentials credentials_;
  std::mutex mutex_;
  std::shared_ptr<const wire::Secrets> secrets_;
  Loaded loaded_;  // the latest that could be
};

}  // namespace holdup::api
