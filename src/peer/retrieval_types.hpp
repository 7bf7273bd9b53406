#pragma once

#include <set>

#include "base/units.hpp"

namespace holdup::peer {

// Why a published window's events are read. A pin cannot be asked for again, so it does not wait if they would be lost.
enum class Purpose { pin, user };

// What the peers that answer have of a window.
struct Coverage {
  bool whole = false;
  std::set<WindowId> evicted_through;  // for each of them, the latest window of which it has evicted anything
  bool alone = false;                  // no other peer answered, as when this one is cut off
};

}  // namespace holdup::peer
