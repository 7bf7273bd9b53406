#include "analysis/report/teller.hpp"
#include "analysis/slice/outside.hpp"

namespace holdup::analysis {
namespace {

constexpr const char* kCheckFetches = "Fetches are slow: check the system that feeds the job, and the way to it.";

class LagTeller : Teller {
 public:
  explicit LagTeller(const Teller& teller) : Teller(teller) {}

  Words write() const {
    if (evidence_.measure == "backlog_growth") return backlog();
    if (evidence_.measure == "event_time_lost_ms") return event_time();
    if (evidence_.measure == "reply_ms") return replies();
    if (evidence_.measure == "upload_ms") return upload();
    if (evidence_.measure == "failed_checkpoints") return failed_checkpoints();
    if (evidence_.measure == "behind_ms") return catching_up();
    return {fmt::format("{} No one thing accounts for it. Its time goes to {}.", describe_symptom(verdict_),
                        where_time_went(now_)),
            "Restart nothing on this evidence. Look for what all workers share: a deploy, the input, a collector "
            "or a service."};
  }

 private:
  std::string sources_wait() const {
    return culprit_.worker == kNobody ? "Its sources wait" : capitalised_worker(now_, culprit_.worker) + " waits";
  }

  Words backlog() const {
    const std::string grows =
        fmt::format("The job is falling behind its input: its backlog grows by {} records a second{}.", evidence_.value,
                    evidence_.typical > 0 ? fmt::format(", while it reads {}", evidence_.typical) : "");
    if (culprit_.kind == Trouble::starved) {
      return {fmt::format("{} {} reads nothing, though it has the most to read.", grows,
                          capitalised_worker(now_, culprit_.worker)),
              fmt::format(
                  "Check why {} has stopped fetching: its connection, its partitions, and the system that feeds it.",
                  located(now_, culprit_.worker))};
    }
    const std::string_view system = split_op(finding_.op).system;
    if (!system.empty() && now_.seen.workers.at(finding_.witness.first).vitals.backlog) {
      return {
          fmt::format("{} {} for {} most of the time, though there is more to read.", grows, sources_wait(), system),
          kCheckFetches, kNoRestart};
    }
    if (finding_.op.empty()) {
      return {fmt::format("{} Its time goes to {}.", grows, where_time_went(now_)),
              "Give it more workers, or less input.", kNoRestart};
    }
    return {fmt::format("{} Its {} is the limit{}.", grows, op(), on_path(",")),
            system.empty() ? fmt::format("Give {} more workers, or make it cheaper.", stage())
                           : fmt::format("Make fewer or quicker calls to {}, or more at once.", system),
            kNoRestart};
  }

  Words event_time() const {
    if (culprit_.kind == Trouble::starved) {
      return {fmt::format("The job's input comes ever later: its event time has lost {} on the clock, though the job "
                          "reads all that arrives.",
                          duration(evidence_.value * kMillisecond)),
              "Check the job or the system that produces the input.", kNoRestart};
    }
    return {
        fmt::format(
            "The job is falling behind its input: its event time has lost {} on the clock. {} for {} most of the time.",
            duration(evidence_.value * kMillisecond), sources_wait(), split_op(finding_.op).system),
        kCheckFetches, kNoRestart};
  }

  Words replies() const {
    const std::string who = culprit_.worker == kNobody ? fmt::format("Operator {}", split_op(finding_.op).op)
                                                       : capitalised_worker(now_, culprit_.worker);
    return {fmt::format("{} waits {} for answers to asynchronous requests, where {} is usual, so results come late.",
                        who, duration(evidence_.value * kMillisecond),
                        evidence_.typical == 0 ? "under 1 ms" : duration(evidence_.typical * kMillisecond)),
            "Check the system that it calls, its client, and the way to it.", kNoRestart};
  }

  Words upload() const {
    const std::string who = culprit_.worker == kNobody
                                ? fmt::format("{} workers have been storing their parts", finding_.members)
                                : capitalised_worker(now_, culprit_.worker) + " has been storing its part";
    return {fmt::format("{} of a checkpoint for {}{}.", who, waited(),
                        evidence_.typical == 0
                            ? ""
                            : fmt::format(", where {} is usual", duration(evidence_.typical * kMillisecond))),
            "Check the checkpoint storage, and the way to it.",
            "A restart now would go back to the last whole checkpoint."};
  }

  Words failed_checkpoints() const {
    const std::string failed = evidence_.value == 1
                                   ? "The job's last checkpoint has failed"
                                   : fmt::format("The job's last {} checkpoints have failed", evidence_.value);
    const std::string no_restart = " A restart now would go back to the last whole checkpoint.";
    if (culprit_.kind != Trouble::slow_dependency) {
      return {failed + ", by a time-out or because a worker declined to take part.",
              "Read the reason in the engine's log." + no_restart};
    }
    return {failed + ", with an error in writing the state.",
            "Check the checkpoint storage: its space, its permissions and the way to it." + no_restart};
  }

  Words catching_up() const {
    return {fmt::format("{} {} is working off a backlog, from when it fell behind.", describe_symptom(verdict_),
                        capitalised_worker(now_, finding_.witness.first)),
            "Let it catch up. A restart would only add to the backlog."};
  }
};

}  // namespace

Words tell_of_lag(const Teller& teller) { return LagTeller(teller).write(); }

}  // namespace holdup::analysis
