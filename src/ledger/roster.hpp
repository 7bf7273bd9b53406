#pragma once

#include <algorithm>
#include <vector>

#include "base/units.hpp"
#include "ledger/ledger.hpp"
#include "wire/network.hpp"

namespace holdup::ledger {

// A roster has one of these two sizes. etcd has fewer voters while a member joins.
inline constexpr std::size_t kLeastMembers = 3, kMostMembers = 5;
constexpr bool is_roster_size(std::size_t members) { return members == kLeastMembers || members == kMostMembers; }
constexpr std::size_t majority_of(std::size_t members) { return members / 2 + 1; }

// etcd's number for one life of a member: a member that rejoins gets another.
using MemberId = std::uint64_t;
// etcd's number for one founding of the ledger.
using LedgerId = std::uint64_t;
// Names one occasion on which the ledger went on without writes that it may have had. Later ones are greater.
using RestoreId = std::int64_t;

// The peers that are meant to run members. etcd's own list cannot say so, because it drops a member that is rejoining.
// The ledger holds the roster, and peers pass it on and keep it on disk for when the ledger is down.
struct Roster {
  LedgerId ledger = 0;                 // 0 if this is only what the command line says
  Revision version = 0;                // 0 until the members first change
  std::vector<wire::Address> members;  // sorted
  std::vector<wire::Address> former;   // the last few that were replaced
  RestoreId restore = 0;               // the ledger's last, if it has had one

  // A restore takes the ledger's revisions back, so it outranks every version from before it.
  std::pair<RestoreId, Revision> rank() const { return {restore, version}; }
  // An identity for the next restore. By the clock it also outranks those that only other peers have heard of.
  RestoreId next_restore(Nanos wall) const { return std::max(restore + 1, wall); }
  bool has(const wire::Address& peer) const { return std::ranges::find(members, peer) != members.end(); }
  bool operator==(const Roster&) const = default;
  MSGPACK_DEFINE(ledger, version, members, former, restore)
};

}  // namespace holdup::ledger
