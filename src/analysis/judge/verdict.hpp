// The judge. It starts from the symptom, and not from suspects, so `none` has to be earned:
//
//   phases           whether the job still does what it did
//   symptom          how the job is doing against its own past
//   elastic          what it means for workers to come and go
//   harm             whether it is worse for long enough to be no chance
//   stall            the root of waits that are overdue
//   excess           what each piece of the path took beyond its expected length
//   visits           whether a worker's excess stays with its machine, or moves with the work
//   newcomers        whether it is only warming up
//   hierarchy        the smallest things that explain that excess
//   scale            a stage that has lost workers
//   tcp_trouble      the hosts between which packets are lost or delayed
//   victims          the workers that only wait for those, or for another process
//   suspects         all of those, side by side
//   sequential_test  whether it is more than noise, and costs enough to matter
//   cause            why, and whether a restart helps
//   restarts         whether the job keeps starting again
//   lag              input that piles up
//   checkpoints      those that fail, or are not stored
//   planned_work     whether the job has said that it stops on purpose
//   recess           whether a stop is its habit
//   lull             whether it is only given little to do
//   incident         whether it is the fault that it was
//   confirmation     whether the job has lost time under it
//   learning         what joins the job's past
//   demand           whether it only rests, or has been given other work
//   change_of_pace   whether it may have become slower by its own design
//   clues            the line and the keys that lead to a fix
//
// This file puts them in order.
#pragma once

#include "analysis/judge/symptom.hpp"

namespace holdup::analysis {

inline constexpr std::size_t kMostNotes = 3;

struct Verdict {
  enum class Health { fine, slower, stopped, unknown };
  // What `cost` and the symptom's harm are parts of.
  enum class Loss { time, latency, input };

  Symptom symptom;
  Loss loss = Loss::time;
  Health health = Health::unknown;
  std::vector<Finding> findings;  // the verdict, and then the other culprits of its kind
  std::optional<Finding> second;  // a finding of another kind that holds too
  std::vector<Finding> notes;     // what stands out, but does little harm
  std::set<int> slow_workers;     // all that are suspects for their own work, named or not
  std::vector<Finding> weighed;   // every suspect of this window, accused or not
  Ratio cost = 0;                 // the part of the job's time that is lost to the findings
  bool fading = false;            // the latest window did not bear the verdict out
  bool falls_behind = false;      // its backlog keeps growing
  bool may_fall_behind = false;   // it has grown, but not yet for long
  bool in_recess = false;         // the job is in a stop or a burst that it has always had
  bool in_interlude = false;      // and it is in operators of its own
  bool may_be_routine = false;    // its harm may be its own way, such as a first checkpoint or a change of pace
  bool awaits_input = false;      // only the end of a lull can show whether its fault is over, so none is named
  bool has_run_dry = false;       // its input only trickles, and that is not its habit
  bool keeps_up = false;          // it is slower only in its latency, or for want of input
  bool catches_up = false;        // its harm is the backlog that a fault has left, so there is nothing to find
  bool abstained = false;
  std::int64_t failed_checkpoints = 0;  // in a row
  std::optional<PlannedUse> planned;    // the planned work that holds the job up, as an interlude
  Past next;

  // The finding is a fault that the job had when its interlude began.
  bool hides_a_fault() const { return in_interlude && !next.incident.standing; }
};

Verdict reach_verdict(const Case& now);
// For a window that cannot be judged: no finding. If the judge itself failed, the past starts afresh.
Verdict abstain(const Case& now);

}  // namespace holdup::analysis
