// What the coordinator of an elastic job, such as a driver or a scheduler, states about each of the other processes.
#pragma once

#include <algorithm>
#include <limits>

#include "base/pack.hpp"
#include "base/units.hpp"

namespace holdup::wire {

enum class Dismissal : std::uint8_t {
  none,
  stopped,  // on purpose, as when the job scales down
  lost,
};

// A process that runs for so long after its dismissal shows that its coordinator does not know the whole job.
inline constexpr Nanos kVouchRemembered = 60 * kSecond;

// One process, which numbers its workers within a block of its own, may have work from `began` until it is dismissed.
// The block is its name, which no other process of the launch ever has.
struct Vouch {
  WorkerId first = 0;
  std::uint32_t count = 0;
  Nanos began = 0;  // in cluster time
  Dismissal dismissal = Dismissal::none;
  Nanos until = 0;           // when it was dismissed
  std::uint32_t serial = 0;  // counted from a random number, to tell two vouches for one block apart
  bool released = false;     // its coordinator closed the job. That ends the wait for the process, which may run on
  Unused unused;
  bool adopted = false;  // it is for the process that another coordinator has vouched for, if any has

  bool covers(WorkerId worker) const { return worker - first < count; }
  bool is_dismissed() const { return dismissal != Dismissal::none; }
  bool has_left() const { return is_dismissed() && !released; }
  bool was_stopped() const { return dismissal == Dismissal::stopped; }
  bool operator==(const Vouch&) const = default;
  MSGPACK_DEFINE(first, count, began, dismissal, until, serial, released, unused, adopted)
};

// Stands for processes that were too many to keep. The windows from `from` to `until` list this worker of one of them.
struct Untracked {
  static constexpr Nanos kForGood = std::numeric_limits<Nanos>::max();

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
