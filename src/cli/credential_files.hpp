// The directory that `holdup credentials` keeps, with one directory in it for each role. Each file is replaced
// atomically, so a running cluster may read them. Every function throws Error.
#pragma once

#include <filesystem>

#include "wire/issuer.hpp"

namespace holdup::cli {

void make_credentials(const std::filesystem::path& directory, const std::vector<std::string>& hosts);
void renew_certificate(const std::filesystem::path& directory, const std::vector<std::string>& more_hosts);
// Takes the next step, and returns its number, from 1 to 3. Holders of one step's files accept those of the steps
// before and after it. A step that was interrupted is taken again.
int rotate_credentials(const std::filesystem::path& directory, bool with_authority,
                       const std::vector<std::string>& more_hosts);

}  // namespace holdup::cli
