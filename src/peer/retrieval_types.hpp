#pragma once

#include <set>
#include <string>

#include "base/units.hpp"

namespace holdup::peer {

// Why a published window's events are read. A pin cannot be asked for again, so it does not wait if they would be lost.
// A `glance` is a user's too, but at only some of a slice's segments.
enum class Purpose { pin, user, glance };

// What the peers that answer have of a window. A retired one is not whole, unless it is empty.
struct Coverage {
  bool whole = false;
  std::set<WindowId> last_retired;  // of each of the job's generations
  bool out_of_reach = false;        // all copies may be on peers that did not answer, as when this zone is cut off
};

// Keeps a job's events from being retired, as long as the stores have room for that.
struct Lease {
  std::uint64_t id = 0;  // it replaces the last with that id
  std::string job;
  WindowId first = 0, last = 0;
  Nanos time = 0;  // for which it lasts; with none, it only ends the last
};

}  // namespace holdup::peer
