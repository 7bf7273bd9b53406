// Which failures the cluster is to survive, and so which sets of copies are enough. Every count of copies is made here.
//
// The cluster survives any `tolerate` peers failing at once. If its zones *bind*, it also survives the loss of one
// zone. They bind when a full set of holders can be drawn with no more than `tolerate` from any zone, among the peers
// that are meant to stay. A peer that is merely down still counts there, so a zone that misses a ping does not lower
// what is promised. One that drains, is removed or has been given up does not.
#pragma once

#include <algorithm>
#include <map>
#include <span>

#include "wire/placement.hpp"

namespace holdup::cluster {

struct LedgerState;

// As of one state of the ledger. It refers to nothing, and so survives a co_await.
class Redundancy {
 public:
  using Peers = std::span<const wire::Address>;        // with none twice
  using Zones = std::map<wire::Address, std::string>;  // of the peers that were given one

  Redundancy() = default;
  explicit Redundancy(const LedgerState& ledger);
  Redundancy(int tolerate, Zones zones, Peers staying)
      : zones_(std::move(zones)), wanted_(tolerate), tolerate_(tolerate) {
    zones_bind_ = has_zones() && count_across_zones(staying) >= holders();
  }

  // The most that any peer was started with.
  int wanted() const { return wanted_; }
  // That, or 1 while there are too few peers for it.
  int tolerate() const { return tolerate_; }
  int copies() const { return wire::quorum_to_tolerate(tolerate_); }
  int holders() const { return wire::holders_to_tolerate(tolerate_); }

  bool has_zones() const { return !zones_.empty(); }
  bool zones_bind() const { return zones_bind_; }
  // A peer that was given no zone is in one of its own.
  bool same_zone(const wire::Address& one, const wire::Address& other) const {
    const auto ones = zones_.find(one), others = zones_.find(other);
    return one == other || (ones != zones_.end() && others != zones_.end() && ones->second == others->second);
  }
  // How many of those peers are in that one's zone.
  int in_zone_of(const wire::Address& peer, Peers peers) const {
    return static_cast<int>(std::ranges::count_if(peers, [&](const auto& other) { return same_zone(peer, other); }));
  }

  // How many copies those peers' count as. No more than `tolerate` count from a zone, if zones bind.
  int count(Peers peers) const { return zones_bind_ ? count_across_zones(peers) : static_cast<int>(peers.size()); }
  // Whether a copy on each of them survives every failure that the cluster is to survive.
  bool enough(Peers peers) const { return count(peers) >= copies(); }
  // Whether one more on `peer` would raise the count.
  bool adds(Peers peers, const wire::Address& peer) const {
    return std::ranges::count(peers, peer) == 0 && (!zones_bind_ || in_zone_of(peer, peers) < tolerate_);
  }

 private:
  int count_across_zones(Peers peers) const {
    int counted = 0;
    for (std::size_t i = 0; i < peers.size(); ++i) counted += in_zone_of(peers[i], peers.first(i)) < tolerate_ ? 1 : 0;
    return counted;
  }

  Zones zones_;
  int wanted_ = 1, tolerate_ = 1;
  bool zones_bind_ = false;
};

}  // namespace holdup::cluster
