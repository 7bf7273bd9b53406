#include "wire/certificates.hpp"

#include <arpa/inet.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"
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

template <class Write, class... Arguments>
std::string written_by(Write write, Arguments... arguments) {
  const Owned<BIO> memory(BIO_new(BIO_s_mem()), BIO_free_all);
  if (!memory || write(memory.get(), arguments...) <= 0) throw Error("OpenSSL could not write the credentials");
  char* text = nullptr;
  const auto size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<std::size_t>(size)};
}

std::string all_to_pem(const std::vector<Owned<X509>>& certificates) {
  std::string text;
  for (const Owned<X509>& each : certificates) text += to_pem(*each);
  return text;
}

Validity life_of(const X509& certificate) {
  return {seconds_of(X509_get0_notBefore(&certificate)), seconds_of(X509_get0_notAfter(&certificate))};
}

// Of an authority's copies, OpenSSL takes the first that is in date.
Owned<STACK_OF(X509)> longest_lived_first(const std::vector<Owned<X509>>& certificates) {
  std::vector<X509*> sorted;
  std::ranges::transform(certificates, std::back_inserter(sorted), &Owned<X509>::get);
  std::ranges::stable_sort(sorted, std::greater(), [](const X509* each) { return life_of(*each).ends; });
  Owned<STACK_OF(X509)> stack(sk_X509_new_null(), [](STACK_OF(X509) * made) { sk_X509_free(made); });
  for (X509* const each : sorted) sk_X509_push(stack.get(), each);
  return stack;
}

int pass_over_dates(int is_sound, X509_STORE_CTX* check) {
  const int error = X509_STORE_CTX_get_error(check);
  return is_sound != 0 || error == X509_V_ERR_CERT_HAS_EXPIRED || error == X509_V_ERR_CERT_NOT_YET_VALID;
}

// From the peers' own certificate up to the authority that has signed it, whatever their dates.
std::vector<Owned<X509>> verified_chain(const Secrets& secrets) {
  const std::vector<Owned<X509>> authorities = authorities_of(secrets), chain = chain_of(secrets);
  const Owned<STACK_OF(X509)> trusted = longest_lived_first(authorities), shown = longest_lived_first(chain);
  const Owned<X509_STORE_CTX> check(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  X509_STORE_CTX_init(check.get(), nullptr, chain.front().get(), shown.get());
  X509_STORE_CTX_set0_trusted_stack(check.get(), trusted.get());
  X509_STORE_CTX_set_flags(check.get(), X509_V_FLAG_PARTIAL_CHAIN);
  X509_STORE_CTX_set_verify_cb(check.get(), pass_over_dates);
  if (X509_verify_cert(check.get()) != 1) {
    ERR_clear_error();
    throw Error(path_of(secrets, Secrets::kCertificate) + " is not from an authority in ca.pem: " +
                X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
  std::vector<Owned<X509>> links;
  const STACK_OF(X509)* const verified = X509_STORE_CTX_get0_chain(check.get());
  for (int index = 0; index < sk_X509_num(verified); ++index) {
    X509_up_ref(sk_X509_value(verified, index));
    links.emplace_back(sk_X509_value(verified, index), X509_free);
  }
  return links;
}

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

std::string to_pem(const X509& certificate) { return written_by(PEM_write_bio_X509, &certificate); }

std::string to_pem(const EVP_PKEY& key) {
  return written_by(PEM_write_bio_PrivateKey, &key, nullptr, nullptr, 0, nullptr, nullptr);
}

Secrets rewritten(const Secrets& secrets) {
  Secrets plain = secrets;
  plain.authority = all_to_pem(authorities_of(secrets));
  plain.certificate = all_to_pem(chain_of(secrets));
  const Owned<EVP_PKEY> key = read_key(secrets.key, path_of(secrets, Secrets::kKey));
  if (EVP_PKEY_is_a(key.get(), "EC") == 1)
    EVP_PKEY_set_utf8_string_param(key.get(), OSSL_PKEY_PARAM_EC_POINT_CONVERSION_FORMAT, "uncompressed");
  plain.key = to_pem(*key);
  return plain;
}

void trust(X509_STORE& store, const Secrets& secrets) {
  for (const Owned<X509>& authority : authorities_of(secrets)) X509_STORE_add_cert(&store, authority.get());
  X509_STORE_set_flags(&store, X509_V_FLAG_PARTIAL_CHAIN);
}

void check_peer_files(const Secrets& secrets) {
  if (secrets.certificate.empty() || secrets.key.empty() || secrets.peer.empty()) {
    throw Error("these credentials are not a peer's: they lack peer.pem, peer.key or peer.token");
  }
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
  const std::vector<Owned<X509>> chain = verified_chain(secrets);
  return life_of(**std::ranges::min_element(chain, {}, [](const Owned<X509>& link) { return life_of(*link).ends; }));
}

std::string lapse_of(const Secrets& secrets, std::time_t now) {
  const std::vector<Owned<X509>> chain = verified_chain(secrets);
  for (const Owned<X509>& link : chain) {
    const auto [begins, ends] = life_of(*link);
    if (begins <= now && now <= ends) continue;
    std::string name = path_of(secrets, Secrets::kCertificate);
    if (link != chain.front()) {
      name.insert(0, "the authority " +
                         written_by(X509_NAME_print_ex, X509_get_subject_name(link.get()), 0, XN_FLAG_RFC2253) +
                         " of ");
    }
    return name + (now > ends ? " has expired" : " is not valid yet");
  }
  return "";
}

bool is_vouched_for(const std::string& certificate, const std::string& authorities) try {
  return lapse_of({.authority = authorities, .certificate = certificate}, std::time(nullptr)).empty();
} catch (const Error&) {
  return false;
}

bool certificate_names(X509& certificate, const std::string& host) {
  if (is_ip_address(host)) return X509_check_ip_asc(&certificate, host.c_str(), 0) == 1;
  const auto has = [&](const std::string& name) {
    constexpr unsigned kRules = X509_CHECK_FLAG_NO_WILDCARDS | X509_CHECK_FLAG_NEVER_CHECK_SUBJECT;
    return X509_check_host(&certificate, name.data(), name.size(), kRules, nullptr) == 1;
  };
  const std::string name = host.ends_with('.') ? host.substr(0, host.size() - 1) : host;
  return has(host) || has(name) || has(std::string(name).replace(0, name.find('.'), 1, '*'));
}

void check_names_host(const Secrets& secrets, const std::string& host) {
  if (certificate_names(*chain_of(secrets).front(), host)) return;
  throw Error(path_of(secrets, Secrets::kCertificate) + " does not name the host " + host +
              " as a subject alternative name: add it with `holdup credentials --renew " + host +
              "`, or ask your own authority to");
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
