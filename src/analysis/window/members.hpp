// What is known of each worker once a window is joined to those before it: whether its events are all there, how long
// it has been quiet, and what is usual for it.
#pragma once

#include "analysis/window/habits.hpp"

namespace holdup::analysis {

// One letter for each worker, in a report's `state.lives`. Every engine reads and writes these.
enum class Life : char { unborn = 'u', alive = 'a', marking = 'm', ended = 'e' };

struct Member : Habits {
  enum class Absence { none, silent, dropped };

  // These pass from report to report.
  std::uint32_t incarnations = 0;  // that are alive
  int silent_slices = 0;           // in a row, up to the window's end
  bool heard_in_silence = false;   // so only its telemetry had stopped
  WorkerId crew = kNoPeer;         // as `join_crews` gives it
  bool left_over = false;          // its life is one of the launch before, whose place has yet to be taken
  Ratio earlier_cost = 0;      // as a multiple of its like's, at best, in the work that an on-demand job has left; or 0
  std::int64_t in_flight = 0;  // how many of its messages may still be received
  int unseen_for = 0;          // windows since it had events or was heard from, up to kMissedWindows
  int ran_unrecorded = 0;      // in how many windows, up to two, as the others' events show
  Ratio overtime = 0;          // in windows, as judge/measures/overtime.hpp explains
  std::int64_t unclaimed = 0;  // so many of `in_flight` have shown no sign of being on their way
  int unclaimed_for = 0;       // in so many windows
  std::int64_t surplus = 0;    // how many more of its messages have come in its silence than were on their way
  MSGPACK_DEFINE(MSGPACK_BASE(Habits), incarnations, silent_slices, heard_in_silence, crew, left_over, earlier_cost,
                 in_flight, unseen_for, ran_unrecorded, overtime, unclaimed, unclaimed_for, surplus)

  Life life = Life::unborn;  // at the window's end
  int written_off = 0;       // windows for which reports have listed it as silent, if the judge takes it to have left
  segment::Names names;
  Absence absence = Absence::none;
  Ratio busy = 0, filling = 0;  // of the window: at its work, and in background work that a message ends
  bool reborn = false;          // it began again in this window
  int process = -1, host = -1;  // numbered; -1 if it has no name
  bool feeds_outputs = true;    // its crew marks outputs, or no crew does
  bool bystander = false;       // its crew marks none, and is tiny beside the largest

  // It leaves its elastic job without an `end`. With no `windows` it is no longer listed either.
  void write_off(int windows) {
    written_off = windows;
    life = Life::ended;
    absence = Absence::none;
    silent_slices = 0;
    heard_in_silence = left_over = false;
  }
  bool is_alive() const { return life == Life::alive || life == Life::marking; }
  // By its own word, and nothing shows that it still runs.
  bool has_ended() const { return life == Life::ended && written_off == 0 && ran_unrecorded < 2; }
  bool may_be_heard_from() const { return (in_flight > 0 || ran_unrecorded > 0) && unseen_for < kMissedWindows; }
  bool is_live() const { return is_alive() && !bystander; }
  bool is_whole() const { return absence == Absence::none; }
};

// Sets each one's `process` and `host`.
void number_places(std::vector<Member>& members);
// A crew goes by its first worker, who may no longer be among them.
void rename_crews(std::vector<Member>& members);

// It is not known to be in its elastic job, and has a row only because other workers' events name it.
bool is_stranger(const Observation& seen, WorkerId id, const Member& member);

// `before` has one for each worker.
std::vector<Member> update_members(const Observation& seen, std::vector<Member> before);

}  // namespace holdup::analysis
