#include "analysis/report/treatment.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "analysis/judge/cause.hpp"
#include "analysis/report/phrases.hpp"
#include "analysis/report/wording.hpp"

namespace holdup::analysis {

std::string runner_of(const Case& now, const Finding& finding) {
  const Culprit& culprit = finding.culprit;
  if (culprit.worker == kNobody && culprit.op.empty()) return place(culprit.process, culprit.host);
  const int worker = finding.witness.first;
  const segment::Names& names = now.members.at(worker).names;
  // Alerts quote the advice, and must not send anyone to a host that nothing is known against.
  const bool named_for_host = !names.host.empty() && names.process.find(names.host) != std::string::npos;
  const std::string where = !is_machine_unsure(finding) ? place_of(now, worker) : named_for_host ? "" : names.process;
  return where.empty() ? fmt::format("the process that runs {}", worker_name(now, worker)) : where;
}

std::string advice_for_all_machines(const Finding& finding) {
  struct Remedy {
    Cause cause;
    std::string_view suffered, advice;
  };
  static constexpr Remedy kRemedies[] = {
      {Cause::cpu_contention, "waited for a core", "Find what competes with them, or give them more cores."},
      {Cause::cpu_quota, "were throttled", "Raise their CPU quota."},
      {Cause::slow_core, "lost their core to the hypervisor", "Check their hosts' CPU credits, or use other hosts."},
      {Cause::memory, "waited for pages from disk", "Give them more memory."},
      {Cause::paused, "stood still", "Find what stops their processes."},
      {Cause::garbage_collection, "were paused by the collector", "Check their heaps."}};
  const auto* remedy = std::ranges::find(kRemedies, finding.cause, &Remedy::cause);
  if (remedy == std::end(kRemedies)) return "";
  return fmt::format("Most of the workers of {} {} for about {} of the time, and the work is no dearer. {}",
                     stage_phrase(finding.op), remedy->suffered, in_percent(finding.cause_part), remedy->advice);
}

Treatment treatment_of(const Case& now, const Finding& finding, int windows) {
  constexpr const char* kMayPass = "Such slowness may pass by itself, so restart it only if this lasts.";
  const std::string who = runner_of(now, finding), part = in_percent(finding.cause_part);
  const bool restart = restart_helps(finding, windows);
  if (finding.warming) {
    return {fmt::format("Give {} time: it has been slow since it began, and may still be warming up.", who),
            "A restart would begin that again."};
  }
  const auto unless_it_may_pass = [&](const std::string& advice) { return finding.may_pass ? kMayPass : advice; };
  switch (finding.cause) {
    case Cause::cpu_contention:
      if (finding.own_rival) {
        return {
            fmt::format("Spread the job's workers more evenly, or give {} more cores: it waited for one for {} of the "
                        "time, but gets as much CPU time as ever, so its own threads most likely compete.",
                        who, part),
            kNoRestart};
      }
      return {fmt::format("Find what competes with {}: it waited for a core for {} of the time.", who, part),
              unless_it_may_pass(fmt::format("Move {} or its rival.", who))};
    case Cause::cpu_quota:
      return {fmt::format("Raise the CPU quota of {}: it was throttled for {} of the time.", who, part), kNoRestart};
    case Cause::slow_core:
      if (restart)
        return {fmt::format("The core of {} has stayed slow.", who), fmt::format("Move {} to another machine.", who)};
      return {fmt::format("The core of {} is slow just now.", who),
              "A slow spell often passes, so move the process only if this lasts."};
    case Cause::blocked:
      return {
          fmt::format("Look at what {} calls in {}: it was blocked for {} of the time, as on a socket, lock or disk. "
                      "The events cannot tell whether that is an outside system or something in its own machine.",
                      op_phrase(finding.op), who, part),
          kNoRestart};
    case Cause::memory:
      return {fmt::format("Give {} more memory: it is waiting for pages from disk.", who), kNoRestart};
    case Cause::paused:
      return {fmt::format("Find what stops {}: the whole process stood still for {} of the time.", who, part),
              unless_it_may_pass("Moving the process may help.")};
    case Cause::garbage_collection:
      return {
          fmt::format("Check the heap of {}: its collector paused it for {} of the time.", who, part),
          unless_it_may_pass(restart ? "A restart helps for a while." : "That is too little for a restart to help.")};
    case Cause::more_work:
      return {
          fmt::format(
              "Look at how the work is divided: {} is on a core all that time, so it most likely has more to do.", who),
          kNoRestart};
    case Cause::stuck:
      return {fmt::format("Take a thread dump of {}: it is on a core, in a loop or on one record.", who),
              "A restart may replay that record."};
    default:
      if (is_crowded(finding)) {
        return {
            fmt::format("Give the job more cores: {} waited for one for {} of the time, and the others about as long.",
                        who, part),
            kNoRestart};
      }
      if (finding.computes) {
        return {fmt::format("Look at the input of {} in {}: each record takes more CPU time, while other work there "
                            "is as quick as ever.",
                            op_phrase(finding.op), who),
                kNoRestart};
      }
      if (finding.certain)
        return {fmt::format("Take a thread dump of {} to see where it is stuck.", who),
                "A restart may only repeat this."};
      if (finding.evidence.measure == "pause_us")
        return {fmt::format("Check {} for garbage collection, a CPU quota, or a call that blocks.", who)};
      if (restart || (finding.may_pass && finding.evidence.measure == "ns_per_record" && !finding.unlike_work))
        return {fmt::format("Check {}: the same work takes longer there.", who),
                restart ? fmt::format("If you find nothing, restart {}.", who) : kMayPass};
      return {
          fmt::format("Check {}. Nothing shows that the machine is at fault: the events cannot tell that from having "
                      "more to do, or "
                      "waiting for something.",
                      who)};
  }
}

}  // namespace holdup::analysis
