// What is usual for a worker, and how long it has gone without that.
#pragma once

#include <set>

#include "analysis/window/observation.hpp"

namespace holdup::analysis {

struct Member;

// Counts of slices stop here, after three years.
inline constexpr int kMostSlices = 1 << 30;

// Something that recurs, such as a worker's outputs.
struct Rhythm {
  int gap = 0;       // slices since it last happened, or since the worker began
  int usual_ms = 0;  // the longest gap that ended lately
  bool known = false;

  void add(const WorkerFacts& worker, std::int64_t WorkerSummary::*count, bool learn);
  Nanos since() const { return gap * kSliceLength; }
  Nanos usual() const { return usual_ms * kMillisecond; }

  // There are several for each worker, so each is packed as one number.
  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    packer.pack(static_cast<std::uint64_t>(usual_ms) << 14U | static_cast<std::uint64_t>(gap) << 1U |
                (known ? 1U : 0U));
  }
  void msgpack_unpack(const msgpack::object& object) {
    const auto bits = object.as<std::uint64_t>();
    *this = {static_cast<int>(bits >> 1U & 0x1FFFU), static_cast<int>(bits >> 14U & 0xFFFFFU), (bits & 1U) != 0};
  }
};

struct Habits {
  bool source = false;  // it waits for outside input or a timer, and sends
  bool receives = false;
  Rhythm heard, outputs, input, entries;
  int run_ms = 0, wait_ms = 0;              // its longest lately
  Ratio usual_sent = 0, usual_outputs = 0;  // in a window
  Ratio usual_busy = 0;
  std::vector<std::uint32_t> groups;  // the last few that it entered

  // What a new launch's worker takes over.
  Habits after_restart() const {
    return {.usual_sent = usual_sent, .usual_outputs = usual_outputs, .usual_busy = usual_busy};
  }
  MSGPACK_DEFINE(source, receives, heard, outputs, input, entries, run_ms, wait_ms, usual_sent, usual_outputs,
                 usual_busy, groups)
};

// Workers may fill their waits with background work, which they run again and again until a message comes. An operator
// is taken for that if most of those who run it never wait for a message.
std::set<std::string> find_fillers(const Observation& seen, std::set<std::string> fillers);

// Adds the window to the habits of `members`, as `update_members` gave them. Gaps that end in it become usual only with
// `learn`.
std::vector<Member> update_habits(const Observation& seen, const std::set<std::string>& fillers, bool learn,
                                  Nanos usual_step, std::vector<Member> members);

// How long the job takes to come round: a typical worker's longest run and longest wait.
Nanos step_of(std::span<const Member> members);

}  // namespace holdup::analysis
