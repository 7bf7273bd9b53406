// Makes credentials, as the contents of their files by name. Every function throws Error.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace holdup::wire {

inline constexpr int kCertificateYears = 10;
inline constexpr const char* kAuthorityName = "holdup authority";

using CredentialFiles = std::map<std::string, std::string>;

// source.token, reader.token and peer.token.
CredentialFiles issue_tokens();
// peer.pem and peer.key, which all peers may share, from the `authority` in ca.pem and ca.key. The certificate is good
// for loopback and for `hosts`, which are names, wildcards, IP addresses or peers' addresses.
CredentialFiles issue_certificate(const CredentialFiles& authority, const std::vector<std::string>& hosts);
// All of those, from a new authority.
CredentialFiles issue_credentials(const std::vector<std::string>& hosts);

}  // namespace holdup::wire
