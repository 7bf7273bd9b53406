#include "peer/ledger_seats.hpp"

#include "peer/hazards.hpp"

namespace holdup::peer {
namespace {

std::vector<PeerState> heirs_beside(const Status& status, const std::vector<std::string>& members) {
  std::vector<PeerState> heirs = status.peers;
  std::erase_if(heirs, [&](const PeerState& peer) {
    return !peer.accepting || peer.disk_full || peer.draining || peer.ledger_member ||
           std::ranges::count(members, peer.address) > 0;
  });
  std::ranges::stable_sort(heirs, {}, [&](const PeerState& peer) {
    return std::tuple(!status.redundancy.adds(members, peer.address), !peer.ready,
                      status.redundancy.in_zone_of(peer.address, members));
  });
  return heirs;
}

}  // namespace

std::vector<std::string> heirs_of(const Status& status, const std::string& leaving) {
  std::vector<std::string> members = addresses_of(status, &PeerState::ledger_member), heirs;
  std::erase(members, leaving);
  std::ranges::transform(heirs_beside(status, members), std::back_inserter(heirs), &PeerState::address);
  return heirs;
}

MembersChange next_members_change(const Status& status, const std::set<std::string>& unable) {
  const cluster::Redundancy& redundancy = status.redundancy;
  const auto is_unwell = [](const PeerState& peer) { return peer.ledger_member && !trouble(peer).empty(); };
  std::vector<std::string> members = addresses_of(status, &PeerState::ledger_member);
  // A new cluster's peers may not all have enrolled yet.
  if (!status.ready || members.empty() || std::ranges::any_of(status.peers, is_unwell) ||
      redundancy.tolerate() < redundancy.wanted())
    return {};

  MembersChange change;
  const bool moves_one =
      std::ssize(members) == redundancy.holders() && redundancy.count(members) < redundancy.holders();
  while (std::ssize(members) > redundancy.holders() - (moves_one ? 1 : 0)) {
    const auto crowding = [&](const std::string& member) {
      return std::pair(member == status.self ? 0 : redundancy.in_zone_of(member, members), member);
    };
    std::erase(members, change.leaving.emplace_back(std::ranges::max(members, {}, crowding)));
  }
  while (std::ssize(members) < redundancy.holders()) {
    const std::vector<PeerState> heirs = heirs_beside(status, members);
    const auto heir = std::ranges::find_if(heirs, [&](const PeerState& peer) {
      return trouble(peer).empty() && !unable.contains(peer.address) &&
             (!moves_one || redundancy.adds(members, peer.address));
    });
    if (heir == heirs.end()) return {};
    members.push_back(change.joining.emplace_back(heir->address));
  }
  return change;
}

}  // namespace holdup::peer
