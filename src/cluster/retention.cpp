#include "cluster/retention.hpp"

#include <algorithm>

namespace holdup::cluster {
namespace {

constexpr std::size_t kMostFloors = 1024;

// The first window from `wanted` on after which none is retired through `last`.
WindowId first_kept(const Retention& retention, StreamId stream, WindowId wanted, WindowId last) {
  WindowId first = std::min(retention.floor_of(stream), last + 1);
  for (WindowId before = 0; std::exchange(before, first) != first;) {
    for (const auto& [id, lease] : retention.leases) {
      if (lease.first.contains(stream) && lease.last + 1 >= first) first = std::min(first, lease.first.at(stream));
    }
  }
  return std::max(first, wanted);
}

}  // namespace

WindowId Retention::floor_of(StreamId stream) const {
  const auto found = floors.find(stream);
  return std::max(shared_floor, found == floors.end() ? 0 : found->second.window);
}

bool Retention::is_retired(StreamId stream, WindowId window) const {
  return first_kept(*this, stream, window, window) > window;
}

store::Retired Retention::retired_for(const wire::Address& peer, std::uint64_t boot) const {
  store::Retired retired{shared_floor};
  for (const auto& [stream, floor] : floors) retired.floors.emplace_hint(retired.floors.end(), stream, floor.window);
  for (const auto& [id, lease] : leases) {
    for (const auto& [stream, first] : lease.first) retired.leases.insert({stream, {first, lease.last}});
  }
  if (const auto own = shed.find(peer); own != shed.end() && own->second.boot == boot)
    retired.shed = own->second.floors;
  return retired;
}

bool Retention::follows(const Retention& before) const {
  const auto has_not_fallen = [&](const auto& each) { return floor_of(each.first) >= each.second.window; };
  const auto was_kept = [&](const auto& lease) {
    return std::ranges::all_of(lease.second.first, [&](const auto& each) {
      return first_kept(before, each.first, each.second, lease.second.last) == each.second;
    });
  };
  return shared_floor >= before.shared_floor && std::ranges::all_of(before.floors, has_not_fallen) &&
         std::ranges::all_of(leases, was_kept);
}

void Retention::raise(StreamId stream, Floor floor) {
  if (floor.window <= floor_of(stream)) return;
  Floor& own = floors[stream];
  own = {floor.window, floor.job != 0 ? floor.job : own.job};
}

void Retention::cut_leases(const store::Floors& below) {
  for (auto& [id, lease] : leases) {
    for (auto& [stream, first] : lease.first) first = std::max(first, store::floor_in(below, stream));
    std::erase_if(lease.first, [last = lease.last](const auto& each) { return each.second > last; });
  }
}

void Retention::lease(std::uint64_t id, Lease wanted) {
  for (auto& [stream, first] : wanted.first) first = first_kept(*this, stream, first, wanted.last);
  std::erase_if(wanted.first, [&](const auto& each) { return each.second > wanted.last; });
  leases[id] = std::move(wanted);
}

void Retention::raise_to_shed(const std::set<wire::Address>& staying, const Redundancy& redundancy,
                              const store::Floors& needed) {
  for (const auto& [peer, own] : shed) {
    for (const auto& [stream, floor] : own.floors) {
      const auto keeps_more = [&, stream = stream, floor = floor](const wire::Address& other) {
        return !shed.contains(other) || store::floor_in(shed.at(other).floors, stream) < floor;
      };
      std::vector<wire::Address> keeping;
      std::ranges::copy_if(staying, std::back_inserter(keeping), keeps_more);
      if (staying.contains(peer) && !redundancy.enough(keeping)) raise(stream, {store::at_most(needed, stream, floor)});
    }
  }
}

void Retention::trim(Nanos now, WindowId settled) {
  std::erase_if(leases, [&](const auto& each) { return each.second.until <= now || each.second.first.empty(); });
  std::set<std::pair<WindowId, StreamId>> lowest;
  for (const auto& [stream, floor] : floors) {
    if (floors.size() > kMostFloors && floor.window <= settled) lowest.emplace(floor.window, stream);
  }
  for (auto each = lowest.begin(); each != lowest.end() && floors.size() > kMostFloors; ++each) {
    shared_floor = std::max(shared_floor, each->first);
    floors.erase(each->second);
  }
  for (auto& [peer, own] : shed) {
    std::erase_if(own.floors, [&](const auto& each) { return each.second <= floor_of(each.first) && leases.empty(); });
  }
  std::erase_if(shed, [](const auto& each) { return each.second.floors.empty(); });
}

}  // namespace holdup::cluster
