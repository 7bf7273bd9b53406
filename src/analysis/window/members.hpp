// What is known of each worker once a window is joined to those before it: whether its events are all there, how long
// it has been quiet, and what is usual for it.
#pragma once

#include <set>

#include "analysis/window/observation.hpp"

namespace holdup::analysis {

// One letter for each worker, in a report's `state.lives`. Every engine reads and writes these.
enum class Life : char { unborn = 'u', alive = 'a', marking = 'm', ended = 'e' };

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

struct Member {
  enum class Absence { none, silent, dropped };

  // These pass from report to report.
  std::uint32_t incarnations = 0;  // that are alive
  int silent_slices = 0;           // in a row, up to the window's end
  bool heard_in_silence = false;   // so only its telemetry had stopped
  bool source = false;             // it waits for outside input or a timer, and sends
  bool receives = false;
  Rhythm heard, outputs, input, entries;
  int run_ms = 0, wait_ms = 0;              // its longest lately
  Ratio usual_sent = 0, usual_outputs = 0;  // in a window
  Ratio usual_busy = 0;
  WorkerId crew = kNoPeer;            // as `join_crews` gives it
  std::vector<std::uint32_t> groups;  // the last few that it entered
  MSGPACK_DEFINE(incarnations, silent_slices, heard_in_silence, source, receives, heard, outputs, input, entries,
                 run_ms, wait_ms, usual_sent, usual_outputs, usual_busy, crew, groups)

  Life life = Life::unborn;  // at the window's end
  segment::Names names;
  Absence absence = Absence::none;
  Ratio busy = 0, filling = 0;  // of the window: at its work, and in background work that a message ends
  bool reborn = false;          // it began again in this window
  int process = -1, host = -1;  // numbered; -1 if it has no name
  bool feeds_outputs = true;    // its crew marks outputs, or no crew does
  bool bystander = false;       // its crew marks none, and is tiny beside the largest

  bool is_alive() const { return life == Life::alive || life == Life::marking; }
  bool is_live() const { return is_alive() && !bystander; }
  bool is_whole() const { return absence == Absence::none; }
};

// Workers may fill their waits with background work, which they run again and again until a message comes. An operator
// is taken for that if most of those who run it never wait for a message.
std::set<std::string> find_fillers(const Observation& seen, std::set<std::string> fillers);

// `before` has one for each worker. Gaps that end in this window become usual only with `learn`.
std::vector<Member> update_members(const Observation& seen, std::vector<Member> before,
                                   const std::set<std::string>& fillers, bool learn, Nanos usual_step);

// How long the job takes to come round: a typical worker's longest run and longest wait.
Nanos step_of(std::span<const Member> members);

}  // namespace holdup::analysis
