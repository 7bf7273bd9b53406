// Which peers are to keep which pins. No I/O. Peers that see the same shelves make the same plan.
//
// A pin is kept on enough peers that stay, or on none. Pins rank by their bytes and those of their job's later ones,
// with the newest of all first, and the cluster keeps as many from the top as its quotas hold. Copies stay where they
// are, as far as they can. The exception is a pin that too few quotas could hold even alone, which gets what there is.
//
// That needs every shelf. Without one the plan is *cautious*, as the absent copies may come back. Every pin then keeps
// a copy, only the newest pin and a draining peer's last copies take the room of others' spare ones, and the rest are
// copied into free room.
#pragma once

#include <set>

#include "api/pin_shelf.hpp"
#include "cluster/redundancy.hpp"

namespace holdup::api {

struct PinCopy {
  Pin pin;
  std::string target;
};

struct PinPlan {
  std::map<PinId, std::vector<std::string>> keepers;  // of each pin that is kept
  std::vector<PinCopy> copies;                        // that they lack, by rank
  std::size_t short_of_room = 0;                      // pins that have too few keepers, and are not given up for that

  bool gives(const PinId& id, const std::string& peer) const {
    return keepers.contains(id) && std::ranges::count(keepers.at(id), peer) > 0;
  }
  // Whether just the pin's keepers have it on their shelves, of the peers that stay. A copy that is leaving may then
  // go.
  bool is_in_place(const PinId& id, const std::vector<PeerShelf>& peers) const;
};

struct PinTerms {
  cluster::Redundancy redundancy;
  bool cautious = false;
  std::set<PinId> being_written;  // by their other keepers, so they need no copies
  std::vector<std::string> absent;
};

PinPlan plan_pins(std::vector<PeerShelf> peers, const PinTerms& terms = {});

// The peers that stay and have the pin's file, whether or not it is leaving.
std::vector<std::string> holders_of(const PinId& id, const std::vector<PeerShelf>& peers);

}  // namespace holdup::api
