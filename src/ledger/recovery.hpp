// Restarting the ledger when no quorum is left, and founding it, which is the case of three empty disks.
//
// Any one disk may be old or empty without showing it. Each committed entry is then still on one of the other two, and
// so in the log that ends latest. Raft never elects a member whose log ends before its voter's, so a pair that includes
// the latest log is safe to start. Three are not: the other two could elect each other.
#pragma once

#include <array>

#include "ledger/protocol.hpp"
#include "wire/loop.hpp"
#include "wire/rpc.hpp"

namespace holdup::ledger {

// What each member is to do. Attempts take turns among the safe choices, since a log does not show whether its member
// has been removed. Throws Error, naming the cause, if there is no safe choice.
std::array<Order, kMembers> plan_recovery(const std::vector<wire::Address>& members, std::array<LogEnd, kMembers> logs,
                                          int attempt);

// Halts all three members, plans, and releases them. Safe beside other rounds, and if it is abandoned at any step.
// Throws Error if it cannot be finished.
wire::Task<> recover(wire::Loop& loop, wire::Network& network, std::vector<wire::Address> members, int attempt);

// The reply to a request. Throws Error if there is none.
template <class Request>
wire::Task<typename Request::Reply> ask(wire::Network& network, wire::Address peer, Request request, Nanos timeout) {
  const auto pending = wire::call(network, peer, std::move(request), timeout);
  auto outcome = co_await pending;
  if (!outcome) throw Error(peer + ": " + outcome.failure);
  co_return std::move(*outcome);
}

}  // namespace holdup::ledger
