#pragma once

#include <map>
#include <string>
#include <vector>

namespace holdup::wire {

inline constexpr int kCertificateYears = 10;

// The contents of a new cluster's credential files, by name: an authority, one certificate that all peers share, and a
// token for each role. The authority's key is thrown away, so nothing else can ever be signed by it. The certificate is
// good for loopback and for `hosts`, which are names, wildcards, IP addresses or peers' addresses. Throws Error.
std::map<std::string, std::string> issue_credentials(const std::vector<std::string>& hosts);

}  // namespace holdup::wire
