#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace holdup::wire {

inline constexpr int kCertificateYears = 10;

// The contents of a new cluster's credential files, by name: an authority, one certificate that all peers share, and a
// token for each role. The authority's key is thrown away, so nothing else can ever be signed by it. The certificate is
// good for loopback and for `hosts`, which are names, wildcards, IP addresses or peers' addresses. Throws Error.
std::map<std::string, std::string> issue_credentials(const std::vector<std::string>& hosts);
// Whether the certificate is good for `host`, by etcd's rule that a wildcard stands for the first label.
bool certificate_names(X509& certificate, const std::string& host);
// The same for the one in that file. Throws Error if it cannot be read.
bool certificate_names(const std::filesystem::path& file, const std::string& host);

}  // namespace holdup::wire
