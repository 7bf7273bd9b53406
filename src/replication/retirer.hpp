// Keeps room in this peer's segment store, by having the ledger retire raw events, and tells the store what is retired.
//
// A peer that is 80% full raises the floor for everyone, if a second peer is nearly as full and its own room is not far
// below the others'. So one wrong budget or full disk cannot erase the cluster's history. Such a peer, at 7/8 full,
// sheds instead, which is a drain of its oldest events:
//
//  1. It stops offering its copies of them to be counted on. Of two peers that shed at once, one so sees the other.
//  2. It sees that two other peers have each segment. If only one can take it, the peer tells the others, and waits
//     until none of them can say Healthy any more.
//  3. It has the ledger retire its own copies.
//
// Nothing is deleted ahead of these steps. A store that fills meanwhile turns sources away, and they use the third
// holder.
#pragma once

#include "cluster/context.hpp"
#include "replication/retirement_plan.hpp"

namespace holdup::replication {

class Retirer {
 public:
  Retirer(cluster::Context& context, store::SegmentStore& store);

 private:
  void tell_store();
  wire::Task<> keep_room();
  wire::Task<> keep_shedding();
  // Nothing while the store has room.
  std::optional<Shortage> shortage() const;
  void note_rooms();
  bool may_raise_floor() const;
  wire::Task<> raise_floor(Shortage shortage);
  wire::Task<> shed(store::Floors floors);
  // Returns whether all of its segments below those floors are elsewhere.
  wire::Task<bool> copy_away(store::Floors floors);
  // Of the floors, those that lie at or below what reports to come need.
  store::Floors within_needs(store::Floors floors) const;

  cluster::Context& context_;
  store::SegmentStore& store_;
  ledger::Revision told_ = 0;  // the revision of the record that the store has
  std::map<wire::Address, Room> rooms_;
  wire::Scope scope_;
};

}  // namespace holdup::replication
