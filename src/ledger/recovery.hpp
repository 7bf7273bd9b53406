// Restarting the ledger when no quorum is left, and founding it, which is the case of three empty disks.
//
// Any one disk may be old or empty without showing it. Each committed entry is then still on one of the other two, and
// so in the log that ends latest. Raft never elects a member whose log ends before its voter's, so a pair that includes
// the latest log is safe to start. Three are not: the other two could elect each other.
//
// The exception is a latest log that may be a learner's. Once both its pairs have failed, the other two start if each
// has all that it knows to be committed. An old disk would have to lack only the last moments to pass for that.
#pragma once

#include <array>
#include <set>

#include "ledger/protocol.hpp"
#include "wire/loop.hpp"
#include "wire/rpc.hpp"

namespace holdup::ledger {

// Longer than any election, and than etcd's 6 s wait before it announces itself a second time.
inline constexpr Nanos kPatience = 10 * kSecond;

constexpr Nanos backoff(int attempts) { return std::min(attempts, 10) * (500 * kMillisecond); }

struct Candidate {
  wire::Address peer;
  LogEnd log;
  bool given_up = false;  // an operator accepts the loss of whatever only its log had
  LedgerId home = 0;      // as in Halt::Reply
};

// What each member is to do. Attempts take turns among the safe choices, since a log does not show whether its member
// has been removed. Throws Error, naming the cause, if there is no safe choice.
std::array<Order, kMembers> plan_recovery(std::array<Candidate, kMembers> members, int attempt);

// Halts all three members, plans, and releases them. Safe beside other rounds, and if it is abandoned at any step.
// Only a member that is given up need not answer. Returns those whose logs end before the latest. Throws Error if it
// cannot be finished.
wire::Task<std::vector<wire::Address>> recover(wire::Loop& loop, wire::Network& network,
                                               std::vector<wire::Address> members, std::set<wire::Address> given_up,
                                               int attempt);

// The reply to a request. Throws Error if there is none.
template <class Request>
wire::Task<typename Request::Reply> ask(wire::Network& network, wire::Address peer, Request request, Nanos timeout) {
  const auto pending = wire::call(network, peer, std::move(request), timeout);
  auto outcome = co_await pending;
  if (!outcome) throw Error(peer + ": " + outcome.failure);
  co_return std::move(*outcome);
}

}  // namespace holdup::ledger
