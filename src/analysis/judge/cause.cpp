#include "analysis/judge/cause.hpp"

#include "analysis/judge/machines.hpp"
#include "analysis/slice/outside.hpp"

namespace holdup::analysis {
namespace {

// In order of precedence, as a process that is stopped or throttled also shows in the signs after those.
constexpr std::array kCauses{Cause::paused, Cause::garbage_collection, Cause::cpu_quota, Cause::cpu_contention,
                             Cause::memory, Cause::slow_core,          Cause::blocked};
constexpr std::size_t kOfProcess = 3;  // the first so many befall a whole process
constexpr std::size_t rank_of(Cause cause) { return std::ranges::find(kCauses, cause) - kCauses.begin(); }
constexpr std::size_t kPaused = rank_of(Cause::paused), kContention = rank_of(Cause::cpu_contention),
                      kBlocked = rank_of(Cause::blocked);
using Losses = std::array<std::optional<Nanos>, kCauses.size()>;

// The time that each cause took from the worker in this window.
Losses losses_of(const WorkerFacts& worker) {
  const segment::Vitals& signs = worker.vitals;
  Losses losses{signs.stopped_ns, signs.runtime_pause_ns, signs.throttled_ns, signs.run_queue_ns, {}, signs.steal_ns};
  if (signs.major_faults) losses[rank_of(Cause::memory)] = scale(*signs.major_faults, kMajorFault, 1);
  if (signs.cpu_ns && signs.run_queue_ns) {
    losses.back() = std::max<Nanos>(0, worker.total(&WorkerSummary::busy) - *signs.cpu_ns - *signs.run_queue_ns);
  }
  return losses;
}

// Steal time is the core's, and takes nothing from a thread that is asleep. One that is awake gets a tenth at least.
Nanos most_stolen(const WorkerFacts& worker) {
  const segment::Vitals& signs = worker.vitals;
  return signs.cpu_ns ? scale(*signs.cpu_ns + signs.run_queue_ns.value_or(0), 10, 1) : kWindowLength;
}

std::optional<Ratio> blocked_part(const WorkerFacts& worker) {
  const std::optional<Nanos> blocked = losses_of(worker)[kBlocked];
  return blocked ? std::optional(ratio(*blocked, worker.total(&WorkerSummary::busy))) : std::nullopt;
}

// On its core, or blocked within a run.
Nanos time_worked(const WorkerFacts& worker) {
  return worker.vitals.cpu_ns.value_or(0) + losses_of(worker)[kBlocked].value_or(0);
}

// In this window. A worker that has always been slower than its like loses that too, unless it has just got worse.
Nanos time_lost(const WorkerFacts& worker, const Evidence& evidence) {
  const Nanos busy = worker.total(&WorkerSummary::busy);
  if (evidence.measure == "pause_us") return std::min(evidence.value * kMicrosecond, kWindowLength);
  if (!evidence.measure.starts_with("ns_")) return busy;
  const bool worse = evidence.like == 0 || evidence.value >= times(evidence.past, kGross);
  return times(busy, beyond(evidence.value, std::max(evidence.typical, worse ? evidence.past : 0)));
}

// What the witness's like lose too is no cause. Those on its own machine may share its fault, so the like are
// those furthest from it. A whole stage has none, and is taken to wait for cores, and to block
// for each record, as it usually does.
std::array<Nanos, kCauses.size()> losses_of_like(const Case& now, const Finding& finding) {
  const Member& member = now.members[finding.witness.first];
  const WorkerFacts& witness = now.seen.workers[finding.witness.first];
  const Losses own = losses_of(witness);
  enum Distance { same_process, same_host, elsewhere };
  std::map<Distance, std::array<std::vector<Nanos>, kCauses.size()>> like;
  const auto op = static_cast<OpId>(std::ranges::find(now.seen.ops, finding.op) - now.seen.ops.begin());
  const auto runs_it = [op](const OpUse& use) { return use.op == op; };
  for (WorkerId id = 0; id < now.members.size() && finding.culprit.is_accused(); ++id) {
    const Member& other = now.members[id];
    if (&other == &member || std::ranges::none_of(now.seen.workers[id].uses, runs_it)) continue;
    Losses losses = losses_of(now.seen.workers[id]);
    // A thread that works more waits for its core more often.
    if (const Nanos worked = time_worked(now.seen.workers[id]); losses[kContention] && worked > 0)
      losses[kContention] = scale(*losses[kContention], std::max(worked, time_worked(witness)), worked);
    // Where processes have no names, equal stops show which workers share one.
    const bool together = member.process != kNobody ? other.process == member.process
                                                    : time_stopped(witness, false) > kScheduling &&
                                                          std::ranges::equal(std::span(losses).first(kOfProcess),
                                                                             std::span(own).first(kOfProcess));
    const Distance distance = together                                              ? same_process
                              : member.host != kNobody && other.host == member.host ? same_host
                                                                                    : elsewhere;
    for (std::size_t i = distance == same_process ? kOfProcess : 0; i < kCauses.size(); ++i)
      like[distance][i].push_back(losses[i].value_or(0));
  }
  std::array<Nanos, kCauses.size()> typical{};
  typical[kContention] = times(witness.vitals.cpu_ns.value_or(0), now.before.usual_crowding);
  if (const auto stage = now.before.stages.find(finding.op); stage != now.before.stages.end())
    typical[kBlocked] =
        times(witness.total(&WorkerSummary::busy) - time_lost(witness, finding.evidence), stage->second.usual_blocked);
  if (!like.empty())
    std::ranges::transform(like.rbegin()->second, typical.begin(), [](auto& all) { return low_median(all); });
  return typical;
}

// A slow core slows all that runs on it. Heavier work is in some operators, and spares others.
bool spares_other_work(const Case& now, const Finding& finding) {
  const WorkerId id = finding.witness.first;
  // The costs are the last window's, which must have had the fault too.
  const auto track =
      std::ranges::find_if(now.before.tracks, [&](const Track& t) { return t.finding().overlaps(finding); });
  if (track == now.before.tracks.end()) return false;
  // A short operator's cost varies, so one window does not undo what the last showed.
  const Ratio most = times(finding.slowness, track->finding().computes ? percent(75) : kAlike);
  Nanos usual = 0, spared = 0;
  bool spares_records = false;
  for (const auto& [op, stage] : now.before.stages) {
    const auto found = stage.instances.find(id);
    if (!split_op(op).system.empty() || stage.usual_workers < 2 || found == stage.instances.end()) continue;
    const Instance& instance = found->second;
    const Nanos time = stage.usual_busy / stage.usual_workers;
    // It may have been timed before the fault.
    if (instance.cost == 0 || instance.age > now.span) continue;
    usual += time;
    if (op == finding.op || time < kWindowLength / 200 || log_of(ratio(instance.cost, stage.usual_cost)) >= most)
      continue;
    spares_records |= stage.counts_records;
    // A worker that is behind gets larger batches, which are cheaper, and handles messages with no waking up.
    const Nanos run = scale(stage.usual_cost, stage.usual_size, 1'000'000);
    spared += instance.size <= times(stage.usual_size, kGross) && run >= kMillisecond / 10 ? time : 0;
  }
  // Heavier records slow every operator that takes them. And one that takes little time for them may only read them.
  return spared > (spares_records ? usual / 5 : 0);
}

// A worker's time is known to have gone on its core only if the window's signs are those of its slow runs. It may have
// had nothing to do, or be in another part of a long run than that in which it was blocked.
bool shows_its_runs(const Case& now, const Finding& finding) {
  const WorkerFacts& worker = now.seen.workers[finding.witness.first];
  const auto runs_it = [&](const OpUse& use) { return now.seen.ops[use.op] == finding.op && use.busy >= kScheduling; };
  const auto was_blocked = [&](const Track& track) {
    return track.finding().cause == Cause::blocked && track.finding().overlaps(finding);
  };
  const bool is_long = std::max(worker.longest_run(), now.seen.running_for(worker)) > kPatience;
  return std::ranges::any_of(worker.uses, runs_it) && !(is_long && std::ranges::any_of(now.before.tracks, was_blocked));
}

void find_in_worker(const Case& now, Finding& finding) {
  const WorkerFacts& worker = now.seen.workers.at(finding.witness.first);
  const Losses own = losses_of(worker);
  const Evidence& evidence = finding.evidence;
  // A run that is given all the CPU time that it usually needs, and much more, does not lack a core.
  if (finding.certain && own.back() &&
      worker.vitals.cpu_ns.value_or(0) - worker.vitals.runtime_pause_ns.value_or(0) >=
          std::max(times(kWindowLength, kAlike), times(evidence.typical * kMillisecond, kOverdue))) {
    finding.cause = Cause::stuck;
    return;
  }
  if (own == Losses()) return;
  const auto like = losses_of_like(now, finding);
  const Nanos stolen = std::max<Nanos>(0, worker.vitals.steal_ns.value_or(0) - like[rank_of(Cause::slow_core)]);
  // Where all wait for cores longer than they work, one waits somewhat longer by chance, and moving it would not help.
  const bool crowded =
      own.back() &&
      like[kContention] >= std::max(kScheduling, std::min(*worker.vitals.cpu_ns, times(kWindowLength, kExplains)));
  const Nanos least =
      std::max(times(time_lost(worker, evidence), kExplains), crowded ? times(kWindowLength, kAllowance) : kScheduling);
  for (std::size_t i = 0; i < kCauses.size(); ++i) {
    // A quota draws a collection out.
    if (kCauses[i] == Cause::garbage_collection && own[rank_of(Cause::cpu_quota)] > times(own[i].value_or(0), kGross))
      continue;
    // A thread that is often blocked waits for a core each time that it wakes.
    if (i == kContention && own[kBlocked] && split_op(finding.op).system.empty() &&
        *own[kBlocked] - like[kBlocked] > std::max(least, *own[i] - like[i]))
      continue;
    if (kCauses[i] == Cause::slow_core && most_stolen(worker) <= least) continue;
    // While the hypervisor has the core, the shipper is late and the run queue stands still too.
    if (!own[i] || *own[i] - like[i] - (i == kPaused || i == kContention ? stolen : 0) <= least) continue;
    finding.cause = i == kContention && crowded && *own[i] < times(like[i], kOverdue) ? Cause::unknown : kCauses[i];
    finding.cause_part = std::min(kOne, of_window(*own[i]));
    return;
  }
  if (crowded && !finding.certain && 2 * *own[kContention] >= like[kContention]) {
    finding.cause_part = std::min(kOne, of_window(*own[kContention]));
    return;
  }
  if (!own.back() || (!finding.certain && finding.culprit.is_accused() && !shows_its_runs(now, finding))) return;
  if (finding.certain) {
    finding.cause = Cause::stuck;
  } else if (const Nanos half = times(time_lost(worker, evidence), kAlike);
             finding.culprit.is_accused() && worker.vitals.cpu_ns < half && own.back() >= half) {
    // Its like are blocked as long, for more records. It had too little of a core to have lost the time there.
    finding.cause = Cause::blocked;
    finding.cause_part = std::min(kOne, of_window(*own.back()));
  } else if (evidence.measure == "ns_per_record" && finding.culprit.is_accused()) {
    finding.computes = spares_other_work(now, finding);
    finding.cause = finding.computes || finding.unlike_work ? Cause::unknown : Cause::slow_core;
  } else if (evidence.measure == "ns_per_run" && finding.culprit.is_accused() &&
             evidence.value >= times(evidence.typical, kSlowestCore) &&
             worker.vitals.cpu_ns >= times(worker.total(&WorkerSummary::busy), kFlatOut)) {
    finding.cause = Cause::more_work;
  } else if (!finding.culprit.is_accused() && evidence.measure.starts_with("ns_")) {
    // The signs may be those of the worker's other operators.
    finding.computes = worker.vitals.cpu_ns >= times(time_lost(worker, evidence), kAlike) &&
                       worker.main_use() != nullptr && now.seen.ops[worker.main_use()->op] == finding.op;
  }
}

// A thread waits for a core each time that it wakes. If it has come to sleep so much that it would be grossly slow with
// a core of its own, moving it is no fix. A rival would slow the other workers of its process too.
void put_down_to_sleep(const Case& now, Finding& finding) {
  const WorkerFacts& worker = now.seen.workers.at(finding.witness.first);
  const auto stage = now.before.stages.find(finding.op);
  const std::optional<Nanos> blocked = losses_of(worker)[kBlocked];
  if (finding.cause != Cause::cpu_contention || finding.culprit.worker == kNobody || !blocked ||
      stage == now.before.stages.end() || !split_op(finding.op).system.empty())
    return;
  const Ratio awake = kOne - ratio(*blocked, time_worked(worker));
  if (times(awake, kGross) > kOne - stage->second.usual_blocked || *worker.vitals.run_queue_ns > 2 * *blocked) return;
  finding.cause = Cause::blocked;
  finding.cause_part = std::min(kOne, of_window(*blocked));
}

// Where its process's CPU time is not told, a process that has just been launched may be compiling its code.
void look_for_own_rival(const Case& now, Finding& finding) {
  const WorkerId id = finding.witness.first;
  finding.own_rival |= is_crowded_by_helpers(now, id);
  const bool is_relaunched = now.before.lessons > now.before.age;
  finding.warming |= !now.seen.workers.at(id).vitals.process_cpu_ns && now.before.age < kLasting && is_relaunched;
}

// Whether most of a stage's workers show the finding's cause, and would be about as quick as ever without it.
bool befalls_whole_stage(const Case& now, const Finding& finding) {
  if (!finding.evidence.measure.starts_with("ns_")) return false;
  int alike = 0;
  for (const WorkerId id : now.seen.ids()) {
    const WorkerFacts& worker = now.seen.workers[id];
    if (std::ranges::none_of(worker.uses, [&](const OpUse& use) { return now.seen.ops[use.op] == finding.op; }))
      continue;
    Finding own{.culprit = finding.culprit, .witness{id, kNobody}, .op = finding.op, .evidence = finding.evidence};
    find_in_worker(now, own);
    const Nanos busy = worker.total(&WorkerSummary::busy);
    const Nanos computed = std::min(worker.vitals.cpu_ns.value_or(busy), times(busy, kOne - own.cause_part));
    alike += own.cause == finding.cause && computed <= times(busy - time_lost(worker, own.evidence), kMarked) ? 1 : 0;
  }
  return 2 * alike > finding.members;
}

// A frame may end in its operator, as "Class.method in parse". The commonest operator comes first.
std::string commonest_frame(const std::vector<std::string>& frames) {
  const auto op_of = [](std::string_view frame) { return frame.substr(std::min(frame.size(), frame.find(" in "))); };
  const auto samples = [&](const std::string& frame) {
    return std::pair(std::ranges::count(frames, op_of(frame), op_of), std::ranges::count(frames, frame));
  };
  return frames.empty() ? "" : *std::ranges::max_element(frames, {}, samples);
}

// A link that lacks bandwidth delays its messages unevenly, as they queue. Latency delays them all alike. A queue that
// has filled does so too, so a link that was seen to queue is taken to go on doing so.
Cause cause_in_link(const Case& now, const Finding& finding) {
  const auto link = now.seen.links.find(finding.witness);
  // While TCP backs off, it sends little, and so little again. But then a message has waited for a time-out.
  const bool was_never_sent_again = link != now.seen.links.end() && link->second.woken_most < kRetransmission &&
                                    now.seen.workers.at(link->second.from).vitals.retransmissions == 0;
  if (!was_never_sent_again && lossy_network_at(now, finding.witness) != nullptr) return Cause::packet_loss;
  if (link == now.seen.links.end()) return Cause::unknown;
  const LinkDelays& delays = link->second;
  const WorkerFacts &sender = now.seen.workers.at(delays.from), &receiver = now.seen.workers.at(delays.to);
  if (loses_packets(sender.vitals)) return Cause::packet_loss;
  const auto known = now.before.links.find(finding.witness);
  const bool was_slow = known != now.before.links.end() && now.accuses(finding.witness);
  const bool all_late = delays.least > times(finding.evidence.typical * kMicrosecond, kLinkSpread);
  if (finding.fitful && !(all_late && was_slow)) {
    const bool resent = !sender.vitals.retransmissions || sender.vitals.retransmissions > 0;
    return resent && delays.woken_most >= kRetransmission ? Cause::packet_loss : Cause::unknown;
  }
  // A lone message is set beside the last on each of the fault's links.
  const auto was_as_late = [&](PieceId piece) {
    const auto last = now.before.links.find(piece);
    return last != now.before.links.end() &&
           std::abs(last->second.apparent - delays.least) <= times(delays.least, percent(2));
  };
  if (delays.woken + delays.queued < 2 && std::ranges::none_of(finding.pieces, was_as_late)) return Cause::unknown;
  const bool queued = std::ranges::any_of(now.before.tracks, [&](const Track& track) {
    return track.finding().cause == Cause::bandwidth && std::ranges::count(track.finding().pieces, finding.witness) > 0;
  });
  const bool grows = was_slow && delays.least > times(known->second.delay, kNotable);
  const Nanos waking = std::min(receiver.vitals.run_queue_ns.value_or(0), kScheduling);
  const bool even = delays.woken_sum <= delays.woken * times(delays.least, kNotable) &&
                    delays.woken_most - waking <= times(delays.least, kNotable);
  // The window in which a delay began is uneven too, so only those after it count.
  if (even && !((queued || grows) && now.before.incident.windows > 1)) return Cause::latency;
  if (!all_late) return Cause::unknown;
  // A receiver that pauses delays them unevenly too, which only its vital signs can rule out.
  return time_stopped(receiver, false) ? Cause::bandwidth : Cause::unknown;
}

// How long a thread that is queued most of the time may wait for its core: one that gets 1 part in n waits n turns.
Nanos longest_turn(const Case& now, int worker) {
  const segment::Vitals& signs = now.seen.workers.at(worker).vitals;
  if (!signs.cpu_ns || signs.run_queue_ns < times(kWindowLength, kAlike)) return 0;
  return scale(kScheduling, *signs.run_queue_ns + *signs.cpu_ns, std::max(*signs.cpu_ns, kScheduling));
}

// Within one host there is no wire: a message is on its way while its ends encode it, copy it or wait for a core to do
// so. If they did that for most of the time that it took, uneven delays say nothing against the network.
bool is_work_of_its_ends(const Case& now, const Finding& finding) {
  const auto link = now.seen.links.find(finding.witness);
  if (link == now.seen.links.end() || finding.cause == Cause::packet_loss) return false;
  const LinkDelays& delays = link->second;
  const int host = now.members[delays.from].host;
  if (host == kNobody || host != now.members[delays.to].host || delays.woken_most <= times(delays.least, kOverdue))
    return false;
  Nanos unrecorded = 0;
  for (const WorkerId end : {delays.from, delays.to}) {
    const WorkerFacts& worker = now.seen.workers[end];
    const Nanos awake = worker.vitals.cpu_ns.value_or(0) + worker.vitals.run_queue_ns.value_or(0);
    // A thread that spins while it waits is always awake.
    if (of_window(awake) < kFlatOut) unrecorded += std::max<Nanos>(0, awake - worker.total(&WorkerSummary::busy));
  }
  return 2 * unrecorded >= delays.woken_sum;
}

// A machine that lacks CPU is late to send and to deliver, in its kernel too, though some messages get through as
// quickly as ever. If either end lost more time than most workers, and more than any message did, the link is clear.
bool an_end_lacks_cpu(const Case& now, const Finding& finding) {
  const auto link = now.seen.links.find(finding.witness);
  const Nanos delay = link == now.seen.links.end()
                          ? finding.evidence.value * kMicrosecond
                          : std::min(finding.evidence.value * kMicrosecond,
                                     std::max(link->second.woken_most, link->second.queued_most));
  if (std::max(longest_turn(now, finding.witness.first), longest_turn(now, finding.witness.second)) > delay)
    return true;
  if (link == now.seen.links.end() || finding.cause == Cause::packet_loss ||
      link->second.least > times(finding.evidence.typical * kMicrosecond, kLinkSpread))
    return false;
  const auto lost = [](const WorkerFacts& worker) {
    return std::max(time_stopped(worker, true).value_or(0), worker.vitals.steal_ns.value_or(0));
  };
  std::vector<Nanos> all;
  for (WorkerId id = 0; id < now.members.size(); ++id) {
    if (now.members[id].is_live()) all.push_back(lost(now.seen.workers[id]));
  }
  const Nanos most = std::max(lost(now.seen.workers[link->second.from]), lost(now.seen.workers[link->second.to]));
  return most >= times(median(all), kGross) + std::max(kScheduling, link->second.woken_most);
}

}  // namespace

const Finding* lossy_network_at(const Case& now, PieceId piece) {
  for (const Track& track : now.before.tracks) {
    const Finding& known = track.finding();
    const auto reaches = [&](PieceId link) { return now.share_a_machine(link, piece); };
    if (track.accused && known.cause == Cause::packet_loss && std::ranges::any_of(known.pieces, reaches)) return &known;
  }
  return nullptr;
}

bool loses_packets(const segment::Vitals& signs) {
  return signs.retransmissions > 3 && ratio(*signs.retransmissions, signs.tcp_segments.value_or(0)) >= percent(1) / 4;
}

std::optional<Nanos> time_stopped(const WorkerFacts& worker, bool or_queued) {
  const segment::Vitals& signs = worker.vitals;
  if (!signs.stopped_ns && !signs.run_queue_ns) return std::nullopt;
  const Nanos queued = or_queued && !loses_packets(signs) ? signs.run_queue_ns.value_or(0) : 0;
  return signs.stopped_ns.value_or(0) + signs.runtime_pause_ns.value_or(0) +
         std::max(queued, signs.throttled_ns.value_or(0));
}

bool is_short_of_machine(const Case& now, WorkerId id, Nanos lost, bool or_queued) {
  const WorkerFacts& worker = now.seen.workers[id];
  Losses losses = losses_of(worker);
  if (!or_queued) losses[kContention].reset();
  if (losses[kContention]) *losses[kContention] -= times(worker.vitals.cpu_ns.value_or(0), now.before.usual_crowding);
  if (auto& stolen = losses[rank_of(Cause::slow_core)]) stolen = std::min(*stolen, most_stolen(worker));
  return std::ranges::any_of(std::span(losses).first(kBlocked), [&](const std::optional<Nanos>& loss) {
    return loss > std::max(times(lost, kExplains), kScheduling);
  });
}

bool is_newly_blocked(const WorkerFacts& worker, const Stage& stage) {
  return kOne - blocked_part(worker).value_or(0) < times(kOne - stage.usual_blocked, kAlike);
}

void learn_blocking(const Case& now, const std::string& op, Stage& stage) {
  std::vector<Ratio> parts;
  for (const auto& [id, instance] : stage.instances) {
    const WorkerFacts& worker = now.seen.workers[id];
    const OpUse* use = worker.main_use();
    if (const std::optional<Ratio> part = blocked_part(worker); part && use != nullptr && now.seen.ops[use->op] == op)
      parts.push_back(*part);
  }
  if (!parts.empty()) stage.usual_blocked = now.learn(stage.usual_blocked, median(std::move(parts)), stage.lessons);
}

void find_cause(const Case& now, Finding& finding) {
  // No one worker's signs say anything of how the work is divided.
  const std::string& measure = finding.evidence.measure;
  if (measure == "run_us" || measure == "tasks" || measure == "uneven_percent") return;
  const Trouble kind = finding.culprit.kind;
  const bool in_work = kind == Trouble::slow_worker || kind == Trouble::slow_operator || kind == Trouble::skew;
  if (finding.culprit.in_network() && finding.cause == Cause::unknown) {
    finding.cause = cause_in_link(now, finding);
    if (an_end_lacks_cpu(now, finding) || is_work_of_its_ends(now, finding))
      finding.excess = finding.fresh = finding.since_start = finding.off_path = 0;
  }
  if (!in_work || finding.witness.first == kNobody) return;
  const bool outside = !split_op(finding.op).system.empty();
  const bool is_load = measure == "work_percent" || measure == "records" || measure == "runs";
  if (kind == Trouble::skew || (is_load && finding.evidence.past > 0 && !outside)) {
    finding.cause = Cause::more_work;
  } else if (measure != "busy_percent" && !finding.by_signs) {
    find_in_worker(now, finding);
  }
  if (kind == Trouble::slow_worker) put_down_to_sleep(now, finding);
  if (finding.cause == Cause::cpu_contention) look_for_own_rival(now, finding);
  // A stop also falls in outside waits, and so does the wait for a core once the answer has come.
  const std::size_t in_waits = finding.culprit.is_accused() ? kContention + 1 : kOfProcess;
  const bool in_machine =
      finding.cause != Cause::unknown &&
      std::ranges::count(std::span(kCauses).first(outside ? in_waits : kCauses.size() - 1), finding.cause) > 0;
  if (in_machine && kind == Trouble::slow_operator && finding.members == 1) {
    finding.culprit = {Trouble::slow_worker, finding.witness.first};
    finding.pieces = {finding.witness};
  } else if (in_machine && kind == Trouble::slow_operator && !outside && !befalls_whole_stage(now, finding)) {
    finding.cause_part = 0;
    finding.cause = Cause::unknown;  // one instance's signs say nothing of the whole
  } else if (outside && !in_machine && kind != Trouble::skew) {
    finding.culprit.kind = Trouble::slow_dependency;
    finding.cause = Cause::blocked;
  }
  const WorkerFacts& worker = now.seen.workers[finding.witness.first];
  // A run may block on a socket, for the rest of a message that was lost.
  const bool on_socket =
      finding.cause == Cause::blocked && !outside && kind == Trouble::slow_worker && worker.vitals.retransmissions > 0;
  if (const Finding* network = on_socket ? lossy_network_at(now, finding.witness) : nullptr) {
    const Finding blocked = std::exchange(finding, *network);
    std::tie(finding.excess, finding.fresh, finding.since_start) =
        std::tie(blocked.excess, blocked.fresh, blocked.since_start);
  } else if (finding.certain) {
    finding.frame = worker.vitals.frame;
  } else if (!in_machine || finding.cause == Cause::slow_core) {
    finding.frame = commonest_frame(worker.frames);
  }
}

void follow_cause(const Case& now, const Finding& before, Finding& latest) {
  // Stops that have ceased do not explain the little slowness that is left.
  const bool stops_ceased = before.cause == Cause::paused && !latest.is_fitful() &&
                            latest.slowness < std::min(log_of(kGross), before.slowness / 3);
  const bool in_worker = latest.culprit.kind == Trouble::slow_worker;
  // A rival shows for as long as it slows a worker down, unless the window holds only a part of a step.
  const bool rival_has_gone = in_worker && before.cause == Cause::cpu_contention && now.span == 1 &&
                              now.seen.workers.at(latest.witness.first).vitals.run_queue_ns;
  const bool says_nothing = latest.cause == Cause::unknown && !latest.computes && !stops_ceased && !rival_has_gone;
  const int votes = std::clamp(before.cause_votes, 0, kRateSteps);
  if (!says_nothing && (latest.cause == before.cause || votes <= 1 || !in_worker || latest.computes || stops_ceased)) {
    latest.cause_votes = latest.cause == before.cause ? std::min(votes + 1, kRateSteps) : 1;
    return;
  }
  std::tie(latest.cause, latest.cause_part) = std::tie(before.cause, before.cause_part);
  latest.cause_votes = says_nothing ? votes : votes - 1;
  if (!says_nothing) latest.frame = before.frame;
}

void learn_crowding(const Case& now, Past& next) {
  Nanos queued = 0, cpu = 0;
  for (const WorkerFacts& worker : now.seen.workers) {
    queued = bounded(queued + worker.vitals.run_queue_ns.value_or(0));
    cpu = bounded(cpu + worker.vitals.cpu_ns.value_or(0));
  }
  if (cpu > 0) next.usual_crowding = now.learn(next.usual_crowding, ratio(queued, cpu), next.lessons);
}

bool restart_helps(const Finding& finding, int windows) {
  const bool is_whole_stage = finding.culprit.kind == Trouble::slow_operator && finding.members > 1;
  if (finding.warming || finding.computes || finding.may_pass || is_whole_stage) return false;
  switch (finding.cause) {
    case Cause::cpu_contention:
      return !finding.own_rival;
    case Cause::paused:
      return true;
    case Cause::garbage_collection:
      return finding.cause_part >= kLeastActive;  // a healthy heap takes a few percent too
    case Cause::slow_core:
      return windows >= kLasting;
    case Cause::unknown:
      return finding.culprit.kind == Trouble::silent_worker ||
             ((finding.culprit.kind == Trouble::slow_worker ||
               (finding.culprit.kind == Trouble::slow_operator && finding.members == 1)) &&
              finding.evidence.measure == "ns_per_record" && !is_crowded(finding) && !finding.unlike_work);
    default:
      return false;
  }
}

}  // namespace holdup::analysis
