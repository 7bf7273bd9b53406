#include "analysis/judge/recess.hpp"

namespace holdup::analysis {
namespace {

constexpr int kLongestBurst = 4;  // windows
constexpr std::size_t kRecessOpsKept = 8;

// The recess has returned, and has lasted `so_far` windows.
bool is_habit(const Case& now, int so_far, Recess& recess) {
  if (!recess.habitual) {
    const int period = std::max(now.before.age - so_far + 1, 1) - recess.first;
    // Outages come at any time, so a long stop must be punctual too.
    const bool punctual =
        times(period, kNotable) >= recess.first && period - recess.length <= times(recess.first, kNotable);
    recess.habitual = recess.first <= times(period, kGross) + 1 && (recess.length <= kMemory || punctual) &&
                      (!recess.is_burst || recess.halts || recess.length <= std::min(kLongestBurst, (period + 1) / 2));
    // It came too late to be the job's way.
    if (!recess.habitual) recess.first = kMostLessons;
  }
  return recess.habitual && so_far <= 2 * recess.length + 1;
}

// The part of the path that an operator takes in an ordinary window.
Ratio ordinary_share(const Case& now, const std::string& op) {
  const auto stage = now.before.stages.find(op);
  const bool is_rare = stage == now.before.stages.end() || kManyRuns * stage->second.lessons < now.before.lessons;
  return is_rare ? 0 : stage->second.usual_share;
}

// Its own operators are those that take far less of the path at other times.
void note_own_ops(const Case& now, Recess& recess) {
  const std::vector<Nanos> on_path = now.path.op_times(now.seen.ops.size());
  for (OpId op = 0; op < on_path.size() && recess.ops.size() < kRecessOpsKept; ++op) {
    if (of_window(on_path[op]) >= std::max(kExplains, times(ordinary_share(now, now.seen.ops[op]), kMostCredit)))
      recess.ops.insert(now.seen.ops[op]);
  }
}

// Returns whether the verdict is a habitual stop, and no longer than twice its usual.
bool follow_recess(const Case& now, Verdict& verdict) {
  Recess& recess = verdict.next.recess;
  const Finding* finding = verdict.findings.empty() ? nullptr : &verdict.findings.front();
  const bool stands = finding != nullptr && is_standing(*finding) && !finding->certain;
  if (finding == nullptr || stands) {
    // A first stop that went out of sight is not known to pass by itself.
    if (recess.length == 0 && recess.so_far > 0 && now.mostly_missing()) recess = {};
    const int longest = recess.halts && !recess.ops.empty()
                            ? std::clamp<int>(recess.first, kMemory, kLongestPhase / kWindowLength)
                            : kMemory;
    if (recess.first > 0 && recess.so_far <= longest && (recess.length == 0 || recess.so_far <= 2 * recess.length))
      recess.length = std::max(recess.length, recess.so_far);
    recess.so_far = 0;
    return false;
  }
  recess.so_far = std::min(recess.so_far, kMostLessons) + 1;
  const Culprit& culprit = finding->culprit;
  if (culprit.is_accused() || culprit.is_link() || culprit.kind == Trouble::restarting || !finding->cycle.empty() ||
      verdict.falls_behind)
    return false;
  const int age = std::max(now.before.age - recess.so_far + 1, 1);
  // A burst of work, as when windows fire, delays results without stopping them.
  const bool is_burst = culprit.kind == Trouble::slow_operator && finding->cause != Cause::blocked;
  const bool stops = finding->certain || verdict.symptom.stopped;
  const bool outweighs = stops && recess.is_burst && !recess.habitual && recess.length > 0 && finding->op != recess.op;
  if ((recess.first == 0 && (stops || is_burst)) || outweighs)
    recess = {.first = age, .so_far = recess.so_far, .op = finding->op, .is_burst = !stops};
  const bool stalls = culprit.kind == Trouble::stalled;
  if (recess.length == 0) {
    recess.stalls |= stalls;
    // A young job has yet to show which operators are its ordinary work.
    recess.halts |= verdict.symptom.stopped && now.before.lessons >= kTrustAfter * windows_in(now.before.usual_step);
    if (recess.first > 0) note_own_ops(now, recess);
    return false;
  }
  const bool elsewhere =
      !finding->op.empty() && !recess.op.empty() && finding->op != recess.op && !(recess.is_burst && is_burst);
  if (elsewhere || (stalls && !recess.stalls)) return false;
  // A long stop in which no operator works and input does not lack is an outage, however often it comes.
  if (culprit.kind == Trouble::unexplained && recess.op.empty() && recess.length > kLearning) return false;
  // A harm that follows hard on an accusation is part of that.
  const Incident& last = now.before.incident;
  if (last.finding.culprit.is_accused() && !last.standing && last.calm <= kRateSteps * now.span) return false;
  return is_habit(now, recess.so_far, recess);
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
  if (!recess.halts || recess.length == 0) return std::nullopt;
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
bool is_more_than_the_recess(const Verdict& verdict) {
  if (verdict.findings.empty()) return false;
  const Finding& finding = verdict.findings.front();
  const Recess& recess = verdict.next.recess;
  if (verdict.falls_behind) return true;
  const bool is_over = recess.in_ops > recess.length + 1 || (!finding.certain && verdict.symptom.halted.empty());
  return recess.ops.contains(finding.op) ? finding.culprit.is_accused() && is_over : finding.certain;
}

// Puts the tests back to where the last window left them, except those of machines that are slow in the recess itself.
void suspend_tests(const Case& now, Past& next) {
  const auto is_in_recess = [&](const Track& track) { return next.recess.ops.contains(track.finding().op); };
  std::erase_if(next.tracks,
                [&](const Track& track) { return !is_in_recess(track) || !track.finding().culprit.is_accused(); });
  std::ranges::remove_copy_if(now.before.tracks, std::back_inserter(next.tracks), is_in_recess);
  next.job = now.before.job;
  next.harm = now.before.harmed ? now.before.harm : HarmPast{.latency = next.harm.latency};
}

void take_interlude(const Case& now, const std::string& op, Verdict& verdict) {
  const Recess& recess = verdict.next.recess;
  suspend_tests(now, verdict.next);
  std::erase_if(verdict.findings, [&](const Finding& finding) {
    return !finding.certain || finding.culprit.is_accused() || !recess.ops.contains(finding.op);
  });
  if (verdict.findings.empty()) verdict.findings = {as_burst(recess, recess.in_ops, {.op = op})};
  verdict.second.reset();
  verdict.fading = false;
}

// The fault that was the verdict when the interlude began.
const Finding* find_hidden_fault(const Past& next) {
  const Incident& incident = next.incident;
  const auto track = std::ranges::find_if(
      next.tracks, [&](const Track& one) { return one.accused && one.finding().overlaps(incident.finding); });
  const bool goes_on = incident.goes_on() && !incident.standing && !incident.faded && track != next.tracks.end();
  return goes_on ? &track->finding() : nullptr;
}

}  // namespace

void allow_for_recess(const Case& now, Verdict& verdict) {
  Recess& recess = verdict.next.recess;
  const std::optional<std::string> op = find_own_op(now, recess);
  // An operator that has been named as a fault does not begin a recess by easing for a moment.
  const Incident& last = now.before.incident;
  const bool is_fault =
      last.goes_on() && !last.standing && last.finding.confirmed && recess.ops.contains(last.finding.op);
  recess.in_ops = op ? std::min(recess.in_ops, kMostLessons) + 1 : 0;
  verdict.in_interlude = op && !is_fault && !is_more_than_the_recess(verdict) && is_habit(now, recess.in_ops, recess);
  if (verdict.in_interlude) {
    recess.so_far = std::max(std::min(recess.so_far, kMostLessons) + 1, recess.in_ops);
    take_interlude(now, *op, verdict);
  } else if (!follow_recess(now, verdict)) {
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
