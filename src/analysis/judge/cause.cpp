#include "analysis/judge/cause.hpp"

#include "analysis/slice/outside.hpp"

namespace holdup::analysis {
namespace {

// In order of precedence, as a process that is stopped or throttled also shows in the signs after those.
constexpr std::array kCauses{Cause::paused, Cause::garbage_collection, Cause::cpu_quota, Cause::cpu_contention,
                             Cause::memory, Cause::slow_core,          Cause::blocked};
using Losses = std::array<std::optional<Nanos>, kCauses.size()>;

bool loses_packets(const segment::Vitals& signs) {
  return signs.retransmissions > 3 && ratio(*signs.retransmissions, signs.tcp_segments.value_or(0)) >= percent(1) / 4;
}

// The time that each cause took from the worker in this window.
Losses losses_of(const WorkerFacts& worker) {
  const segment::Vitals& signs = worker.vitals;
  Losses losses{signs.stopped_ns, signs.runtime_pause_ns, signs.throttled_ns, signs.run_queue_ns, {}, signs.steal_ns};
  if (signs.major_faults) losses[4] = scale(*signs.major_faults, kMajorFault, 1);
  if (signs.cpu_ns && signs.run_queue_ns) {
    losses[6] = std::max<Nanos>(0, worker.total(&WorkerSummary::busy) - *signs.cpu_ns - *signs.run_queue_ns);
  }
  return losses;
}

void find_in_worker(const Case& now, Finding& finding) {
  const WorkerFacts& worker = now.seen.workers.at(finding.witness.first);
  const Losses own = losses_of(worker);
  const Nanos busy = worker.total(&WorkerSummary::busy);
  const Evidence& evidence = finding.evidence;
  const Nanos lost = evidence.measure == "pause_us" ? evidence.value * kMicrosecond
                     : !evidence.measure.starts_with("ns_")
                         ? busy
                         : times(busy, beyond(evidence.value, std::max(evidence.typical, evidence.past)));
  // What its like lose too is no cause. A whole stage has no like.
  std::array<std::vector<Nanos>, kCauses.size()> like;
  for (const WorkerFacts& other : now.seen.workers) {
    const auto runs_it = [&](const OpUse& use) { return now.seen.ops[use.op] == finding.op; };
    if (&other == &worker || !finding.culprit.is_accused() || std::ranges::none_of(other.uses, runs_it)) continue;
    const Losses losses = losses_of(other);
    for (std::size_t i = 0; i < kCauses.size(); ++i) like[i].push_back(losses[i].value_or(0));
  }
  for (std::size_t i = 0; i < kCauses.size(); ++i) {
    if (!own[i] || *own[i] - low_median(like[i]) <= times(std::min(lost, kWindowLength), kExplains)) continue;
    finding.cause = kCauses[i];
    finding.cause_part = std::min(kOne, of_window(*own[i]));
    return;
  }
  // It was on a core all that time.
  if (!own.back()) return;
  if (finding.certain) {
    finding.cause = Cause::stuck;
  } else if (evidence.measure == "ns_per_record" && finding.culprit.is_accused()) {
    finding.cause = Cause::slow_core;
  }
}

// A frame may end in its operator, as "Class.method in parse". The commonest operator comes first.
std::string commonest_frame(const std::vector<std::string>& frames) {
  const auto op_of = [](std::string_view frame) { return frame.substr(std::min(frame.size(), frame.find(" in "))); };
  const auto samples = [&](const std::string& frame) {
    return std::pair(std::ranges::count(frames, op_of(frame), op_of), std::ranges::count(frames, frame));
  };
  return frames.empty() ? "" : *std::ranges::max_element(frames, {}, samples);
}

// A link that lacks bandwidth delays its messages unevenly, as they queue. Latency delays them all alike.
Cause cause_in_link(const Case& now, const Finding& finding) {
  const auto link = now.seen.links.find(finding.witness);
  if (link == now.seen.links.end()) return Cause::unknown;
  const LinkDelays& delays = link->second;
  const segment::Vitals& sender = now.seen.workers.at(delays.from).vitals;
  if (loses_packets(sender)) return Cause::packet_loss;
  if (finding.fitful && delays.woken_most >= kRetransmission)
    return sender.retransmissions ? Cause::unknown : Cause::packet_loss;
  if (finding.fitful || delays.woken + delays.queued < 2) return Cause::unknown;
  if (delays.woken_most <= times(delays.least, kNotable)) return Cause::latency;
  // So does a receiver that pauses, which only its vital signs can rule out.
  return time_stopped(now.seen.workers.at(delays.to), false) ? Cause::bandwidth : Cause::unknown;
}

}  // namespace

std::optional<Nanos> time_stopped(const WorkerFacts& worker, bool or_queued) {
  const segment::Vitals& signs = worker.vitals;
  if (!signs.stopped_ns && !signs.run_queue_ns) return std::nullopt;
  const Nanos queued = or_queued && !loses_packets(signs) ? signs.run_queue_ns.value_or(0) : 0;
  return signs.stopped_ns.value_or(0) + signs.runtime_pause_ns.value_or(0) +
         std::max(queued, signs.throttled_ns.value_or(0));
}

void find_cause(const Case& now, Finding& finding) {
  const Trouble kind = finding.culprit.kind;
  const bool in_work = kind == Trouble::slow_worker || kind == Trouble::slow_operator || kind == Trouble::skew;
  if (finding.culprit.in_network()) finding.cause = cause_in_link(now, finding);
  if (!in_work || finding.witness.first == kNobody) return;
  const bool outside = !split_op(finding.op).system.empty();
  if (kind == Trouble::skew || (finding.evidence.measure == "work_percent" && finding.evidence.past > 0 && !outside)) {
    finding.cause = Cause::more_work;
  } else if (finding.evidence.measure != "busy_percent") {
    find_in_worker(now, finding);
  }
  // A stop also falls in outside waits, and in a stage's only instance.
  const bool in_machine = finding.cause != Cause::unknown &&
                          std::ranges::count(std::span(kCauses).first(outside ? 3 : 6), finding.cause) > 0;
  if (in_machine && kind == Trouble::slow_operator && (finding.members == 1 || finding.on_one_machine)) {
    finding.culprit = {Trouble::slow_worker, finding.witness.first};
    finding.pieces = {finding.witness};
  } else if (in_machine && kind == Trouble::slow_operator && !outside) {
    finding.cause = Cause::unknown;  // one instance's signs say nothing of the whole
  } else if (outside && !in_machine && kind != Trouble::skew) {
    finding.culprit.kind = Trouble::slow_dependency;
    finding.cause = Cause::blocked;
  }
  const WorkerFacts& worker = now.seen.workers[finding.witness.first];
  if (finding.certain) {
    finding.frame = worker.vitals.frame;
  } else if (!in_machine || finding.cause == Cause::slow_core) {
    finding.frame = commonest_frame(worker.frames);
  }
}

bool restart_helps(const Finding& finding, int windows) {
  switch (finding.cause) {
    case Cause::cpu_contention:
    case Cause::garbage_collection:
    case Cause::paused:
      return true;
    case Cause::slow_core:
      return windows >= kLasting;
    case Cause::unknown:
      return finding.culprit.kind == Trouble::silent_worker ||
             ((finding.culprit.kind == Trouble::slow_worker ||
               (finding.culprit.kind == Trouble::slow_operator && finding.members == 1)) &&
              finding.evidence.measure == "ns_per_record");
    default:
      return false;
  }
}

}  // namespace holdup::analysis
