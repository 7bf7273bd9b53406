// Which raw events a peer may delete, as it has last read that from the ledger.
#pragma once

#include <algorithm>
#include <map>

#include "base/units.hpp"

namespace holdup::store {

// For each stream, the first window that is kept.
using Floors = std::map<StreamId, WindowId>;

inline WindowId floor_in(const Floors& floors, StreamId stream) {
  const auto found = floors.find(stream);
  return found == floors.end() ? 0 : found->second;
}

// The floor, or the stream's bound if it has a lower one.
inline WindowId at_most(const Floors& bounds, StreamId stream, WindowId floor) {
  return bounds.contains(stream) ? std::min(floor, bounds.at(stream)) : floor;
}

struct Retired {
  WindowId shared_floor = 0;  // of every stream
  Floors floors;
  std::multimap<StreamId, std::pair<WindowId, WindowId>> leases;  // windows that are kept even below a floor
  Floors shed;  // below these only this peer's copies are retired, leased or not

  WindowId floor_of(StreamId stream) const { return std::max(shared_floor, floor_in(floors, stream)); }
  bool leases_any(StreamId stream, WindowId first, WindowId last) const {
    const auto [begin, end] = leases.equal_range(stream);
    return std::any_of(begin, end,
                       [&](const auto& lease) { return lease.second.first <= last && first <= lease.second.second; });
  }
  // Whether all of the stream's windows from `first` through `last` are retired.
  bool covers(StreamId stream, WindowId first, WindowId last) const {
    first = std::max(first, floor_in(shed, stream));
    return first > last || (last < floor_of(stream) && !leases_any(stream, first, last));
  }
  bool covers(StreamId stream, WindowId window) const { return covers(stream, window, window); }
};

}  // namespace holdup::store
