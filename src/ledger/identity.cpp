#include "ledger/identity.hpp"

#include "ledger/checked_file.hpp"

namespace holdup::ledger {
namespace {

constexpr int kIdentityFormat = 1;

}  // namespace

LedgerId read_identity(const std::filesystem::path& file, const wire::Address& self) {
  const Identity identity = read_checked<Identity>(file, kIdentityFormat).value_or(Identity{self});
  if (identity.address != self) {
    throw Error(fmt::format("{} belongs to the peer {}, not to {}: give that --address, or another --dir",
                            file.parent_path().string(), identity.address, self));
  }
  return identity.ledger;
}

void write_identity(const std::filesystem::path& file, const Identity& identity) {
  write_checked(file, kIdentityFormat, identity);
}

}  // namespace holdup::ledger
