#include "api/pin_plan.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "base/hash.hpp"

namespace holdup::api {
namespace {

constexpr std::uint64_t kPartForLatestPins = 16;  // of a quota

class PinPlanner {
 public:
  PinPlanner(std::vector<PeerShelf> peers, const cluster::Redundancy& redundancy,
             const std::vector<std::string>& absent)
      : peers_(std::move(peers)), redundancy_(redundancy), absent_(absent) {
    PinSizes all, depths;
    for (const PeerShelf& peer : peers_) {
      all.insert(peer.shelf.pins().begin(), peer.shelf.pins().end());
      all.insert(peer.leaving.begin(), peer.leaving.end());
    }
    ranked_ = oldest_first(all);
    std::ranges::reverse(ranked_);
    std::map<std::uint64_t, std::uint64_t> job_bytes;
    for (std::uint64_t bytes = 0; const Pin& pin : ranked_) {
      later_bytes_[pin.id] = std::exchange(bytes, bytes + pin.bytes);
      depths[pin.id] = job_bytes[pin.id.job_hash] += pin.bytes;
      keepers_[pin.id] = keepers_of(pin.id, peers_);
    }
    std::ranges::stable_sort(ranked_, {}, [&](const Pin& pin) { return depths.at(pin.id); });
  }

  std::vector<PinCopy> plan() && {
    for (PeerShelf& peer : peers_) {
      for (const auto& [id, bytes] : peer.lent) give_back({id, bytes}, peer);
    }
    full_.clear();
    for (const Pin& pin : ranked_) place(pin);
    return std::move(plan_);
  }

 private:
  // What makes way for a copy, if free room is not enough.
  enum class Room { needless_copies, lesser_spares, lesser_pins };

  void give_back(const Pin& pin, PeerShelf& lender) {
    const std::vector<std::string> keepers = keepers_of(pin.id, peers_);
    const auto source = std::ranges::find_if(peers_, [&](const PeerShelf& peer) { return peer.can_give(pin.id); });
    if (is_away_ || !lender.staying || lender.disk_full || source == peers_.end() || redundancy_.enough(keepers) ||
        !redundancy_.adds(keepers, lender.peer))
      return;
    put({pin, source->peer, lender.peer}, lender, Room::lesser_spares);
  }

  void place(const Pin& pin) {
    placed_.insert(pin.id);
    std::vector<std::string> keepers = keepers_of(pin.id, peers_);
    std::vector<PeerShelf*> sources, targets;
    bool drains = false;
    for (PeerShelf& peer : peers_) {
      if (peer.can_give(pin.id)) sources.push_back(&peer);
      if (peer.staying && !(is_away_ && peer.disk_full) && pin.bytes <= peer.shelf.budget_bytes())
        targets.push_back(&peer);
      drains |= !peer.staying && peer.shelf.pins().contains(pin.id);
    }
    if (sources.empty() || redundancy_.enough(keepers)) return;
    std::ranges::sort(targets, {},
                      [&](const PeerShelf* peer) { return hash(peer->peer, pin.id.job_hash + pin.id.from); });
    const auto may_take = [&](Room room, const PeerShelf& target) {
      const bool is_latest = later_bytes_.at(pin.id) <= target.shelf.budget_bytes() / kPartForLatestPins;
      if (!is_away_) return room != Room::lesser_spares;
      const auto is_spare = [&](const auto& held) { return keepers_.at(held.first).size() > 1; };
      if (drains && keepers.empty())
        return room != Room::lesser_pins || std::ranges::none_of(target.shelf.pins(), is_spare);
      return room == Room::needless_copies || (room == Room::lesser_spares ? is_latest : later_bytes_.at(pin.id) == 0);
    };
    const auto offer_where = [&](const auto& is_wanted) {
      for (const Room room : {Room::needless_copies, Room::lesser_spares, Room::lesser_pins}) {
        for (PeerShelf* target : targets) {
          if (!is_wanted(target->peer) || !may_take(room, *target)) continue;
          if (put({pin, sources[keepers.size() % sources.size()]->peer, target->peer}, *target, room))
            keepers.push_back(target->peer);
        }
      }
    };
    offer_where(
        [&](const std::string& peer) { return !redundancy_.enough(keepers) && redundancy_.adds(keepers, peer); });
    // If no other zone has room, a copy in the same one still outlasts a disk.
    offer_where([&](const std::string& peer) {
      return std::ssize(keepers) < redundancy_.copies() && std::ranges::count(keepers, peer) == 0;
    });
  }

  // Plans the copy, if that room is enough for it.
  bool put(PinCopy copy, PeerShelf& target, Room room) {
    const std::tuple attempt(&target, copy.pin.id.job_hash, room);
    const bool has_room = target.shelf.has_room_for(copy.pin.bytes);
    if (!has_room && full_.contains(attempt)) return false;
    const std::vector<PinId> victims =
        room == Room::lesser_pins ? evicted_for(copy.pin, target) : displaced_for(copy.pin, target, room);
    if (!has_room && victims.empty()) {
      full_.insert(attempt);
      return false;
    }
    for (const PinId& id : victims) {
      target.shelf.remove(id);
      std::erase(keepers_.at(id), target.peer);
    }
    target.shelf.put(copy.pin);
    copy.evicts = !has_room && room == Room::lesser_pins;
    if (!copy.evicts) copy.displaces = victims;
    copy.borrows = is_away_;
    plan_.push_back(std::move(copy));
    return true;
  }

  // These two give nothing if the room cannot be had.
  std::vector<PinId> evicted_for(const Pin& pin, const PeerShelf& target) const {
    std::vector<PinId> surplus = target.shelf.surplus(pin);
    if (std::ranges::any_of(surplus, [&](const PinId& id) { return placed_.contains(id); })) surplus.clear();
    return surplus;
  }

  std::vector<PinId> displaced_for(const Pin& pin, const PeerShelf& target, Room room) const {
    std::vector<PinId> displaced;
    std::uint64_t bytes = target.shelf.bytes() + pin.bytes;
    const auto fits = [&] { return bytes <= target.shelf.budget_bytes(); };
    for (const Room from : {Room::needless_copies, room}) {
      for (auto held = ranked_.rbegin(); held != ranked_.rend() && !fits(); ++held) {
        if (!may_displace(held->id, target, from) || std::ranges::count(displaced, held->id) > 0) continue;
        displaced.push_back(held->id);
        bytes -= target.shelf.pins().at(held->id);
      }
    }
    if (!fits()) displaced.clear();
    return displaced;
  }

  bool may_displace(const PinId& id, const PeerShelf& target, Room room) const {
    if (!target.shelf.pins().contains(id)) return false;
    const std::vector<std::string>& keepers = keepers_.at(id);
    const bool may_be_spare = room == Room::lesser_spares && !placed_.contains(id);
    if (!may_be_spare && std::ssize(keepers) <= redundancy_.copies()) return false;
    std::vector<std::string> others = keepers;
    std::erase(others, target.peer);
    return may_be_spare ? outlast_what_may_follow(others) : redundancy_.enough(others);
  }

  // The absence is one failure. The cluster is still to survive one more if it tolerates two, or the rest of that zone.
  bool outlast_what_may_follow(const std::vector<std::string>& keepers) const {
    const auto has_them_all = [&](const std::string& peer) {
      return redundancy_.in_zone_of(peer, keepers) == std::ssize(keepers);
    };
    return std::ssize(keepers) >= redundancy_.tolerate() &&
           !(redundancy_.zones_bind() && std::ranges::any_of(absent_, has_them_all));
  }

  std::vector<PeerShelf> peers_;  // as the plan so far leaves them
  const cluster::Redundancy& redundancy_;
  const std::vector<std::string>& absent_;
  const bool is_away_ = !absent_.empty();
  std::vector<Pin> ranked_;
  PinSizes later_bytes_;                               // of all jobs' later pins
  std::map<PinId, std::vector<std::string>> keepers_;  // not counting the copies that are only planned
  std::set<PinId> placed_;
  std::set<std::tuple<PeerShelf*, std::uint64_t, Room>> full_;  // where there is no such room for a job's older pins
  std::vector<PinCopy> plan_;
};

// Puts the shelf back as it was before an absence, and adds the steps. Returns whether that loses no pin, and fits.
bool undo_absence(PeerShelf& peer, const std::vector<PeerShelf>& peers, std::vector<PinCopy>& steps) {
  const auto steady_holder = [&](const PinId& id) {
    return std::ranges::find_if(
        peers, [&](const PeerShelf& other) { return other.shelf.pins().contains(id) && !other.borrowed.contains(id); });
  };
  std::vector<PinId> returned;
  for (const auto& [id, bytes] : peer.borrowed) {
    if (steady_holder(id) == peers.end()) return false;
    returned.push_back(id);
    peer.shelf.remove(id);
  }
  if (!returned.empty()) steps.push_back({.target = peer.peer, .displaces = std::move(returned)});
  for (const auto& [id, bytes] : peer.lent) {
    const auto source = steady_holder(id);
    if (source == peers.end() || !peer.staying || peer.disk_full || !peer.shelf.has_room_for(bytes)) return false;
    steps.push_back({{id, bytes}, source->peer, peer.peer});
    peer.shelf.put({id, bytes});
  }
  return true;
}

}  // namespace

bool PinCopy::suits(PinShelf shelf) const {
  for (const PinId& id : displaces) shelf.remove(id);
  return evicts ? shelf.would_keep(pin) : shelf.has_room_for(pin.bytes);
}

std::vector<PinCopy> plan_pin_copies(std::vector<PeerShelf> peers, const cluster::Redundancy& redundancy,
                                     const std::vector<std::string>& absent) {
  std::vector<PeerShelf> before = peers;
  std::vector<PinCopy> steps;
  const auto undo = [&](PeerShelf& peer) { return undo_absence(peer, peers, steps); };
  if (absent.empty() && std::ranges::all_of(before, undo) && !steps.empty() &&
      PinPlanner(std::move(before), redundancy, absent).plan().empty())
    return steps;
  return PinPlanner(std::move(peers), redundancy, absent).plan();
}

std::vector<std::string> keepers_of(const PinId& id, const std::vector<PeerShelf>& peers) {
  std::vector<std::string> keepers;
  for (const PeerShelf& peer : peers) {
    if (peer.staying && peer.shelf.covers(id)) keepers.push_back(peer.peer);
  }
  return keepers;
}

}  // namespace holdup::api
