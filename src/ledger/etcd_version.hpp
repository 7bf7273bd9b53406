#pragma once

#include <string>
#include <string_view>

#include "base/pack.hpp"

namespace holdup::ledger {

// A release of etcd. All zeros if unknown.
struct EtcdVersion {
  int major = 0, minor = 0, patch = 0;

  // From the start of text such as "3.5.16".
  static EtcdVersion parse(std::string_view text);
  std::string text() const;
  auto operator<=>(const EtcdVersion&) const = default;
  MSGPACK_DEFINE(major, minor, patch)
};

// Throws Error, saying what to install, unless `program` can run a member of a ledger that is at the version `ledger`.
// That is the oldest of its members' versions, and it never goes down.
void check_version(const EtcdVersion& program, const EtcdVersion& ledger);
// The same, unless `program` can copy the ledger from a member that runs `fellow`.
void check_fellow(const EtcdVersion& program, const EtcdVersion& fellow);

}  // namespace holdup::ledger
