// etcd checks its log, but not its database. Values have checksums. This finds the damage that spares them: a key that
// is lost, comes back, or has another revision.
//
// Every few seconds each member writes a witness into the ledger: a digest of the keys as its watch has shown them.
// Each transaction also writes a list of its own keys. So the database must lead from its last witness, by those lists,
// to what it now holds. A member believes only its own witness, so a wrong one cannot condemn the others.
#pragma once

#include "ledger/change_log.hpp"
#include "ledger/etcd_client.hpp"

namespace holdup::ledger {

// Within the time for which etcd keeps its history.
inline constexpr Nanos kWitnessEvery = 2 * kSecond;

Witness witness_of(const ChangeLog& history);
// Throws Damaged, or Error if etcd does not answer. Shows nothing if that member has no recent witness.
void audit(const EtcdClient& client, const wire::Address& member);

}  // namespace holdup::ledger
