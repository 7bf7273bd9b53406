#include "ledger/audit.hpp"

#include <spdlog/spdlog.h>

#include "base/hash.hpp"

namespace holdup::ledger {
namespace {

std::uint64_t digest_of(std::uint64_t key_hash, Revision revision) { return hash(pack(revision), key_hash); }

}  // namespace

Witness witness_of(const ChangeLog& history) {
  Witness witness{history.revision()};
  for (const auto& [key, write] : history.contents()) witness.digest += digest_of(hash(key), write.revision);
  return witness;
}

void audit(const EtcdClient& client, const wire::Address& member) try {
  const std::optional<Witness> witness = client.read_witness(member);
  if (!witness) return;
  EtcdClient::Outline expected = client.outline(witness->revision);
  std::uint64_t digest = 0;
  for (const auto& [key_hash, revision] : expected.keys) digest += digest_of(key_hash, revision);
  if (digest != witness->digest) throw Damaged("the keys in etcd's database are not those that it had");

  const EtcdClient::Outline held = client.outline(0);
  client.retrace(expected, held.revision);
  if (expected.keys != held.keys) throw Damaged("the keys in etcd's database are not those that were written");
} catch (const Compacted&) {
  spdlog::debug("ledger: this member's witness is too old to check its database by");
}

}  // namespace holdup::ledger
