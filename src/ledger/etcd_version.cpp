#include "ledger/etcd_version.hpp"

#include <fmt/format.h>

#include "base/error.hpp"

namespace holdup::ledger {

EtcdVersion EtcdVersion::parse(std::string_view text) {
  EtcdVersion version;
  const int found =
      std::sscanf(std::string(text).c_str(), "%4d.%4d.%4d", &version.major, &version.minor, &version.patch);
  return found == 3 ? version : EtcdVersion{};
}

std::string EtcdVersion::text() const { return fmt::format("{}.{}.{}", major, minor, patch); }

void check_version(const EtcdVersion& program, const EtcdVersion& ledger) {
  // Earlier ones refuse a transaction that only deletes while they are full, so a full ledger could never be trimmed.
  const EtcdVersion least = program < EtcdVersion{3, 5, 0} ? EtcdVersion{3, 4, 20} : EtcdVersion{3, 5, 7};
  if (program < least) {
    throw Error(fmt::format("etcd {} is too old for the ledger: install {} or later", program.text(), least.text()));
  }
  if (program < EtcdVersion{ledger.major, ledger.minor, 0}) {
    throw Error(
        fmt::format("etcd {0} cannot join the ledger, whose members have moved on to {1}.{2}: install {1}.{2} or later",
                    program.text(), ledger.major, ledger.minor));
  }
}

// Earlier ones leave a learner's promotion out of their database, from which 3.6 takes the members.
void check_fellow(const EtcdVersion& program, const EtcdVersion& fellow) {
  constexpr EtcdVersion kLeast{3, 5, 26};
  if (program >= EtcdVersion{3, 6, 0} && fellow < kLeast) {
    throw Error(fmt::format("etcd {} cannot join a member that runs {}: first install {} or a later 3.5 on all three",
                            program.text(), fellow.text(), kLeast.text()));
  }
}

}  // namespace holdup::ledger
