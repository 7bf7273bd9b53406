#include "api/pin_shelf.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cinttypes>
#include <set>
#include <utility>

#include "base/hash.hpp"

namespace holdup::api {
namespace {

constexpr std::uint64_t kPartForLatestPins = 16;

std::vector<Pin> oldest_first(const PinSizes& pins) {
  std::vector<Pin> sorted;
  sorted.reserve(pins.size());
  for (const auto& [id, bytes] : pins) sorted.push_back({id, bytes});
  std::ranges::sort(sorted, {}, [](const Pin& pin) { return std::tie(pin.id.from, pin.id.to, pin.id.job_hash); });
  return sorted;
}

std::vector<Pin> newest_first(const std::vector<PeerShelf>& peers) {
  PinSizes all;
  for (const PeerShelf& peer : peers) {
    all.insert(peer.shelf.pins().begin(), peer.shelf.pins().end());
    all.insert(peer.leaving.begin(), peer.leaving.end());
  }
  std::vector<Pin> pins = oldest_first(all);
  std::ranges::reverse(pins);
  return pins;
}

std::vector<Pin> by_rank(std::vector<Pin> pins) {
  PinSizes depths;
  std::map<std::uint64_t, std::uint64_t> job_bytes;
  for (const Pin& pin : pins) depths[pin.id] = job_bytes[pin.id.job_hash] += pin.bytes;
  std::ranges::stable_sort(pins, {}, [&](const Pin& pin) { return depths.at(pin.id); });
  return pins;
}

// Unless it would evict one of those.
bool put_sparing(PinShelf& shelf, const Pin& pin, const std::set<PinId>& spared) {
  const std::vector<PinId> victims = shelf.surplus(pin);
  if (std::ranges::any_of(victims, [&](const PinId& id) { return spared.contains(id); })) return false;
  for (const PinId& id : victims) shelf.remove(id);
  shelf.put(pin);
  return true;
}

}  // namespace

PinId PinId::of(const std::string& job, Windows windows) { return {hash(job), windows.from, windows.to}; }

std::optional<PinId> PinId::parse(const std::string& file_name) {
  PinId id;
  std::sscanf(file_name.c_str(), "%" SCNx64 "-%" SCNd64 "-%" SCNd64, &id.job_hash, &id.from, &id.to);
  return id.file_name() == file_name ? std::optional(id) : std::nullopt;
}

std::string PinId::file_name() const { return fmt::format("{:016x}-{}-{}.bundle", job_hash, from, to); }

void PinShelf::put(const Pin& pin) {
  remove(pin.id);
  bytes_ += pins_[pin.id] = pin.bytes;
}

void PinShelf::remove(const PinId& id) {
  if (const auto removed = pins_.extract(id)) bytes_ -= removed.mapped();
}

bool PinShelf::covers(const PinId& id) const {
  for (auto held = std::reverse_iterator(pins_.lower_bound({id.job_hash, id.from + 1}));
       held != pins_.rend() && held->first.job_hash == id.job_hash && held->first.to >= id.from; ++held) {
    if (held->first.to >= id.to) return true;
  }
  return false;
}

std::vector<PinId> PinShelf::surplus(const std::optional<Pin>& added) const {
  if (has_room_for(added ? added->bytes : 0)) return {};
  PinShelf after = *this;
  if (added) after.put(*added);
  std::vector<Pin> pins = oldest_first(after.pins_);
  std::map<std::uint64_t, std::uint64_t> job_bytes;
  for (const Pin& pin : pins) job_bytes[pin.id.job_hash] += pin.bytes;
  std::vector<PinId> victims;
  for (std::uint64_t bytes = after.bytes_; bytes > budget_bytes_;) {
    const auto end = pins.end() - (pins.back().bytes <= budget_bytes_ ? 1 : 0);
    const auto victim =
        std::ranges::max_element(pins.begin(), end, {}, [&](const Pin& pin) { return job_bytes[pin.id.job_hash]; });
    bytes -= victim->bytes;
    job_bytes[victim->id.job_hash] -= victim->bytes;
    victims.push_back(victim->id);
    pins.erase(victim);
  }
  return victims;
}

bool PinShelf::would_keep(const Pin& pin) const {
  return pin.bytes <= budget_bytes_ && std::ranges::count(surplus(pin), pin.id) == 0;
}

std::vector<PinCopy> plan_pin_copies(std::vector<PeerShelf> peers, const cluster::Redundancy& redundancy,
                                     bool is_away) {
  std::vector<PinCopy> plan;
  std::set<std::pair<const PeerShelf*, std::uint64_t>> full;  // peers with no room for a job's older pins
  std::set<PinId> so_far;
  const std::vector<Pin> pins = newest_first(peers);
  PinSizes later_bytes;
  for (std::uint64_t bytes = 0; const Pin& pin : pins) later_bytes[pin.id] = std::exchange(bytes, bytes + pin.bytes);
  const auto may_evict = [&](const Pin& pin, const PinShelf& shelf) {
    return !is_away || later_bytes.at(pin.id) <= shelf.budget_bytes() / kPartForLatestPins;
  };
  for (const Pin& pin : by_rank(pins)) {
    so_far.insert(pin.id);
    std::vector<PeerShelf*> sources, targets;
    std::vector<std::string> keepers;
    for (PeerShelf& peer : peers) {
      if (peer.can_give(pin.id)) sources.push_back(&peer);
      if (!peer.staying) continue;
      if (peer.shelf.covers(pin.id)) {
        keepers.push_back(peer.peer);
      } else if (may_evict(pin, peer.shelf) ? pin.bytes <= peer.shelf.budget_bytes()
                                            : peer.shelf.has_room_for(pin.bytes)) {
        targets.push_back(&peer);
      }
    }
    std::ranges::sort(targets, {},
                      [&](const PeerShelf* peer) { return hash(peer->peer, pin.id.job_hash + pin.id.from); });
    const auto offer = [&](PeerShelf& target) {
      if (sources.empty() || std::ranges::count(keepers, target.peer) > 0) return;
      if (full.contains({&target, pin.id.job_hash}) || !put_sparing(target.shelf, pin, so_far)) {
        full.emplace(&target, pin.id.job_hash);
        return;
      }
      plan.push_back({pin, sources[keepers.size() % sources.size()]->peer, target.peer});
      keepers.push_back(target.peer);
    };
    for (PeerShelf* target : targets) {
      if (!redundancy.enough(keepers) && redundancy.adds(keepers, target->peer)) offer(*target);
    }
    // If no other zone has room, a copy in the same one still outlasts a disk.
    for (PeerShelf* target : targets) {
      if (std::ssize(keepers) < redundancy.copies()) offer(*target);
    }
  }
  return plan;
}

}  // namespace holdup::api
