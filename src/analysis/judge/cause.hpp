// Step 7: why the culprit is slow, from its vital signs, and whether a restart would help.
#pragma once

#include "analysis/judge/case.hpp"

namespace holdup::analysis {

bool loses_packets(const segment::Vitals& signs);
// The accused network that loses packets to or from this piece's machines, or null.
const Finding* lossy_network_at(const Case& now, PieceId piece);

// For how long its process was stopped or throttled, and with `or_queued` its thread also waited for a core. Nothing
// if that is not known.
std::optional<Nanos> time_stopped(const WorkerFacts& worker, bool or_queued);

// Whether a vital sign of its machine accounts for a worker's loss of this much time in the window.
bool is_short_of_machine(const Case& now, WorkerId id, Nanos lost, bool or_queued = true);
// Whether it spends far more of its runs off its core than the stage's workers usually do.
bool is_newly_blocked(const WorkerFacts& worker, const Stage& stage);
void learn_blocking(const Case& now, const std::string& op, Stage& stage);

// Whether a vital sign measures it, as time that the machine took from the work.
inline bool is_in_machine(Cause cause) {
  return cause == Cause::paused || cause == Cause::garbage_collection || cause == Cause::cpu_quota ||
         cause == Cause::cpu_contention || cause == Cause::memory;
}

// Sets the finding's cause and frame. Excess that is in a wait for an outside system becomes `slow_dependency`.
void find_cause(const Case& now, Finding& finding);

// One window's signs may be chance, so the cause that most of the latest windows have shown stays.
void follow_cause(const Case& now, const Finding& before, Finding& latest);

// For a window in which the job is well.
void learn_crowding(const Case& now, Past& next);

// Its like wait for cores much as it does, so nothing is known to be wrong with its machine.
inline bool is_crowded(const Finding& finding) { return finding.cause == Cause::unknown && finding.cause_part > 0; }

// A slow worker's events may be just those of one with more to do, or of one that waits for an outside system. Then the
// time is known to be lost in that worker, but nothing is known against its machine.
inline bool is_machine_unsure(const Finding& finding) {
  const bool uncounted =
      finding.cause == Cause::unknown && (finding.evidence.measure == "ns_per_run" || finding.unlike_work);
  return finding.culprit.kind == Trouble::slow_worker && finding.culprit.worker != kNobody &&
         (uncounted || finding.computes || finding.cause == Cause::blocked || finding.cause == Cause::more_work);
}

// `windows` is how long it has lasted.
bool restart_helps(const Finding& finding, int windows);

}  // namespace holdup::analysis
