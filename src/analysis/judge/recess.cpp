#include "analysis/judge/recess.hpp"

#include "analysis/judge/lull.hpp"
#include "analysis/judge/progress.hpp"

namespace holdup::analysis {
namespace {

constexpr int kLongestBurst = 4;  // windows
constexpr std::size_t kRecessOpsKept = 8, kChoresKept = 3;

// The recess has returned, and has lasted `so_far` windows.
bool is_habit(const Case& now, int so_far, Recess& recess, Ratio leeway = kNotable) {
  if (!recess.habitual) {
    const int period = std::max(now.before.age - so_far + 1, 1) - recess.first;
    // Outages come at any time, so a long stop must be punctual too, and so must that of one worker.
    const bool punctual =
        times(period, leeway) >= recess.first && period - recess.length <= times(recess.first, leeway);
    recess.habitual = recess.first <= times(period, kGross) + 1 &&
                      (punctual || (recess.length <= kMemory && !recess.of_a_worker)) &&
                      (!recess.is_burst || recess.halts || recess.length <= std::min(kLongestBurst, (period + 1) / 2));
    // It came too late to be the job's way.
    if (!recess.habitual) recess.first = kMostLessons;
  }
  return recess.habitual && so_far <= 2 * recess.length + 1;
}

// The part of the path that an operator takes in an ordinary window.
Ratio ordinary_share(const Case& now, const std::string& op) {
  return now.is_rare(op) ? 0 : now.before.stages.at(op).usual_share;
}

// Its own operators are those that take far less of the path at other times.
void note_own_ops(const Case& now, Recess& recess) {
  const std::vector<Nanos> on_path = now.path.op_times(now.seen.ops.size());
  for (OpId op = 0; op < on_path.size() && recess.ops.size() < kRecessOpsKept; ++op) {
    if (of_window(on_path[op]) >= std::max(kExplains, times(ordinary_share(now, now.seen.ops[op]), kMostCredit)))
      recess.ops.insert(now.seen.ops[op]);
  }
}

// The most windows that its first time may last, if it is to become a habit.
int longest_first(const Recess& recess) {
  return recess.halts && !recess.ops.empty() ? std::clamp<int>(recess.first, kMemory, kLongestPhase / kWindowLength)
                                             : kMemory;
}

void end_recess(const Case& now, Recess& recess, int longest = 0) {
  // A first stop that went out of sight is not known to pass by itself.
  if (recess.length == 0 && recess.so_far > 0 && now.mostly_missing()) recess = {};
  if (recess.first > 0 && recess.so_far <= std::max(longest, longest_first(recess)) &&
      (recess.length == 0 || recess.so_far <= 2 * recess.length))
    recess.length = std::max(recess.length, recess.so_far);
  recess.so_far = 0;
}

// The job has stopped for a whole stage that is no part of its ordinary work.
bool may_be_a_chore(const Case& now, const Verdict& verdict) {
  if (verdict.findings.empty() || !verdict.symptom.stopped || verdict.falls_behind || now.carries_a_fault() ||
      verdict.next.restarts > 0 || verdict.next.failed_for > 0)
    return false;
  const Finding& finding = verdict.findings.front();
  return !finding.culprit.op.empty() && now.is_rare(finding.op) && !is_imposed(finding);
}

// Workers stand in their ordinary work, and are not seen to compute as they do when windows fire. An outside system
// is part of that work however little of its time it usually takes.
bool may_be_an_outage(const Case& now, const Finding& finding, const Recess& recess) {
  return finding.certain && !finding.culprit.op.empty() && !now.is_rare(finding.op) &&
         (!recess.ops.contains(finding.op) || !split_op(finding.op).system.empty()) &&
         now.seen.workers.at(finding.witness.first).vitals.cpu_ns < kWindowLength / kLearning;
}

// No run of the operator had ended before this stop. Runs that were too brief to stop the job count too.
bool is_first_stop_in(const Finding& finding, const Recess& recess, const Verdict& verdict) {
  const auto stage = verdict.next.stages.find(finding.op);
  if (stage == verdict.next.stages.end() || stage->second.lessons >= kRateSteps || finding.evidence.typical > 0)
    return false;
  const Nanos halted = verdict.symptom.halted_for / kWindowLength + 2;
  return std::ranges::all_of(stage->second.instances, [&](const auto& entry) {
    return entry.second.size == 0 || std::max(entry.second.age, recess.so_far) <= halted;
  });
}

// One worker holds up the others' step in an operator that is otherwise a trifle, as when it saves the model. Nothing
// is seen to be wrong with its machine.
bool may_be_a_workers_chore(const Case& now, const Finding& finding) {
  const bool is_at_work =
      finding.cause == Cause::unknown || finding.cause == Cause::blocked || finding.cause == Cause::stuck;
  return finding.culprit.kind == Trouble::slow_worker && finding.certain && is_at_work && now.totals.in_lock_step &&
         ordinary_share(now, finding.op) < kAllowance;
}

// A wait for input counts as an operator, so that a habit of either kind does not excuse the other.
std::string where_it_stops(const Finding& finding) {
  return finding.culprit.kind == Trouble::starved ? join_op("", "input") : finding.op;
}

// Returns whether the verdict is a habitual stop, and no longer than twice its usual.
bool follow_recess(const Case& now, Recess& recess, Verdict& verdict) {
  const Finding* finding = verdict.findings.empty() ? nullptr : &verdict.findings.front();
  const bool stands = finding != nullptr && is_standing(*finding) && !finding->certain;
  if (finding == nullptr || stands) {
    end_recess(now, recess);
    return false;
  }
  recess.so_far = std::min(recess.so_far, kMostLessons) + 1;
  const Culprit& culprit = finding->culprit;
  if (culprit.kind == Trouble::starved) recess.so_far = std::max(recess.so_far, verdict.next.lull.so_far);
  const bool of_a_worker = recess.length == 0 && may_be_a_workers_chore(now, *finding);
  if ((culprit.is_accused() && !of_a_worker) || culprit.is_link() || culprit.kind == Trouble::restarting ||
      !finding->cycle.empty() || verdict.falls_behind || is_imposed(*finding))
    return false;
  const int age = std::max(now.before.age - recess.so_far + 1, 1);
  // A burst of work, as when windows fire, delays results without stopping them. A wait is no work.
  const bool is_burst = culprit.kind == Trouble::slow_operator && finding->cause != Cause::blocked &&
                        finding->cause != Cause::cpu_contention;
  const bool stops = finding->certain || verdict.symptom.stopped;
  const bool outweighs = stops && recess.is_burst && !recess.habitual && recess.length > 0 && finding->op != recess.op;
  if ((recess.first == 0 && (stops || is_burst)) || outweighs)
    recess = {.first = age, .so_far = recess.so_far, .op = finding->op, .is_burst = !stops};
  const bool stalls = culprit.kind == Trouble::stalled;
  const std::string op = where_it_stops(*finding);
  if (recess.length == 0) {
    recess.stalls |= stalls;
    recess.of_a_worker |= of_a_worker;
    if (recess.op.empty() && culprit.kind == Trouble::starved) recess.op = op;
    // A young job has yet to show which operators are its ordinary work.
    recess.halts |= verdict.symptom.stopped && now.before.lessons >= kTrustAfter * windows_in(now.before.usual_step);
    if (recess.first > 0) note_own_ops(now, recess);
    recess.may_be_outage |= recess.halts && may_be_an_outage(now, *finding, recess);
    recess.may_be_outage &= std::ranges::none_of(recess.ops, [&](const std::string& own) { return now.is_rare(own); });
    // A stream's input does not wait for it.
    const auto feeds = [](const Member& m) { return m.source && !m.receives && !m.entries.known; };
    const bool is_stream = now.totals.readers.telling > 0 || std::ranges::any_of(now.members, feeds);
    verdict.may_be_routine = recess.halts && !is_stream && !find_unserved(now) &&
                             recess.so_far <= longest_first(recess) && may_be_a_chore(now, verdict) &&
                             is_first_stop_in(*finding, recess, verdict);
    return false;
  }
  const bool elsewhere = !op.empty() && !recess.op.empty() && op != recess.op && !(recess.is_burst && is_burst);
  if (elsewhere || (stalls && !recess.stalls)) return false;
  // A long stop in which no operator works and input does not lack is an outage, however often it comes.
  if (culprit.kind == Trouble::unexplained && recess.op.empty() && recess.length > kLearning) return false;
  if (culprit.kind == Trouble::slow_dependency && recess.may_be_outage && recess.length > kLearning) return false;
  // A harm that follows hard on an accusation is part of that.
  const Incident& last = now.before.incident;
  if (last.finding.culprit.is_accused() && !last.standing && last.calm <= kRateSteps * now.span) return false;
  if (!is_habit(now, recess.so_far, recess)) return false;
  for (Finding& each : verdict.findings) each.guessed |= recess.may_be_outage;
  return !recess.may_be_outage;
}

// A burst passes through several stages, and may be over before any of them stands out.
Finding as_burst(const Recess& recess, int so_far, const Finding& shown) {
  const std::string& op = shown.op.empty() ? recess.op : shown.op;
  return {.culprit{.kind = split_op(op).system.empty() ? Trouble::slow_operator : Trouble::slow_dependency, .op = op},
          .op = op,
          .evidence{"burst_ms", so_far * kWindowLength / kMillisecond, recess.length * kWindowLength / kMillisecond},
          .excess = std::max<Ratio>(shown.excess, 1),
          .cause = Cause::more_work};
}

// The operator of the recess that has most of the path, if they have enough of it together to begin or to prolong a
// stop.
std::optional<std::string> find_own_op(const Case& now, const Recess& recess) {
  if (!recess.halts || recess.length == 0 || recess.may_be_outage) return std::nullopt;
  const std::vector<Nanos> on_path = now.path.op_times(now.seen.ops.size());
  std::pair<Nanos, std::string> most;
  Nanos all = 0;
  for (OpId op = 0; op < on_path.size(); ++op) {
    if (!recess.ops.contains(now.seen.ops[op])) continue;
    all += std::max<Nanos>(0, on_path[op] - times(kWindowLength, ordinary_share(now, now.seen.ops[op])));
    most = std::max(most, {on_path[op], now.seen.ops[op]});
  }
  return of_window(all) >= (recess.in_ops > 0 ? kAllowance : kExplains) ? std::optional(most.second) : std::nullopt;
}

// Workers leave a recess one by one, so the last of them stands out only once it should be over.
bool is_more_than_the_recess(const Recess& recess, const Verdict& verdict) {
  if (verdict.findings.empty()) return false;
  const Finding& finding = verdict.findings.front();
  if (verdict.falls_behind) return true;
  const bool is_over =
      recess.in_ops > recess.length + 1 || (!finding.certain && verdict.symptom.halted.empty() && !recess.of_a_worker);
  return recess.ops.contains(finding.op) ? finding.culprit.is_accused() && is_over : finding.certain;
}

// Puts the tests back to where the last window left them, except those of machines that are slow in the recess itself.
void suspend_tests(const Case& now, const Recess& recess, Past& next) {
  const auto is_in_recess = [&](const Track& track) { return recess.ops.contains(track.finding().op); };
  std::erase_if(next.tracks, [&](const Track& track) {
    return !is_in_recess(track) || !track.finding().culprit.is_accused() || recess.of_a_worker;
  });
  std::ranges::remove_copy_if(now.before.tracks, std::back_inserter(next.tracks), is_in_recess);
  next.job = now.before.job;
  next.harm = now.before.harmed ? now.before.harm : HarmPast{.latency = next.harm.latency};
}

void take_interlude(const Case& now, const Recess& recess, const std::string& op, Verdict& verdict) {
  suspend_tests(now, recess, verdict.next);
  std::erase_if(verdict.findings, [&](const Finding& finding) {
    return !finding.certain || finding.culprit.is_accused() || !recess.ops.contains(finding.op);
  });
  if (verdict.findings.empty()) verdict.findings = {as_burst(recess, recess.in_ops, {.op = op})};
  verdict.second.reset();
  verdict.fading = false;
}

// Results are far later than usual, or something else than the input has stopped the job.
bool is_more_than_a_lull(const Case& now, const Verdict& verdict) {
  const bool has_one_source = std::ranges::count_if(now.members, &Member::source) == 1;
  const auto is_another_root = [&](const Finding& finding) {
    const Culprit& culprit = finding.culprit;
    return finding.certain && (culprit.kind != Trouble::starved || (culprit.worker != kNobody && !has_one_source));
  };
  const Incident& last = now.before.incident;
  return verdict.falls_behind || std::ranges::any_of(verdict.findings, is_another_root) ||
         (last.goes_on() && !last.standing && is_another_root(last.finding)) ||
         (verdict.symptom.latency >= kOverdue && verdict.symptom.sure_harm > 0);
}

// Returns whether the window is a habitual lull, and no more than that.
bool follow_lull(const Case& now, Verdict& verdict) {
  Recess& lull = verdict.next.lull;
  const std::optional<LowInput> input = find_low_input(now);
  if (!input && !is_still_in_first_lull(now)) {
    end_recess(now, lull, kLongestPhase / kWindowLength);
    return false;
  }
  lull.so_far = std::min(lull.so_far, kMostLessons) + 1;
  if (!input) return false;
  if (lull.first == 0) std::tie(lull.first, lull.usual_input) = std::pair(std::max(now.before.age, 1), input->usual);
  // Gaps with no input at all are learnt as a part of the job's step.
  if (!lull.habitual && input->part == 0 && verdict.symptom.halted_for > kWindowLength * 3 / 2)
    lull.first = kMostLessons;
  const bool is_usual =
      lull.length > 0 && is_habit(now, lull.so_far, lull, kGross) && lull.so_far <= times(lull.length, kMarked) + 1;
  verdict.has_run_dry = !is_usual && lull.so_far > 1 && input->is_lull && input->part > 0 && input->part < kCollapsed;
  return is_usual && input->is_lull && !is_more_than_a_lull(now, verdict);
}

// The tests stay as the last window with input left them, and so does the incident.
void take_lull(const Case& now, Verdict& verdict) {
  const Past& before = now.before;
  const Incident& incident = before.incident;
  const bool goes_on = incident.goes_on() && !incident.faded && !incident.finding.certain;
  const bool shows = std::ranges::any_of(verdict.next.tracks, [&](const Track& track) {
    return track.accused && track.quiet == 0 && track.finding().overlaps(incident.finding);
  });
  verdict = {.symptom{.since_output = verdict.symptom.since_output},
             .in_recess = true,
             .in_interlude = true,
             .awaits_input = goes_on && !shows && !incident.standing,
             .next = std::move(verdict.next)};
  if (goes_on) verdict.findings = {incident.finding};
  Past& next = verdict.next;
  std::tie(next.tracks, next.job, next.harm, next.supply) =
      std::tie(before.tracks, before.job, before.harm, before.supply);
  // A machine may recover meanwhile, so the first window with input must bear its accusation out.
  const auto accuses_a_machine = [](const Track& track) {
    return track.accused && track.finding().culprit.is_accused();
  };
  if (!goes_on) std::erase_if(next.tracks, accuses_a_machine);
  for (Track& track : next.tracks) track.doubt = accuses_a_machine(track) ? kClear - 1 : track.doubt;
}

// The recess that the window may be part of. All others are over.
Recess& choose_recess(const Case& now, Verdict& verdict) {
  Recess& first = verdict.next.recess;
  std::vector<Recess>& chores = verdict.next.chores;
  std::erase_if(chores, [](const Recess& chore) { return chore.first == 0; });
  const std::string op = verdict.findings.empty() ? "" : verdict.findings.front().op;
  const auto has_the_window = [&](const Recess& recess) { return recess.ops.contains(op) || find_own_op(now, recess); };
  const auto begins = [](const Recess& recess) {
    return recess.length == 0 && (recess.first == 0 || recess.so_far > 0);
  };
  const auto find = [&](const auto& fits) -> Recess* {
    const auto chore = std::ranges::find_if(chores, fits);
    return fits(first) ? &first : chore == chores.end() ? nullptr : &*chore;
  };
  Recess* chosen = find(has_the_window);
  if (chosen == nullptr) chosen = find(begins);
  const bool is_a_workers = !verdict.findings.empty() && may_be_a_workers_chore(now, verdict.findings.front());
  if (chosen == nullptr && (is_a_workers || may_be_a_chore(now, verdict))) {
    if (chores.size() >= kChoresKept) chores.erase(std::ranges::min_element(chores, {}, &Recess::habitual));
    chosen = &chores.emplace_back();
  }
  if (chosen == nullptr) chosen = &first;
  const auto end_unless_chosen = [&](Recess& recess) {
    if (&recess == chosen) return;
    end_recess(now, recess);
    recess.in_ops = 0;
  };
  end_unless_chosen(first);
  std::ranges::for_each(chores, end_unless_chosen);
  return *chosen;
}

}  // namespace

bool is_imposed(const Finding& finding) {
  return finding.certain && (finding.cause == Cause::paused || finding.cause == Cause::garbage_collection);
}

const Finding* find_hidden_fault(const Past& next) {
  const Incident& incident = next.incident;
  const auto track = std::ranges::find_if(
      next.tracks, [&](const Track& one) { return one.accused && one.finding().overlaps(incident.finding); });
  const bool goes_on = incident.goes_on() && !incident.standing && !incident.faded && track != next.tracks.end();
  return goes_on ? &track->finding() : nullptr;
}

void allow_for_recess(const Case& now, Verdict& verdict) {
  if (follow_lull(now, verdict)) return take_lull(now, verdict);
  Recess& recess = choose_recess(now, verdict);
  const std::optional<std::string> op = find_own_op(now, recess);
  // An operator that has been named as a fault does not begin a recess by easing for a moment.
  const Incident& last = now.before.incident;
  const bool is_fault =
      last.goes_on() && !last.standing && last.finding.confirmed && recess.ops.contains(last.finding.op);
  recess.in_ops = op ? std::min(recess.in_ops, kMostLessons) + 1 : 0;
  verdict.in_interlude =
      op && !is_fault && !is_more_than_the_recess(recess, verdict) && is_habit(now, recess.in_ops, recess);
  if (verdict.in_interlude) {
    recess.so_far = std::max(std::min(recess.so_far, kMostLessons) + 1, recess.in_ops);
    take_interlude(now, recess, *op, verdict);
  } else if (!follow_recess(now, recess, verdict)) {
    return;
  } else if (recess.is_burst && !verdict.findings.front().certain) {
    verdict.findings = {as_burst(recess, recess.so_far, verdict.findings.front())};
  }
  verdict.in_recess = true;
  verdict.findings.front().since_start = 0;
  verdict.cost = std::min(verdict.cost, ratio(recess.length, recess.first + recess.length));
  if (const Finding* fault = verdict.in_interlude ? find_hidden_fault(verdict.next) : nullptr) {
    verdict.findings = {*fault};
    verdict.cost = 0;
  } else if (!last.standing) {
    verdict.next.incident = {};
  }
}

}  // namespace holdup::analysis
