// Reads and checks the certificates among credentials. Every function throws Error, which names the file at fault.
#pragma once

#include <openssl/types.h>

#include <ctime>

#include "wire/credentials.hpp"

namespace holdup::wire {

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

// At least one.
std::vector<Owned<X509>> read_certificates(const std::string& pem, const std::filesystem::path& file);
Owned<EVP_PKEY> read_key(const std::string& pem, const std::filesystem::path& file);
std::vector<Owned<X509>> authorities_of(const Secrets& secrets);
// The peers' own certificate comes first.
std::vector<Owned<X509>> chain_of(const Secrets& secrets);

std::string to_pem(const X509& certificate);
std::string to_pem(const EVP_PKEY& key);
// A peer's, with only the certificates and the key that were read from its files, each in the plainest form. TLS
// libraries differ in what else they put up with.
Secrets rewritten(const Secrets& secrets);

// Has the store trust each of the authorities, also one that is not a root.
void trust(X509_STORE& store, const Secrets& secrets);
// That they are a peer's, that the key is the certificate's, and that this is for both ends of a connection.
void check_peer_files(const Secrets& secrets);

struct Validity {
  std::time_t begins = 0, ends = 0;
};
// Of the certificate that expires first, from the peers' own up to the authority that has signed it.
Validity validity_of(const Secrets& secrets);
// Which of those has expired or is not valid yet, in words; or nothing.
std::string lapse_of(const Secrets& secrets, std::time_t now);
// Whether a peer's certificate, with its chain, is from one of the authorities, and in date. It does not throw.
bool is_vouched_for(const std::string& certificate, const std::string& authorities);

// Whether the certificate is good for `host`, by etcd's rules: a wildcard stands for the first label, and the common
// name for nothing.
bool certificate_names(X509& certificate, const std::string& host);
void check_names_host(const Secrets& secrets, const std::string& host);
// Its host names, wildcards and IP addresses.
std::vector<std::string> hosts_of(X509& certificate);

}  // namespace holdup::wire
