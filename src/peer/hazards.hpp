// What Healthy rests on, as far as the peers and their copies go.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <set>

#include "peer/status.hpp"

namespace holdup::peer {

inline std::string trouble(const PeerState& peer) {
  if (!peer.live) return peer.why_not_ready.empty() ? "does not answer" : "is left out: " + peer.why_not_ready;
  // First, as its ledger member stops too.
  if (peer.disk_full) return "has a full disk";
  if (!peer.ready) return peer.why_not_ready.empty() ? "is catching up" : "is not ready: " + peer.why_not_ready;
  if (!peer.accepting && !peer.draining) return "takes no events";
  // With another peer down, the two clocks that are left could not be told apart.
  if (std::abs(peer.clock_offset) > kSecond)
    return fmt::format("has a clock that is {} s off", peer.clock_offset / kSecond);
  return "";
}

template <class Matches>
std::vector<std::string> addresses_of(const Status& status, Matches matches) {
  std::vector<std::string> addresses;
  for (const PeerState& peer : status.peers) {
    if (std::invoke(matches, peer)) addresses.push_back(peer.address);
  }
  return addresses;
}

// Why the cluster would not survive a failure that it is meant to, in words.
inline std::vector<std::string> hazards(const Status& status) {
  std::vector<std::string> found;
  std::ranges::transform(status.awaited_backups, std::back_inserter(found), [](const std::string& peer) {
    return fmt::format(
        "the ledger was restored, and reports wait for {0}, which may have later ones: restart it, or if it is gone, "
        "`holdup admin give-up {0}`",
        peer);
  });
  if (status.restoring && found.empty()) found.emplace_back("the ledger was restored, and reports are about to go on");
  if (!status.ready) found.push_back(fmt::format("this peer is not ready: {}", status.why_not_ready));
  for (const PeerState& peer : status.peers) {
    if (peer.address == status.self && !status.ready && !peer.disk_full) continue;
    if (const std::string state = trouble(peer); !state.empty()) {
      found.push_back(fmt::format("peer {} {}", peer.address, state));
    }
  }
  std::set<std::string> told{""};  // all peers know of the same pins
  for (const PeerState& peer : status.peers) {
    if (told.insert(peer.pin_trouble).second)
      found.push_back(fmt::format("peer {} {}", peer.address, peer.pin_trouble));
  }
  const cluster::Redundancy& redundancy = status.redundancy;
  const std::vector<std::string> members = addresses_of(status, &PeerState::ledger_member);
  if (redundancy.tolerate() < redundancy.wanted()) {
    found.push_back(fmt::format("--tolerate 2 needs five peers, and there are {}", status.peers.size()));
  } else if (found.empty() && !members.empty() && redundancy.count(members) < redundancy.holders()) {
    found.emplace_back(std::ssize(members) < redundancy.holders()
                           ? "the ledger has yet to grow to five members"
                           : "the ledger's members have yet to be spread over the zones");
  }
  if (found.empty() && status.repairing) {
    found.emplace_back("second copies are being restored, so another failure is not safe yet");
  }
  return found;
}

}  // namespace holdup::peer
