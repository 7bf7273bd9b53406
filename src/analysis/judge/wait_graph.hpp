// Who waits for whom at a window's end: what the searches for a stall's root have in common.
//
// A worker is *blocked by* another if its wait names that worker, or names a message that the worker has not sent. A
// wait that names a message which was sent points at the link instead. A wait that names nothing may be for anything,
// so whatever is concluded from one is a guess.
#pragma once

#include "analysis/judge/symptom.hpp"
#include "analysis/window/blockers.hpp"

namespace holdup::analysis {

// A process that stops takes up to two slices with it. Whatever begins further than this from the start of a silence is
// of another moment.
inline constexpr Nanos kSameMoment = 3 * kSliceLength;

inline Nanos silence_of(const Member& member) { return member.silent_slices * kSliceLength; }

class WaitGraph {
 public:
  WaitGraph(const Case& now, const Symptom& symptom);

 protected:
  using Doing = segment::Activity;

  const WorkerSummary& last(WorkerId id) const { return seen_.workers.at(id).last(); }
  // For how long it has. If it is blocked, its timers do not count as ends.
  Nanos waiting(WorkerId id) const;
  // The time since it last gave any sign of progress that it regularly gives; or 0 if it has no such sign.
  static Nanos quiet_for(const Member& member);
  // The part of the window in which it was busy, or waited on a worker or a group.
  Ratio occupied(WorkerId id) const;
  bool halted(WorkerId id) const { return symptom_.halted.contains(now_.members.at(id).crew); }
  // For how long a silent worker's crew has halted, or another worker has waited for it; or 0 if that began earlier.
  Nanos halt_in_silence(WorkerId id) const;
  Nanos wait_in_silence(WorkerId id) const;
  bool is_missed_in_silence(WorkerId id) const { return halt_in_silence(id) + wait_in_silence(id) > 0; }
  bool is_overdue(const Rhythm& rhythm) const;
  // Whether some worker of its crew has stopped marking outputs.
  bool misses_outputs(WorkerId id) const { return short_of_outputs_.contains(now_.members[id].crew); }
  bool is_truant(WorkerId id) const;
  // The worker that this one has long been blocked by.
  std::optional<WorkerId> blocker(WorkerId id) const { return blockers_[id]; }
  // The same, if that is overdue, keeps results from coming, and is for a worker that has nothing to do.
  std::optional<WorkerId> unanswered_by(WorkerId id) const;
  // Whether a message was sent that its wait names, or that it usually takes at this point.
  bool awaits_a_message(WorkerId id) const;

  const Case& now_;
  const Observation& seen_;
  const Symptom& symptom_;
  std::vector<WorkerId> workers_;      // that have begun, bystanders aside
  std::vector<WorkerId> swamped_;      // they newly have no time to spare, so others may be held back
  std::map<WorkerId, Nanos> awaited_;  // for how long each has blocked another
  Blockers blockers_;

 private:
  std::set<WorkerId> short_of_outputs_;  // crews
};

}  // namespace holdup::analysis
