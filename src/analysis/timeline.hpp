// One worker's slice in the form that the stitch and the walk use. Building it is the engine's loop over every event.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "analysis/sends.hpp"
#include "analysis/transfers.hpp"
#include "segment/segment.hpp"

namespace holdup::analysis {

// A stretch in which the worker was not known to be busy.
struct Wait {
  enum class Reason : std::uint8_t {
    none,  // stands first in a slice that opens busy
    unborn,
    idle,
    on,
    group,
    gap,
    ended,
  };
  enum class Ending : std::uint8_t {
    open,      // it outlasts the slice
    replaced,  // by the next wait, with no work between them
    run,
    message,
  };

  Offset begin = 0, end = kSliceEnd;
  Reason reason = Reason::none;
  Ending ending = Ending::open;
  OpId op = 0;
  std::uint32_t peer = 0;  // the sender of the message that ended it, or else the worker or group waited on
  std::uint32_t ch = 0;
  std::uint64_t seq = 0;  // of that message or group

  bool work_follows() const { return ending >= Ending::run; }
};

struct Waits {
  Packed begin, length, reason, ending, op, peer, ch, seq_low, seq_high;

  std::size_t size() const { return begin.size(); }
  Wait operator[](std::size_t wait) const;
  bool work_follows(std::size_t wait) const { return static_cast<Wait::Ending>(ending[wait]) >= Wait::Ending::run; }
};

// From each `begin`, the worker's busy time is spent in that `op`.
struct Runs {
  Packed begin, op;

  std::size_t size() const { return begin.size(); }
};

// The worker entered a collective.
struct Entry {
  std::uint32_t group = 0;
  std::uint64_t seq = 0;
  Offset offset = 0;
  Phase phase = 0;
};

// Operators are numbered as in `ops`. The waits, runs and sends are in an arena.
struct Timeline {
  Nanos start = 0;  // of the slice
  WorkerSummary summary;
  segment::Names names;
  std::vector<std::string> ops{""};
  Nanos opening_since = 0;  // when the wait or busy period that opens the slice began, from the epoch
  Waits waits;              // never empty
  Runs runs;
  Sends sends;
  std::vector<Entry> entries;
  std::vector<Start> outputs;
  std::vector<OpUse> uses;  // by operator

  static bool busy_in(Phase phase) { return phase % 2 == 1; }
  Phase phase_before(Offset offset) const;
  // When the worker last worked before wait number `wait`, from the epoch.
  Nanos idle_since(std::size_t wait) const;
  std::size_t memory_bytes() const;  // outside the arena
};

// `segments` are all of one worker's in the slice: none, one, or one for each incarnation. Their messages are added to
// `traffic`. Messages to and from others than its workers are left out.
Timeline build_timeline(SliceId slice, WorkerId worker, std::span<const Blob> segments, Arena& arena, Traffic& traffic);

}  // namespace holdup::analysis
