// Chooses a span's seats, and the sets of holders among them. It depends on nothing but its arguments, so any planner
// that sees the same peers makes the same tables, and nothing moves from one span to the next without cause.
//
// Invariants:
//  - Every set counts in full (cluster::Redundancy), so any quorum of it is enough copies.
//  - A peer that cannot take segments is seated only where the others make no full set, as when a zone of three is
//    down. It is then last in every set. Two copies in one zone therefore never acknowledge a segment.
#pragma once

#include "cluster/mirror.hpp"
#include "cluster/redundancy.hpp"

namespace holdup::assembler {

class Seating {
 public:
  // The `fit` peers can take segments. As few of the `spare` as need be are seated too, in their order.
  Seating(const cluster::LedgerState& ledger, std::vector<wire::Address> fit,
          const std::vector<wire::Address>& spare = {});

  const cluster::Redundancy& redundancy() const { return redundancy_; }
  // By address. Empty unless the fit peers are a quorum; the other functions require that they are.
  const std::vector<wire::Seat>& seats() const { return seats_; }
  // A set for each fit peer, in which that is first. Empty if the span's implied rotation will do. The `slow` come
  // after the other fit peers of each set, tier by tier, so that sources send to them only where no quorum can do
  // without them.
  std::vector<wire::HolderSet> rotation(const std::vector<std::set<wire::Address>>& slow = {}) const;
  // Sets that are to keep their holders. Each has a home among the peers that are to stay, by rendezvous hashing with
  // bounded loads. While one of those is not fit, the holders after it move up, and another peer is added at the end.
  std::vector<wire::HolderSet> groups(std::size_t count, std::uint64_t salt = 0) const;

 private:
  using Set = std::vector<wire::Address>;
  // Of a peer for the next place in a set. The lowest is taken, of those that suit equally.
  using Rank = std::function<std::uint64_t(std::size_t set, const wire::Address& peer)>;

  // Lengthens each set as far as those peers allow.
  void fill(std::vector<Set>& sets, const std::vector<wire::Address>& peers, const Rank& rank) const;
  std::vector<wire::HolderSet> finish(std::vector<Set> sets, const Rank& rank) const;

  cluster::Redundancy redundancy_;
  std::vector<wire::Address> staying_, fit_, unfit_;
  std::vector<wire::Seat> seats_;
};

}  // namespace holdup::assembler
