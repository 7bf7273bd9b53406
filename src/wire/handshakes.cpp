#include "wire/handshakes.hpp"

#include <openssl/err.h>
#include <openssl/kdf.h>

#include <algorithm>
#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/error.hpp"

namespace holdup::wire {
namespace {

// As TLS numbers them.
constexpr int kP384 = 24, kP521 = 25, kX25519 = 29;
constexpr std::size_t kTicketKeyBytes = 80;

using OwnedSsl = std::unique_ptr<SSL, decltype(&SSL_free)>;

int note_offered_groups(SSL* server, int* /*alert*/, void* groups) {
  const unsigned char* list = nullptr;  // its length and then each group, in two bytes each
  std::size_t size = 0;
  SSL_client_hello_get0_ext(server, TLSEXT_TYPE_supported_groups, &list, &size);
  for (std::size_t i = 2; i + 1 < size; i += 2)
    static_cast<std::vector<int>*>(groups)->push_back(list[i] << CHAR_BIT | list[i + 1]);
  return SSL_CLIENT_HELLO_ERROR;
}

// OpenSSL tells them only in a handshake, so this begins one in memory.
std::vector<int> offered_groups(SSL* client) {
  std::vector<int> groups;
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> listening(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  const OwnedSsl server(SSL_new(listening.get()), SSL_free);
  BIO *near = nullptr, *far = nullptr;
  if (server && BIO_new_bio_pair(&near, 0, &far, 0) == 1) {
    SSL_CTX_set_client_hello_cb(listening.get(), note_offered_groups, &groups);
    SSL_set_bio(client, near, near);
    SSL_set_bio(server.get(), far, far);
    SSL_connect(client);
    SSL_accept(server.get());
  }
  return groups;
}

}  // namespace

void prefer_cheap_curve(SSL_CTX* context) {
  const OwnedSsl client(SSL_new(context), SSL_free);
  std::vector<int> groups = client ? offered_groups(client.get()) : std::vector<int>{};
  const auto cheap = std::ranges::find(groups, kX25519);
  if (cheap != groups.end() && (groups.front() == kP384 || groups.front() == kP521)) {
    std::rotate(groups.begin(), cheap, cheap + 1);
    std::string names;
    for (const int group : groups) {
      const char* const name = SSL_group_to_name(client.get(), TLSEXT_nid_unknown | group);
      if (name != nullptr) names.append(names.empty() ? "" : ":").append(name);
    }
    SSL_CTX_set1_groups_list(context, names.c_str());
  }
  ERR_clear_error();
}

void share_tickets(SSL_CTX* context) {
  static constexpr std::string_view kPurpose = "holdup session tickets";
  unsigned char* secret = nullptr;
  const int secret_bytes = i2d_PrivateKey(SSL_CTX_get0_privatekey(context), &secret);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> certificate{};
  std::array<unsigned char, kTicketKeyBytes> keys{};
  std::size_t size = keys.size();
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> hkdf(EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr),
                                                                         EVP_PKEY_CTX_free);
  const bool derived = hkdf && secret_bytes > 0 &&
                       X509_digest(SSL_CTX_get0_certificate(context), EVP_sha256(), certificate.data(), nullptr) == 1 &&
                       EVP_PKEY_derive_init(hkdf.get()) == 1 &&
                       EVP_PKEY_CTX_set_hkdf_md(hkdf.get(), EVP_sha256()) == 1 &&
                       EVP_PKEY_CTX_set1_hkdf_key(hkdf.get(), secret, secret_bytes) == 1 &&
                       EVP_PKEY_CTX_set1_hkdf_salt(hkdf.get(), certificate.data(), certificate.size()) == 1 &&
                       EVP_PKEY_CTX_add1_hkdf_info(hkdf.get(), reinterpret_cast<const unsigned char*>(kPurpose.data()),
                                                   kPurpose.size()) == 1 &&
                       EVP_PKEY_derive(hkdf.get(), keys.data(), &size) == 1 &&
                       SSL_CTX_set_tlsext_ticket_keys(context, keys.data(), keys.size()) == 1;
  OPENSSL_clear_free(secret, std::max(secret_bytes, 0));
  OPENSSL_cleanse(keys.data(), keys.size());
  if (!derived) throw Error("OpenSSL could not make the keys for session tickets");
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 1);
}

}  // namespace holdup::wire
