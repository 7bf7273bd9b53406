// What Healthy rests on, as far as the peers and their copies go.
#pragma once

#include <fmt/core.h>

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

// Why it is not safe for any one peer to fail, in words.
inline std::vector<std::string> hazards(const Status& status) {
  std::vector<std::string> found;
  if (!status.ready) found.push_back(fmt::format("this peer is not ready: {}", status.why_not_ready));
  for (const PeerState& peer : status.peers) {
    if (peer.address == status.self && !status.ready && !peer.disk_full) continue;
    if (const std::string state = trouble(peer); !state.empty()) {
      found.push_back(fmt::format("peer {} {}", peer.address, state));
    }
  }
  for (const PeerState& peer : status.peers) {
    if (!peer.pin_trouble.empty()) found.push_back(fmt::format("peer {} {}", peer.address, peer.pin_trouble));
  }
  if (found.empty() && status.repairing) {
    found.emplace_back("second copies are being restored, so another failure is not safe yet");
  }
  return found;
}

}  // namespace holdup::peer
