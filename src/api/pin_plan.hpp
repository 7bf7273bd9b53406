// Which pins must be copied between peers. No I/O. Peers that see the same shelves make the same plan.
//
// Pins rank by their bytes and those of their job's later ones. A copy takes its room from these, in this order:
//
//  1. Free room, and copies of pins that have enough others.
//  2. While all peers are there, pins that rank after it. The quotas cannot hold those, so they may go for good.
//  3. While a peer is absent, whose copies may yet come back, only *spare* copies of such pins: those without which the
//     pin still survives whatever else the cluster is to survive. They get their room back when all peers are there. To
//     keep a reboot cheap, only the latest pins borrow room, and those that are only on a draining peer.
//
// Quotas of a few pins may have no spare copy. The newest pin and a draining peer's then go on as in 2.
//
// Shelves that are packed in another way may hold fewer pins. So if an absence has changed nothing else, all that was
// done during it is undone.
#pragma once

#include "api/pin_shelf.hpp"
#include "cluster/redundancy.hpp"

namespace holdup::api {

struct PinCopy {
  Pin pin;
  std::string source, target;    // with no source nothing is copied, and only `displaces` counts
  std::vector<PinId> displaces;  // the target's copies that make way, of pins that other peers have
  bool borrows = false;          // they are to get their room back
  bool evicts = false;           // the target's quota pushes out pins instead

  // Whether the target, with that shelf, would keep the copy at no greater cost than was planned.
  bool suits(PinShelf shelf) const;
};

// The copies that would put every pin on enough peers that stay, as far as those peers' quotas would keep it.
std::vector<PinCopy> plan_pin_copies(std::vector<PeerShelf> peers, const cluster::Redundancy& redundancy = {},
                                     const std::vector<std::string>& absent = {});

// The peers that stay, and have all of that pin's windows.
std::vector<std::string> keepers_of(const PinId& id, const std::vector<PeerShelf>& peers);

}  // namespace holdup::api
