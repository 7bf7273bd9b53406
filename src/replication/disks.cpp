#include "replication/disks.hpp"

#include "base/hash.hpp"

namespace holdup::replication {

Disks live_disks(const cluster::Context& context, bool staying_only) {
  const cluster::Redundancy redundancy(context.ledger());
  Disks found;
  for (const auto& [peer, record] : context.ledger().peers) {
    if (record->duty == cluster::Duty::removed || (staying_only && record->duty != cluster::Duty::active)) continue;
    const auto health = context.roll.health(peer);
    if (!health) continue;
    const std::uint64_t losses = health->damaged + health->regained + health->shed_spares + health->refiled;
    found.insert({peer, health->boot, losses, redundancy.tolerate(), redundancy.zones_bind(), health->disk_works()});
  }
  return found;
}

std::set<wire::Address> peers_of(const Disks& disks) {
  std::set<wire::Address> peers;
  for (const LiveDisk& disk : disks) peers.insert(disk.peer);
  return peers;
}

std::uint64_t fingerprint(const Disks& disks) { return hash(pack(disks)); }

}  // namespace holdup::replication
