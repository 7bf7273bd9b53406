// Which further failures the cluster would survive just now: reports would go on, and nothing would be lost.
#pragma once

#include "peer/hazards.hpp"

namespace holdup::peer {

struct Margin {
  int peers = 0;      // any so many at once
  bool zone = false;  // or else any one zone

  bool operator==(const Margin&) const = default;
};

// Each failure must leave a quorum of every set of holders, a keeper of every group, and most of the ledger's members.
// A dead peer has lost its seat where it can, but one that is live and unwell may hold slices, and so has used up one
// failure.
inline Margin margin_of(const Status& status) {
  const auto lacks_pins = [](const PeerState& peer) { return !peer.pin_trouble.empty(); };
  if (!status.ready || status.repairing || std::ranges::any_of(status.peers, lacks_pins)) return {};
  const cluster::Redundancy& redundancy = status.redundancy;
  const auto count = [&](auto matches) { return static_cast<int>(std::ranges::count_if(status.peers, matches)); };
  const int members = count(&PeerState::ledger_member);
  const auto spare_without_zone_of = [&](const std::string& lost) {
    const auto is_left = [&](const PeerState& peer) {
      return trouble(peer).empty() && !redundancy.same_zone(peer.address, lost);
    };
    const auto holding = addresses_of(status, [&](const PeerState& peer) { return is_left(peer) && !peer.draining; });
    const int voters = count([&](const PeerState& peer) { return is_left(peer) && peer.ledger_member; });
    int spare = redundancy.count(holding) - redundancy.copies();
    const auto left = addresses_of(status, is_left);
    for (const cluster::Keeping::Group& group : status.keeping->groups) {
      const auto keeps = [&](const std::string& peer) { return group.is_served_by(peer); };
      spare = std::min(spare, static_cast<int>(std::ranges::count_if(left, keeps)) - 1);
    }
    return members == 0 ? spare : std::min(spare, voters - (members / 2 + 1));
  };
  const int unwell = count([](const PeerState& peer) { return peer.live && !trouble(peer).empty(); });
  const auto may_lose_zone = [&](const PeerState& peer) { return spare_without_zone_of(peer.address) >= 0; };
  return {.peers = std::max(0, std::min(redundancy.tolerate() - unwell, spare_without_zone_of(""))),
          .zone = redundancy.zones_bind() && unwell == 0 && std::ranges::all_of(status.peers, may_lose_zone)};
}

inline std::string describe_margin(const Status& status) {
  const Margin margin = margin_of(status);
  const cluster::Redundancy& redundancy = status.redundancy;
  if (margin.peers == 0) return "It may not survive another failure just now.";
  const std::string peers = margin.peers == 1 ? "any one peer" : "any two peers";
  if (margin.zone) return fmt::format("It can survive the loss of {}, or of any one zone.", peers);
  if (!redundancy.has_zones()) return fmt::format("It can survive the loss of {}.", peers);
  const char* reason = redundancy.zones_bind()      ? " just now"
                       : redundancy.tolerate() == 1 ? ", which takes three zones"
                                                    : ", which takes five peers with at most two in a zone";
  return fmt::format("It can survive the loss of {}, but not of a zone{}.", peers, reason);
}

}  // namespace holdup::peer
