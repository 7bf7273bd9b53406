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
  int windows = 0;   // in which it has happened, up to kRegular
  bool known = false;
  int beats = 0;       // long gaps in a row that were as long as usual, up to kRegular
  bool blind = false;  // the worker's events were lacking in the last window

  static constexpr int kRegular = 3;
  // The time before it first happens counts as a gap, up to this.
  static constexpr int kFirstSlices = 63;

  // It happened in each slice in which one of `counts` is above 0. A gap in the events is none in the rhythm.
  void add(const WorkerFacts& worker, std::initializer_list<std::int64_t WorkerSummary::*> counts, bool learn,
           bool whole);
  Nanos since() const { return gap * kSliceLength; }
  Nanos usual() const { return usual_ms * kMillisecond; }
  // What has happened once or twice need not happen again.
  bool is_regular() const { return windows == kRegular; }
  // What happens seldom and at random, as alerts do, is never due.
  bool is_steady() const { return usual() < 2 * kWindowLength || beats > 1; }

  // There are several for each worker, so each is packed as one number: a small one if it has never happened.
  template <class Packer>
  void msgpack_pack(Packer& packer) const {
    packer.pack(known ? static_cast<std::uint64_t>(gap) << 27U | static_cast<std::uint64_t>(usual_ms) << 7U | 64U |
                            static_cast<std::uint64_t>(beats) << 3U | static_cast<std::uint64_t>(windows) << 1U |
                            (blind ? 1U : 0U)
                      : static_cast<std::uint64_t>(gap));
  }
  void msgpack_unpack(const msgpack::object& object) {
    const auto bits = object.as<std::uint64_t>();
    *this = bits <= kFirstSlices ? Rhythm{static_cast<int>(bits)}
                                 : Rhythm{static_cast<int>(std::min<std::uint64_t>(bits >> 27U, kMostSlices)),
                                          static_cast<int>(bits >> 7U & 0xFFFFFU),
                                          static_cast<int>(bits >> 1U & 3U),
                                          true,
                                          static_cast<int>(bits >> 3U & 3U),
                                          (bits & 1U) != 0};
  }
};

struct Habits {
  bool source = false;  // it waits for outside input or a timer, and sends
  bool receives = false, takes_tasks = false;
  Rhythm heard, outputs, input, entries;
  int run_ms = 0, wait_ms = 0;              // its longest lately
  int brisk = 0;                            // windows in a row in which it worked, and had no long run or wait
  Ratio usual_sent = 0, usual_outputs = 0;  // in a window
  Ratio usual_busy = 0;
  Ratio usual_records = 0;            // in a window, if it is a source or marks outputs
  std::vector<std::uint32_t> groups;  // the last few that it entered

  // What a new launch's worker takes over.
  Habits after_restart() const {
    return {.usual_sent = usual_sent,
            .usual_outputs = usual_outputs,
            .usual_busy = usual_busy,
            .usual_records = usual_records};
  }
  MSGPACK_DEFINE(source, receives, heard, outputs, input, entries, run_ms, wait_ms, brisk, usual_sent, usual_outputs,
                 usual_busy, usual_records, groups, takes_tasks)
};

// Workers may fill their waits with background work, which they run again and again until a message comes. An operator
// is taken for that if most of those who run it never wait for a message. One that used to wait has only got behind.
std::set<std::string> find_fillers(const Observation& seen, std::span<const Member> before,
                                   std::set<std::string> fillers);

// Adds the window to the habits of `members`, as `update_members` gave them. Gaps that end in it become usual only with
// `learn`.
std::vector<Member> update_habits(const Observation& seen, const std::set<std::string>& fillers, bool learn,
                                  Nanos usual_step, std::vector<Member> members);

// How long the workers on the path take to come round, or 0 if it lies on none.
Nanos step_on_path(const PathFacts& path, std::span<const Member> members);

// How long the job takes to come round: a typical worker's longest run and longest wait. Workers that are seldom woken
// do not count, while the job goes on without them.
Nanos step_of(std::span<const Member> members, Nanos on_path);

}  // namespace holdup::analysis
