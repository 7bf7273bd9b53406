#include "wire/issuer.hpp"

#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <array>
#include <set>

#include "base/error.hpp"
#include "wire/address.hpp"
#include "wire/certificates.hpp"

namespace holdup::wire {
namespace {

constexpr std::size_t kTokenBytes = 32;
constexpr int kSerialBits = 127;

template <class Result>
Result checked(Result result) {
  if (!result) throw Error("OpenSSL could not make the credentials");
  return result;
}

struct Identity {
  Owned<EVP_PKEY> key{checked(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")), EVP_PKEY_free};
  Owned<X509> certificate{checked(X509_new()), X509_free};
};

using Extensions = std::vector<std::pair<int, std::string>>;

void certify(const Identity& subject, const std::string& name, const Identity& issuer, const Extensions& extensions) {
  X509* certificate = subject.certificate.get();
  const Owned<BIGNUM> serial(checked(BN_new()), BN_free);
  checked(BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY));
  checked(BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)));
  checked(X509_set_version(certificate, X509_VERSION_3));
  checked(ASN1_TIME_set(X509_getm_notBefore(certificate), 0));  // for machines whose clocks are behind
  checked(X509_time_adj_ex(X509_getm_notAfter(certificate), kCertificateYears * 365, 0, nullptr));
  checked(X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                     reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0));
  checked(X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())));
  checked(X509_set_pubkey(certificate, subject.key.get()));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION> extension(checked(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str())),
                                          X509_EXTENSION_free);
    checked(X509_add_ext(certificate, extension.get(), -1));
  }
  checked(X509_sign(certificate, issuer.key.get(), EVP_sha256()));
}

std::string new_token() {
  std::array<unsigned char, kTokenBytes> bytes{};
  checked(RAND_bytes(bytes.data(), bytes.size()) == 1);
  std::array<char, 2 * kTokenBytes + 1> text{};
  checked(OPENSSL_buf2hexstr_ex(text.data(), text.size(), nullptr, bytes.data(), bytes.size(), '\0'));
  return std::string(text.data()) + "\n";
}

// From a host, a wildcard or a peer's address.
std::string alternative_name(const std::string& given) {
  if (is_ip_address(given)) return "IP:" + given;
  const std::string wildcard = given.starts_with("*.") ? "*." : "";
  const std::string rest = given.substr(wildcard.size());
  try {
    const std::string host = endpoint(rest.find(':') == std::string::npos ? rest + ":1" : rest).host;
    return is_ip_address(host) ? "IP:" + host : "DNS:" + wildcard + host;
  } catch (const Error&) {
    throw Error("'" + given + "' is not a host name or an IP address");
  }
}

}  // namespace

CredentialFiles issue_tokens() {
  return {{"source.token", new_token()}, {"reader.token", new_token()}, {"peer.token", new_token()}};
}

CredentialFiles issue_certificate(const CredentialFiles& authority, const std::vector<std::string>& hosts) {
  std::string names = "DNS:localhost,IP:127.0.0.1,IP:::1";
  std::set<std::string> listed{"DNS:localhost", "IP:127.0.0.1", "IP:::1"};
  for (const std::string& host : hosts) {
    if (const std::string name = alternative_name(host); listed.insert(name).second) names.append(",").append(name);
  }
  const Identity issuer{read_key(authority.at("ca.key"), "ca.key"),
                        std::move(read_certificates(authority.at("ca.pem"), "ca.pem").front())};
  const Identity peer;
  certify(peer, "holdup peer", issuer,
          {{NID_basic_constraints, "critical,CA:FALSE"},
           {NID_key_usage, "critical,digitalSignature"},
           {NID_ext_key_usage, "serverAuth,clientAuth"},
           {NID_subject_key_identifier, "hash"},
           {NID_authority_key_identifier, "keyid"},
           {NID_subject_alt_name, names}});
  return {{"peer.pem", to_pem(*peer.certificate)}, {"peer.key", to_pem(*peer.key)}};
}

CredentialFiles issue_credentials(const std::vector<std::string>& hosts) {
  const Identity authority;
  certify(authority, kAuthorityName, authority,
          {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
           {NID_key_usage, "critical,keyCertSign"},
           {NID_subject_key_identifier, "hash"}});
  CredentialFiles files{{"ca.pem", to_pem(*authority.certificate)}, {"ca.key", to_pem(*authority.key)}};
  files.merge(issue_certificate(files, hosts));
  files.merge(issue_tokens());
  return files;
}

}  // namespace holdup::wire
