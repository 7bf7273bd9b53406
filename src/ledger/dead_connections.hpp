// To remove a member, etcd's leader waits for its writes to that member to end, and the whole ledger waits with it. If
// the member is cut off and the connection's buffer is full, that takes up to 10 s. The buffer may fill at any time
// after the cut, and etcd has no setting for it. So the peer has the kernel end such connections soon after the cut.
#pragma once

#include "ledger/child_process.hpp"

namespace holdup::ledger {

// Less than the silence that a removal needs, and about as long as the other side waits before it dials again.
inline constexpr Nanos kConnectionDeadAfter = 4 * kSecond;

// A connection that the child has accepted on that port, or will, then ends once its data has gone unacknowledged for
// kConnectionDeadAfter. Throws Error if the kernel does not let a parent do that, as before Linux 5.6.
void time_out_dead_connections(const ChildProcess& child, std::uint16_t port);

}  // namespace holdup::ledger
