#include "api/pin_plan.hpp"

#include <algorithm>
#include <span>

#include "base/hash.hpp"

namespace holdup::api {
namespace {

struct RankedPin : Pin {
  std::ptrdiff_t holders = 0;
  bool may_lack_copies = false;  // no room that is freed would give it enough, or its keepers are at work
};

std::vector<RankedPin> rank_pins(const std::vector<PeerShelf>& peers, const PinTerms& terms) {
  PinSizes all, depths;
  for (const PeerShelf& peer : peers) {
    all.insert(peer.shelf.pins().begin(), peer.shelf.pins().end());
    all.insert(peer.leaving.begin(), peer.leaving.end());
  }
  std::vector<Pin> pins = oldest_first(all);
  std::ranges::reverse(pins);
  std::vector<RankedPin> ranked;
  std::map<std::uint64_t, std::uint64_t> job_bytes;
  for (const Pin& pin : pins) {
    job_bytes[pin.id.job_hash] += pin.bytes;
    depths[pin.id] = ranked.empty() ? 0 : job_bytes[pin.id.job_hash];
    std::vector<std::string> large_enough;
    for (const PeerShelf& peer : peers) {
      if (peer.staying && pin.bytes <= peer.shelf.budget_bytes()) large_enough.push_back(peer.peer);
    }
    ranked.push_back({pin, std::ssize(holders_of(pin.id, peers)),
                      !terms.redundancy.enough(large_enough) || terms.being_written.contains(pin.id)});
  }
  std::ranges::stable_sort(ranked, {}, [&](const Pin& pin) { return depths.at(pin.id); });
  return ranked;
}

// One way to put pins on the shelves, which begins with all of them empty.
class PinPacking {
 public:
  enum class Copies { outside_absent_zones, existing, any };  // each includes those before it

  // New copies go to the `favourite` if they can.
  PinPacking(const std::vector<PeerShelf>& peers, const PinTerms& terms, std::span<const RankedPin> pins,
             const PeerShelf* favourite = nullptr)
      : terms_(terms), pins_(pins), favourite_(favourite), keepers_(pins.size()) {
    for (const PeerShelf& peer : peers) {
      if (peer.staying) shelves_.push_back({&peer, 0, peer.shelf.bytes()});
    }
  }

  // Gives each pin that `matches`, by rank, keepers until it has so many or there is no room.
  template <class Matches>
  void give(int count, Copies copies, Matches matches) {
    for (std::size_t i = 0; i < pins_.size(); ++i) {
      if (matches(pins_[i])) give(pins_[i], keepers_[i], count, copies);
    }
  }

  bool is_whole() const {
    for (std::size_t i = 0; i < pins_.size(); ++i) {
      if (!pins_[i].may_lack_copies && !terms_.redundancy.enough(keepers_[i])) return false;
    }
    return true;
  }

  PinPlan plan() const {
    PinPlan plan;
    for (std::size_t i = 0; i < pins_.size(); ++i) {
      const Pin& pin = pins_[i];
      if (!keepers_[i].empty()) plan.keepers[pin.id] = keepers_[i];
      plan.short_of_room += terms_.redundancy.enough(keepers_[i]) || terms_.being_written.contains(pin.id) ? 0 : 1;
      for (const Shelf& shelf : shelves_) {
        if (plan.gives(pin.id, shelf.peer->peer) && !shelf.peer->can_give(pin.id))
          plan.copies.push_back({pin, shelf.peer->peer});
      }
    }
    return plan;
  }

 private:
  struct Shelf {
    const PeerShelf* peer = nullptr;
    std::uint64_t given_bytes = 0;
    std::uint64_t crowded_bytes = 0;  // what it has now, and the copies that it is to get
  };

  void give(const RankedPin& pin, std::vector<std::string>& keepers, int count, Copies copies) {
    const cluster::Redundancy& redundancy = terms_.redundancy;
    if (redundancy.count(keepers) >= count) return;
    std::vector<Shelf*> line;
    for (Shelf& shelf : shelves_) {
      const PeerShelf& peer = *shelf.peer;
      const bool takes_copy = !peer.disk_full && !terms_.being_written.contains(pin.id);
      if (copies == Copies::outside_absent_zones && redundancy.in_zone_of(peer.peer, terms_.absent) > 0) continue;
      const bool may_keep =
          copies != Copies::any ? peer.shelf.pins().contains(pin.id) : peer.can_give(pin.id) || takes_copy;
      if (may_keep && shelf.given_bytes + pin.bytes <= peer.shelf.budget_bytes()) line.push_back(&shelf);
    }
    std::ranges::sort(line, {}, [&](const Shelf* shelf) {
      const PeerShelf& peer = *shelf->peer;
      const bool is_crowded = shelf->crowded_bytes + pin.bytes > peer.shelf.budget_bytes();
      return std::tuple(!peer.shelf.pins().contains(pin.id), !peer.can_give(pin.id), &peer != favourite_, is_crowded,
                        hash(peer.peer, pin.id.job_hash + pin.id.from));
    });
    const auto take = [&](Shelf& shelf) {
      keepers.push_back(shelf.peer->peer);
      shelf.given_bytes += pin.bytes;
      shelf.crowded_bytes += shelf.peer->shelf.pins().contains(pin.id) ? 0 : pin.bytes;
    };
    for (Shelf* shelf : line) {
      if (redundancy.count(keepers) < count && redundancy.adds(keepers, shelf->peer->peer)) take(*shelf);
    }
    // If no other zone has room, a copy in the same one still outlasts a disk.
    for (Shelf* shelf : line) {
      if ((terms_.cautious || pin.may_lack_copies) && std::ssize(keepers) < count &&
          std::ranges::count(keepers, shelf->peer->peer) == 0)
        take(*shelf);
    }
  }

  const PinTerms& terms_;
  const std::span<const RankedPin> pins_;
  const PeerShelf* const favourite_;
  std::vector<std::vector<std::string>> keepers_;  // of each of those
  std::vector<Shelf> shelves_;
};

PinPlan plan_cautiously(const std::vector<PeerShelf>& peers, const PinTerms& terms, std::span<const RankedPin> pins) {
  using enum PinPacking::Copies;
  // The absence is one failure, and the cluster is still to survive another if it tolerates two, or the loss of the
  // rest of that zone.
  const int enough = terms.redundancy.copies(), least = enough - 1;
  const auto all = [](const RankedPin& /*pin*/) { return true; };
  PinPacking packing(peers, terms, pins);
  const auto shares_a_zone = [&](const PeerShelf& peer) {
    return terms.redundancy.in_zone_of(peer.peer, terms.absent) > 0;
  };
  if (terms.redundancy.zones_bind() && std::ranges::any_of(peers, shares_a_zone))
    packing.give(1, outside_absent_zones, all);
  packing.give(enough, any, [&](const RankedPin& pin) { return &pin == pins.data(); });
  packing.give(least, existing, [&](const RankedPin& pin) { return pin.holders <= least; });
  packing.give(least, any, all);
  packing.give(enough, existing, all);
  packing.give(enough, any, all);
  return packing.plan();
}

// Pins with more copies than they need come last, and keep those for which there is still room. After an absence, the
// pins that made way all fit again on the peer that they left, so each peer has a turn as the favourite.
std::optional<PinPlan> plan_whole(const std::vector<PeerShelf>& peers, const PinTerms& terms,
                                  std::span<const RankedPin> pins) {
  using enum PinPacking::Copies;
  const int enough = terms.redundancy.copies();
  const auto has_spares = [&](const RankedPin& pin) { return pin.holders > enough; };
  const std::size_t turns = std::ranges::any_of(pins, has_spares) ? peers.size() : 0;
  for (std::size_t turn = 0; turn <= turns; ++turn) {
    PinPacking packing(peers, terms, pins, turn == 0 ? nullptr : &peers[turn - 1]);
    packing.give(enough, existing, std::not_fn(has_spares));
    packing.give(enough, any, std::not_fn(has_spares));
    packing.give(enough, any, has_spares);
    if (packing.is_whole()) return packing.plan();
  }
  return std::nullopt;
}

}  // namespace

bool PinPlan::is_in_place(const PinId& id, const std::vector<PeerShelf>& peers) const {
  return std::ranges::all_of(peers, [&](const PeerShelf& peer) {
    return !peer.staying || peer.shelf.pins().contains(id) == gives(id, peer.peer);
  });
}

PinPlan plan_pins(std::vector<PeerShelf> peers, const PinTerms& terms) {
  std::ranges::sort(peers, {}, &PeerShelf::peer);
  const std::vector<RankedPin> ranked = rank_pins(peers, terms);
  if (terms.cautious) return plan_cautiously(peers, terms, ranked);
  if (std::optional<PinPlan> plan = plan_whole(peers, terms, ranked)) return *std::move(plan);
  PinPlan best;
  for (std::size_t fitting = 0, too_many = ranked.size(); too_many - fitting > 1;) {
    const std::size_t count = (fitting + too_many) / 2;
    std::optional<PinPlan> plan = plan_whole(peers, terms, std::span(ranked).first(count));
    (plan ? fitting : too_many) = count;
    if (plan) best = *std::move(plan);
  }
  return best;
}

std::vector<std::string> holders_of(const PinId& id, const std::vector<PeerShelf>& peers) {
  std::vector<std::string> holders;
  for (const PeerShelf& peer : peers) {
    if (peer.staying && peer.can_give(id)) holders.push_back(peer.peer);
  }
  return holders;
}

}  // namespace holdup::api
