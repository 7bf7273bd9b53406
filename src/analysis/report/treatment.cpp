#include "analysis/report/treatment.hpp"

#include <fmt/format.h>

#include "analysis/judge/cause.hpp"
#include "analysis/report/phrases.hpp"

namespace holdup::analysis {

std::string runner_of(const Case& now, const Finding& finding) {
  const Culprit& culprit = finding.culprit;
  if (culprit.worker == kNobody && culprit.op.empty()) return place(culprit.process, culprit.host);
  const int worker = finding.witness.first;
  const std::string where = place_of(now, worker);
  return where.empty() ? fmt::format("the process that runs {}", worker_name(now, worker)) : where;
}

std::string treatment_of(const Case& now, const Finding& finding, int windows) {
  const std::string who = runner_of(now, finding), part = in_percent(finding.cause_part);
  const bool restart = restart_helps(finding, windows);
  switch (finding.cause) {
    case Cause::cpu_contention:
      return fmt::format("Move {}, or what competes with it: it waited for a core for {} of the time.", who, part);
    case Cause::cpu_quota:
      return fmt::format("Raise the CPU quota of {}: it was throttled for {} of the time. A restart will not help.",
                         who, part);
    case Cause::slow_core:
      return restart
                 ? fmt::format("Move {} to another machine: its core has stayed slow.", who)
                 : fmt::format(
                       "The core of {} is slow just now. Such spells often pass, so move it only if this lasts.", who);
    case Cause::blocked:
      return fmt::format(
          "Look at what {} calls in {}: it was blocked for {} of the time, as on a socket, lock or disk. A restart "
          "will not help.",
          op_phrase(finding.op), who, part);
    case Cause::memory:
      return fmt::format("Give {} more memory: it is waiting for pages from disk. A restart will not help.", who);
    case Cause::paused:
      return fmt::format("Find what stops {}: the whole process stood still for {} of the time. Moving it may help.",
                         who, part);
    case Cause::garbage_collection:
      return fmt::format("Check the heap of {}: its collector paused it for {} of the time. {}", who, part,
                         restart ? "A restart helps for a while." : "That is too little for a restart to help.");
    case Cause::more_work:
      return fmt::format(
          "Look at how the work is divided: {} is on a core all that time, so it most likely has more to do. A "
          "restart will not help.",
          who);
    case Cause::stuck:
      return fmt::format(
          "Take a thread dump of {}: it is on a core, in a loop or on one record. A restart may replay that record.",
          who);
    default:
      if (is_crowded(finding))
        return fmt::format(
            "Give the job more cores: {} waited for one for {} of the time, and the others about as long. A restart "
            "will not help.",
            who, part);
      if (finding.certain)
        return fmt::format("Take a thread dump of {} to see where it is stuck. A restart may only repeat this.", who);
      if (finding.evidence.measure == "pause_us")
        return fmt::format("Check {} for garbage collection, a CPU quota, or a call that blocks.", who);
      if (restart) return fmt::format("Check or restart {}: the same work takes longer there.", who);
      return fmt::format(
          "Check {}. Nothing shows that the machine is at fault: it may have more to do, or wait for something.", who);
  }
}

}  // namespace holdup::analysis
