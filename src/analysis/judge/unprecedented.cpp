#include "analysis/judge/unprecedented.hpp"

#include <numeric>
#include <ranges>

namespace holdup::analysis {
namespace {

constexpr int kMostOfAWindow = 6;  // slices

Sort sort_of(const Finding& suspect) {
  if (suspect.culprit.in_network()) return suspect.fitful ? Sort::late_messages : Sort::delay;
  if (suspect.culprit.kind == Trouble::skew) return Sort::load;
  return suspect.is_fitful() ? Sort::pause : Sort::dearer_work;
}

// The logarithm of how many times too long it takes, where a wait is twofold once it is more than bad luck. Hosts take
// time in bursts of any size, so stolen time does not count.
Ratio size_of(const Case& now, const Finding& suspect) {
  const auto& [measure, value] = std::tie(suspect.evidence.measure, suspect.evidence.value);
  // New work has nothing to be set beside. A worker that works off what a fault has left has more than its like.
  const bool may_catch_up =
      suspect.culprit.kind == Trouble::skew && now.before.harmed && now.before.incident.finding.confirmed;
  if (suspect.witness.first == kNobody || measure == "work_percent" || may_catch_up) return 0;
  const Nanos stolen = now.seen.workers.at(suspect.witness.first).vitals.steal_ns.value_or(0);
  const Ratio own = suspect.culprit.kind == Trouble::slow_worker ? kOne - std::min(kFlatOut, of_window(stolen)) : kOne;
  if (measure != "pause_us" && measure != "delay_us") return suspect.slowness + log_of(own);
  const Nanos length = times(value * kMicrosecond, own);
  return log_of(ratio(times(length, kOverdue), suspect.is_fitful() ? kGrossPause : kScheduling));
}

// It had time to spare until now, and has had none for most of the window. So work piles up before it, which delays
// results that are not yet due. A task would fill any worker's time.
bool is_newly_overrun(const Case& now, WorkerId id) {
  const WorkerFacts& worker = now.seen.workers.at(id);
  const Member& before = now.before.members.at(id);
  const auto is_full = [](const WorkerSummary& slice) { return ratio(slice.busy, kSliceLength) >= kFlatOut; };
  return times(before.usual_busy, kGross) < kOne && before.overtime == 0 && worker.tasks.empty() &&
         std::ranges::all_of(std::span(worker.slices).last(kMostOfAWindow), is_full);
}

// Whether the worker got through its events far faster in `part` of its slices than in the `whole`, as it would before
// or after a fault.
bool is_quicker_in(std::span<const WorkerSummary> part, std::span<const WorkerSummary> whole) {
  const auto share_of = [&](std::int64_t WorkerSummary::*field) {
    const auto add = [field](std::int64_t sum, const WorkerSummary& slice) { return sum + slice.*field; };
    const auto sum = [&](auto slices) { return std::accumulate(slices.begin(), slices.end(), std::int64_t{0}, add); };
    return ratio(sum(part), sum(whole));
  };
  return share_of(&WorkerSummary::events) >= times(share_of(&WorkerSummary::busy), kGross);
}

// From the window's first fifth to its end.
bool is_evenly_slow(std::span<const WorkerSummary> slices) {
  for (std::size_t at = 2; at < slices.size(); at += 2) {
    if (is_quicker_in(slices.subspan(at, 2), slices.subspan(2))) return false;
  }
  return true;
}

bool is_always_late(const Case& now, PieceId id) {
  const auto link = now.seen.links.find(id);
  return link != now.seen.links.end() && link->second.least >= kScheduling &&
         link->second.woken + link->second.queued >= kManyRuns;
}

}  // namespace

RunnerUp as_runner_up(const Case& now, const Finding& suspect) {
  return {.excess = suspect.excess,
          .slowness = suspect.slowness,
          .witness = suspect.witness,
          .old_link = suspect.culprit.in_network() && is_standing(suspect),
          .sort = sort_of(suspect),
          .size = size_of(now, suspect)};
}

void forget_confirmed(const Case& now, Past& next) {
  const Incident& incident = now.before.incident;
  if (incident.began == 0 || !incident.finding.confirmed || !incident.finding.culprit.is_accused() ||
      incident.calm > kRateSteps)
    return;
  for (RunnerUp& passed : next.noise | std::views::join) {
    if (now.share_a_machine(passed.witness, incident.finding.witness)) passed.size = 0;
  }
}

bool is_unprecedented(const Case& now, const Finding& suspect, const Track& track, const Past& next) {
  if (!suspect.culprit.is_accused() || suspect.fresh < std::max(kAboutFifth, suspect.excess / 2) ||
      std::ssize(next.noise) < kLearning)
    return false;
  Ratio least = log_of(kOverdue);
  const auto set_beside = [&](const std::vector<RunnerUp>& others, bool may_be_itself) {
    for (const RunnerUp& other : others) {
      if (other.sort == sort_of(suspect) && !(may_be_itself && now.share_a_machine(other.witness, suspect.witness)))
        least = std::max(least, other.size + log_of(kGross));
    }
  };
  set_beside(next.runners_up, true);
  // While it is tested, it may be off the path for a window.
  for (int age = 0; age < std::ssize(next.noise); ++age)
    set_beside(next.noise.rbegin()[age], track.borne_out > 0 && age <= track.borne_out + track.quiet);
  return size_of(now, suspect) >= least;
}

bool is_sustained(const Case& now, const Symptom& symptom, const Finding& suspect, Ratio evidence) {
  if (now.span > 1 || !symptom.harm || evidence <= 0) return false;
  const bool is_costly = evidence == kOne;
  if (suspect.culprit.in_network()) return is_costly && !suspect.fitful && is_always_late(now, suspect.witness);
  const WorkerFacts& worker = now.seen.workers.at(suspect.witness.first);
  const auto [shorter, longer] = std::minmax({worker.longest_run(), now.seen.running_for(worker)});
  // One long run may be a hiccup. A worker that has stopped again has had two.
  if (suspect.is_fitful()) {
    const Nanos usual_run = suspect.evidence.typical * kMicrosecond;
    return is_costly && usual_run > 0 && shorter >= std::max(kGrossPause, kManyRuns * usual_run);
  }
  if (longer >= kWindowLength / kRateSteps) return false;
  const bool overrun = is_newly_overrun(now, suspect.witness.first);
  if (suspect.culprit.kind != Trouble::slow_worker) return suspect.culprit.kind == Trouble::skew && overrun;
  const std::span slices(worker.slices);
  return overrun ? !is_quicker_in(slices.last(kRateSteps), slices)
                 : is_costly && symptom.is_slower() && is_evenly_slow(slices);
}

}  // namespace holdup::analysis
