// Whose a peer's directory is. It is written before the peer first reads the ledger or joins its members, and never
// changes, so a start that joined nothing binds nothing.
#pragma once

#include <filesystem>

#include "ledger/roster.hpp"

namespace holdup::ledger {

struct Identity {
  wire::Address address;
  LedgerId ledger = 0;
  MSGPACK_DEFINE(address, ledger)
};

// The ledger that the directory belongs to, or 0. Throws Error if it belongs to another address than `self`.
LedgerId read_identity(const std::filesystem::path& file, const wire::Address& self);
void write_identity(const std::filesystem::path& file, const Identity& identity);

}  // namespace holdup::ledger
