#include "wire/certificates.hpp"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>

#include "base/error.hpp"
#include "base/parse.hpp"
#include "wire/address.hpp"

namespace holdup::wire {
namespace {

Owned<BIO> reader_of(const std::string& pem) {
  return {BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free_all};
}

int no_password(char* /*into*/, int /*size*/, int /*writing*/, void* /*context*/) { return -1; }

std::time_t seconds_of(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return timegm(&parts);
}

std::string path_of(const Secrets& secrets, const char* name) { return secrets.directory / name; }

}  // namespace

std::vector<Owned<X509>> read_certificates(const std::string& pem, const std::filesystem::path& file) {
  const Owned<BIO> input = reader_of(pem);
  std::vector<Owned<X509>> all;
  while (X509* const next = PEM_read_bio_X509_AUX(input.get(), nullptr, no_password, nullptr))
    all.emplace_back(next, X509_free);
  const bool has_ended = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  ERR_clear_error();
  if (all.empty() || !has_ended) throw Error("cannot use " + file.string() + ": it must hold certificates in PEM form");
  return all;
}

Owned<EVP_PKEY> read_key(const std::string& pem, const std::filesystem::path& file) {
  Owned<EVP_PKEY> key(PEM_read_bio_PrivateKey(reader_of(pem).get(), nullptr, no_password, nullptr), EVP_PKEY_free);
  ERR_clear_error();
  if (!key) throw Error("cannot use " + file.string() + ": it must hold a key in PEM form, with no password");
  return key;
}

std::vector<Owned<X509>> authorities_of(const Secrets& secrets) {
  return read_certificates(secrets.authority, path_of(secrets, Secrets::kAuthority));
}

std::vector<Owned<X509>> chain_of(const Secrets& secrets) {
  return read_certificates(secrets.certificate, path_of(secrets, Secrets::kCertificate));
}

void trust(X509_STORE& store, const Secrets& secrets) {
  for (const Owned<X509>& authority : authorities_of(secrets)) X509_STORE_add_cert(&store, authority.get());
  X509_STORE_set_flags(&store, X509_V_FLAG_PARTIAL_CHAIN);
}

void check_peer_files(const Secrets& secrets) {
  if (secrets.certificate.empty() || secrets.key.empty() || secrets.peer.empty()) {
    throw Error("these credentials are not a peer's: they lack peer.pem, peer.key or peer.token");
  }
  // OpenSSL would put up with both, but the peer's etcd reads the same files, and finds nothing in them.
  const auto check_text = [&](const char* name, std::string_view text) {
    text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n"), text.size()));
    if (text != without_mark(text))
      throw Error(path_of(secrets, name) + " begins with a byte-order mark; save it without one");
    if (text.find("\r\r") != std::string::npos)
      throw Error(path_of(secrets, name) + " has lines that end in two carriage returns; save it with plain line ends");
  };
  check_text(Secrets::kAuthority, secrets.authority);
  check_text(Secrets::kCertificate, secrets.certificate);
  check_text(Secrets::kKey, secrets.key);
  const std::string key_file = path_of(secrets, Secrets::kKey);
  const Owned<X509> own = std::move(chain_of(secrets).front());
  const bool is_its_key = X509_check_private_key(own.get(), read_key(secrets.key, key_file).get()) == 1;
  ERR_clear_error();
  if (!is_its_key) throw Error("cannot use " + key_file + ": it is not the key of peer.pem");
  constexpr std::uint32_t kUses = XKU_SSL_SERVER | XKU_SSL_CLIENT;
  if ((X509_get_extended_key_usage(own.get()) & kUses) != kUses)
    throw Error(path_of(secrets, Secrets::kCertificate) + " must allow both serverAuth and clientAuth, for etcd");
}

Validity validity_of(const Secrets& secrets) {
  const Owned<X509_STORE> store(X509_STORE_new(), X509_STORE_free);
  trust(*store, secrets);
  const std::vector<Owned<X509>> chain = chain_of(secrets);
  const Owned<STACK_OF(X509)> shown(sk_X509_new_null(), [](STACK_OF(X509) * stack) { sk_X509_free(stack); });
  for (const Owned<X509>& link : chain) sk_X509_push(shown.get(), link.get());
  const Owned<X509_STORE_CTX> check(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  X509_STORE_CTX_init(check.get(), store.get(), chain.front().get(), shown.get());
  X509_STORE_CTX_set_flags(check.get(), X509_V_FLAG_NO_CHECK_TIME);
  if (X509_verify_cert(check.get()) != 1) {
    ERR_clear_error();
    throw Error(path_of(secrets, Secrets::kCertificate) + " is not from an authority in ca.pem: " +
                X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
  const STACK_OF(X509)* const verified = X509_STORE_CTX_get0_chain(check.get());
  std::optional<Validity> first;
  for (int index = 0; index < sk_X509_num(verified); ++index) {
    const X509* const link = sk_X509_value(verified, index);
    const Validity each{seconds_of(X509_get0_notBefore(link)), seconds_of(X509_get0_notAfter(link))};
    if (!first || each.ends < first->ends) first = each;
  }
  return first.value();
}

bool certificate_names(X509& certificate, const std::string& host) {
  if (is_ip_address(host)) return X509_check_ip_asc(&certificate, host.c_str(), 0) == 1;
  const auto has = [&](const std::string& name) {
    return X509_check_host(&certificate, name.data(), name.size(), X509_CHECK_FLAG_NO_WILDCARDS, nullptr) == 1;
  };
  const std::string name = host.ends_with('.') ? host.substr(0, host.size() - 1) : host;
  return has(host) || has(name) || has(std::string(name).replace(0, name.find('.'), 1, '*'));
}

void check_names_host(const Secrets& secrets, const std::string& host) {
  if (certificate_names(*chain_of(secrets).front(), host)) return;
  throw Error(path_of(secrets, Secrets::kCertificate) + " does not name the host " + host +
              ": add it with `holdup credentials --renew " + host + "`");
}

std::vector<std::string> hosts_of(X509& certificate) {
  const Owned<GENERAL_NAMES> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  std::vector<std::string> hosts;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    int type = 0;
    const void* const value = GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), index), &type);
    if (type != GEN_DNS && type != GEN_IPADD) continue;
    const auto* const text = static_cast<const ASN1_STRING*>(value);
    const std::string bytes(reinterpret_cast<const char*>(ASN1_STRING_get0_data(text)), ASN1_STRING_length(text));
    std::array<char, INET6_ADDRSTRLEN> address{};
    const int family = bytes.size() == sizeof(in6_addr) ? AF_INET6 : AF_INET;
    hosts.emplace_back(type == GEN_DNS ? bytes.c_str()
                                       : inet_ntop(family, bytes.data(), address.data(), address.size()));
  }
  return hosts;
}

}  // namespace holdup::wire
