// Restarting the ledger when no quorum is left, and founding it, which is the case in which all disks are empty.
//
// Any minority of the disks may be old or empty without showing it. Each committed entry is then still on one of the
// others, and so in the log that ends latest. Raft never elects a member whose log ends before its voter's. So members
// are safe to start if those whose logs end earlier are too few to elect each other: one of three, or two of five.
// What counts there is how many voters their own logs name, which may be fewer than the roster's members.
//
// The exception is a latest log that may be a learner's. Once two quorums with it have failed, one without it starts if
// each has all that it knows to be committed. An old disk would have to lack only the last moments to pass for that.
//
// If an operator has given up a quorum of the other logs, as a restore does, the latest goes on alone, whichever
// members it names. The others then rejoin it in the usual way.
#pragma once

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
std::vector<Order> plan_recovery(std::vector<Candidate> members, int attempt);

struct Recovered {
  bool alone = false;                 // one member goes on, and is a quorum by itself
  std::vector<wire::Address> behind;  // otherwise, those whose logs end before the latest
};

// Halts all members, plans, and releases them. Safe beside other rounds, and if it is abandoned at any step.
// Only a member that is given up need not answer. Throws Error if it cannot be finished.
wire::Task<Recovered> recover(wire::Loop& loop, wire::Network& network, Roster roster, std::set<wire::Address> given_up,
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
