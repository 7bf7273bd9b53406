// The installed etcd. Every function throws Error.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "ledger/etcd_version.hpp"

namespace holdup::ledger {

// By default, on the PATH.
std::string find_etcd(const std::optional<std::string>& search_path);
std::vector<std::string> etcd_environment();
// Runs it, and blocks.
EtcdVersion ask_version(const std::string& program);

}  // namespace holdup::ledger
