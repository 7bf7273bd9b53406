// What the coordinator of an elastic job, such as a driver or a scheduler, states about each of the other processes.
#pragma once

#include <algorithm>

#include "base/pack.hpp"
#include "base/units.hpp"

namespace holdup::wire {

enum class Dismissal : std::uint8_t {
  none,
  stopped,  // on purpose, as when the job scales down
  lost,
};

// Peers forget a vouch this long after its dismissal, or after its coordinator last stated it.
inline constexpr Nanos kVouchRemembered = 60 * kSecond;

// One process, which numbers its workers within a block of its own, may have work from `began` until it is dismissed.
struct Vouch {
  WorkerId first = 0;
  std::uint32_t count = 0;
  Nanos began = 0;  // in cluster time
  Dismissal dismissal = Dismissal::none;
  Nanos until = 0;           // when it was dismissed
  std::uint32_t serial = 0;  // among its coordinator's. With `first` and `began`, it identifies the vouch
  bool released = false;     // it was dismissed only because its coordinator closed the job
  // When its coordinator began to coordinate, if that came first. The process is then none that existed by that time.
  Nanos coordinated_from = 0;

  bool covers(WorkerId worker) const { return worker - first < count; }
  bool is_dismissed() const { return dismissal != Dismissal::none; }
  bool was_stopped() const { return dismissal == Dismissal::stopped; }
  bool operator==(const Vouch&) const = default;
  MSGPACK_DEFINE(first, count, began, dismissal, until, serial, released, coordinated_from)
};

// Stands for vouches that were too many to keep. The windows from `from` to `until` list this worker of one of them.
struct Untracked {
  WorkerId worker = 0;
  Nanos from = 0, until = 0;

  Untracked with(const Untracked& other) const {
    return {worker, std::min(from, other.from), std::max(until, other.until)};
  }
  bool operator==(const Untracked&) const = default;
  MSGPACK_DEFINE(worker, from, until)
};

// In a map from `first` to blocks that do not overlap, one that has any of these numbers, or else the map's end.
template <class Blocks>
auto find_block(Blocks& blocks, WorkerId first, std::uint32_t count = 1) {
  auto found = blocks.upper_bound(first + count - 1);
  if (found == blocks.begin()) return blocks.end();
  --found;
  return found->first >= first || found->second.covers(first) ? found : blocks.end();
}

}  // namespace holdup::wire

MSGPACK_ADD_ENUM(holdup::wire::Dismissal)
