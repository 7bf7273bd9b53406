#include "analysis/judge/doubts.hpp"
#include "analysis/report/teller.hpp"

namespace holdup::analysis {
namespace {

class StallTeller : Teller {
 public:
  explicit StallTeller(const Teller& teller) : Teller(teller) {}

  Words write() const {
    if (culprit_.kind == Trouble::silent_worker) return silent_worker();
    if (culprit_.kind == Trouble::starved) return starved();
    return culprit_.kind == Trouble::restarting ? restarting() : stalled();
  }

 private:
  const char* extent() const { return verdict_.symptom.stopped ? "The job is stalled" : "Part of the job is cut off"; }

  Words silent_worker() const {
    if ((now_.seen.spec.is_elastic() || !find_lost_pipelines(now_).empty()) && verdict_.symptom.halted.empty()) {
      return {fmt::format("The job seems to have lost {}, which has sent neither events nor messages for {}.",
                          located(now_, culprit_.worker), waited()),
              fmt::format("Check whether {} is frozen, dead or cut off.", runner()),
              "If it is, and nothing takes its place, restart it."};
    }
    return {fmt::format("{} has sent neither events nor messages for {}, and the job waits for it.",
                        capitalised_worker(now_, culprit_.worker), waited()),
            fmt::format("Check whether {} is frozen, dead or cut off.", runner()), "If it is, restart it."};
  }

  // For each call that the group's members are in, the first such member.
  std::vector<std::string> members_calls() const {
    constexpr std::size_t kMostCalls = 4;
    std::set<OpId> calls;
    std::vector<std::string> phrases;
    for (const WorkerId id : now_.seen.ids()) {
      const WorkerSummary& last = now_.seen.workers[id].last();
      const std::string& call = now_.seen.ops.at(last.op);
      if (last.activity == segment::Activity::wait_group && last.peer == finding_.detail.at(0) && !call.empty() &&
          phrases.size() < kMostCalls && calls.insert(last.op).second)
        phrases.push_back(fmt::format("{} is in {}", name(static_cast<int>(id)), op_phrase(call)));
    }
    return phrases;
  }

  Words stalled() const {
    if (!finding_.cycle.empty()) {
      std::vector<std::string> names;
      names.reserve(finding_.cycle.size());
      for (const int worker : finding_.cycle) names.push_back(name(worker));
      return {
          fmt::format("The job is deadlocked: {} have waited on one another for {}.", fmt::join(names, ", "), waited()),
          "No one machine is at fault. Take stack dumps of these workers.", "Then restart the whole job."};
    }
    if (culprit_.worker == kNobody) {
      if (const std::vector<std::string> calls = members_calls(); calls.size() > 1) {
        return {fmt::format("The job is stalled: for {}, the members of group {} have been in different calls: {}.",
                            waited(), finding_.detail.at(0), fmt::join(calls, ", ")),
                "Find which of them took another branch, or has another number of batches."};
      }
      return {
          fmt::format(
              "The job is stalled: its workers have all been in collectives for {}, and that of group {} does not end.",
              waited(), finding_.detail.at(0)),
          "Take stack dumps of the members, and check that all made the same call. If so, check the network between "
          "them."};
    }
    if (culprit_.to == kNobody && finding_.guessed) {
      return {fmt::format("{}: for {}, workers have waited for {}, which has nothing to do.", extent(), waited(),
                          name(culprit_.worker)),
              fmt::format("Find what {} is waiting for: input, a message that was lost, or a signal that never came.",
                          located(now_, culprit_.worker))};
    }
    if (culprit_.to == kNobody && is_stranger(now_.seen, culprit_.worker, now_.members.at(culprit_.worker))) {
      return {fmt::format("{}: for {}, workers have waited on {}, which is not known to be in the job.", extent(),
                          waited(), name(culprit_.worker)),
              fmt::format("Find whether {} has left, has not started, or cannot reach holdup.", name(culprit_.worker))};
    }
    if (culprit_.to == kNobody && finding_.detail.empty()) {
      return {
          fmt::format("The job is stalled: for {}, workers have waited on {}, which has ended.", waited(),
                      name(culprit_.worker)),
          fmt::format("Find why {} ended early. The others are only waiting for it.", located(now_, culprit_.worker))};
    }
    if (culprit_.to == kNobody) {
      const WorkerSummary& last = now_.seen.workers.at(culprit_.worker).last();
      const std::string instead = last.peer == finding_.detail.at(0) ? op_phrase(now_.seen.ops.at(last.op))
                                                                     : fmt::format("one of group {}", last.peer);
      const std::string did = now_.members.at(culprit_.worker).life == Life::ended ? "ended without entering"
                              : last.activity == segment::Activity::wait_group ? "has not entered: it is in " + instead
                                                                               : "has not entered";
      return {fmt::format("The job is stalled: for {}, the members of group {} have waited in a collective that {} {}.",
                          waited(), finding_.detail.at(0), name(culprit_.worker), did),
              fmt::format("Find why {} skipped it, as when it has fewer batches or took another branch. The others are "
                          "only waiting for it.",
                          located(now_, culprit_.worker))};
    }
    const std::string what = finding_.detail.empty()
                                 ? "messages"
                                 : fmt::format("message {} on channel {}", finding_.detail.at(1), finding_.detail[0]);
    return {fmt::format("{}: for {}, {} has not received {} from {}.", extent(), waited(), name(culprit_.to), what,
                        name(culprit_.worker)),
            fmt::format("Check the connection from {} to {}{}.", located(now_, culprit_.worker),
                        located(now_, culprit_.to), finding_.detail.empty() ? ", and the way back" : "")};
  }

  // Its only sources also take their workers' answers, and none of them tells a backlog.
  bool may_hold_work_back() const {
    return std::ranges::all_of(now_.seen.ids(), [&](WorkerId id) {
      const Member& member = now_.members[id];
      return !now_.seen.workers[id].vitals.backlog && (member.receives || member.usual_sent == 0);
    });
  }

  Words starved() const {
    if (evidence_.measure == "waited_ms" && may_hold_work_back()) {
      return {fmt::format("{} has given out no work for {}. The events do not show whether it lacks input or holds "
                          "the work back.",
                          culprit_.worker == kNobody ? "The job's driver" : capitalised_worker(now_, culprit_.worker),
                          waited()),
              "Check what feeds the job. If input is waiting there, take a thread dump of the driver."};
    }
    if (culprit_.worker == kNobody) {
      return {fmt::format("The job's input has stopped or collapsed: its sources have given next to nothing for {}.",
                          waited()),
              "Check what feeds the job.",
              "A restart will not help, unless input is waiting there and the sources have "
              "stopped fetching it."};
    }
    if (evidence_.measure == "watermark_lag_ms") {
      return {fmt::format("{} has held the watermark back for {}, and the job's outputs wait for it.",
                          capitalised_worker(now_, culprit_.worker), waited()),
              fmt::format("Look for a quiet partition among those that {} reads. If one may be idle, let the job go on "
                          "without it.",
                          located(now_, culprit_.worker)),
              kNoRestart};
    }
    return {fmt::format("{} has given nothing for {}, and the job's outputs wait for it.",
                        capitalised_worker(now_, culprit_.worker), waited()),
            fmt::format("Check the input of {}. If that may be idle, let the job go on without it.",
                        located(now_, culprit_.worker)),
            "A restart will not help, unless input is waiting there and it has stopped fetching."};
  }

  Words restarting() const {
    const std::string lost = place(culprit_.process, culprit_.host);
    if (evidence_.measure == "managers_word")
      return {now_.seen.spec.down_reason, "Find the cause in the job's logs, and start it again or cancel it."};
    if (evidence_.measure == "deaths") {
      return {fmt::format("The job keeps losing workers and replacing them: it has done so {} times in a row.",
                          evidence_.value),
              "Find in the job's logs why they die.", "Another restart will not help."};
    }
    if (evidence_.value < kRestarts && lost.empty()) {
      return {fmt::format("The job failed{}, and has not come back.",
                          finding_.frame.empty() ? "" : " with " + finding_.frame),
              "Find the failure in the job's logs. If nothing restarts the job, it stays down."};
    }
    if (evidence_.value < kRestarts) {
      return {fmt::format("The job lost {}, and has not come back.", lost),
              fmt::format("Bring {} back, or give the job another place to run.", lost)};
    }
    return {fmt::format("The job keeps starting again: it has done so {} times in a row, each time within a minute.{}",
                        evidence_.value,
                        !lost.empty()            ? fmt::format(" It lost {}.", lost)
                        : finding_.frame.empty() ? ""
                                                 : fmt::format(" It failed with {}.", finding_.frame)),
            fmt::format("Find the failure in the job's logs{}.", lost.empty() ? "" : ", first in those of " + lost),
            "Another restart will not help."};
  }
};

}  // namespace

Words tell_of_stall(const Teller& teller) { return StallTeller(teller).write(); }

}  // namespace holdup::analysis
