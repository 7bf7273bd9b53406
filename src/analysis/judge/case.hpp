// A window's observation joined with what the previous report knew: all that the judge and the report draw on.
#pragma once

#include "analysis/judge/measures/totals.hpp"
#include "analysis/judge/parameters.hpp"
#include "analysis/judge/past.hpp"
#include "analysis/slice/outside.hpp"

namespace holdup::analysis {

// Rounded up, and bounded.
inline int windows_in(Nanos step) {
  return static_cast<int>(std::clamp<Nanos>((step + kWindowLength - 1) / kWindowLength, 1, 2 * kMemory));
}

struct Case {
  // `past` has a member for each worker.
  Case(const Observation& observation, const Past& past);
  // Of a focus. It copies every figure of the whole job, and leaves what has an entry for each worker to the caller.
  Case(const Case& of_job, const Observation& observation, const Past& past);

  // With all of the job's workers, where this one may have only a focus. Its indexes are its own.
  const Case& job() const { return whole == nullptr ? *this : *whole; }

  const Case* whole = nullptr;
  const Observation& seen;
  const Past& before;
  std::set<std::string> fillers;
  std::vector<Member> members;
  JobTotals totals;
  Arrears arrears;
  PathFacts path;
  std::vector<Ratio> dilution;
  Nanos path_step = 0, step = 0;
  int span = 1;               // windows in a step, rounded up
  Nanos active = 0;           // the path's time at work in a window, over about a step
  Nanos longest_running = 0;  // of the runs that have not ended

  int since_end = 0;      // slices since a worker last ended
  Ratio usual_burst = 0;  // as measures/overtime.hpp explains

  bool on_one_host = true;  // so sharing it says nothing
  bool keeps_up = false;    // its paths end at its input, so it does all that it is given

  bool has_gaps = false;  // its paths lead into missing events, so their lengths and their ends say nothing

  // Its driver's pauses are shorter than its latest results were late, so it had its input and held the work back.
  bool withholds = false;

  // A source that waits for an outside system is waiting for its input.
  bool is_input(WorkerId id, std::string_view op) const {
    return members.at(id).source && !split_op(op).system.empty();
  }
  // If slices were shed, the rest may hold any part of a long step. Costs and delays are true all the same.
  bool shows_speed() const;
  bool shows_loads() const;
  bool is_flat_out() const { return !keeps_up && of_window(active) >= kFlatOut; }
  // Whether it stood accused in the last window.
  bool accuses(const Culprit& culprit) const;
  bool accuses(PieceId piece) const;
  // The same number for workers that have a named process or host in common.
  int machine_of(int worker) const;
  // Whether two pieces have a worker, or a named process or host, in common.
  bool share_a_machine(PieceId a, PieceId b) const;
  // How the number of workers whose events are lacking compares with that of the others.
  std::strong_ordering missing_against_rest() const;
  bool mostly_missing() const { return std::is_gt(missing_against_rest()); }
  // Whether so much is lacking that a window without a finding is no all-clear: half of the workers or of the path,
  // all the outputs, or any slice of every worker.
  bool is_blind() const;
  // Whether a worker has fallen silent while the cluster was away. It may have run on, or ended, or failed.
  bool is_silenced_by_cluster() const;
  // That, or events were dropped meanwhile. Such a window says nothing of whether the job is harmed.
  bool lacks_through_cluster() const;
  // Whether nothing is seen to run, while all that put out results say that they lose events. An adapter does so for
  // work that it cannot record, so the job need not have stopped.
  bool has_lost_sight() const;
  // One worker has run alone so far, as a driver does before its first task.
  bool is_preparing() const;
  bool has_past() const { return before.lessons >= kLeastPast * windows_in(before.usual_step); }
  // It runs in few of the job's ordinary windows, if in any.
  bool is_rare(const std::string& op) const;
  // Whether a fault that the job had before it started again is not yet known to be over.
  bool carries_a_fault() const {
    const Incident& incident = before.incident;
    return incident.began != 0 && incident.began < seen.spec.window - before.age && !incident.standing &&
           incident.calm <= kRateSteps * span;
  }
  // A mean over about a step.
  Nanos smooth(Nanos mean, Nanos value) const { return mean + (value - mean) / span; }
  // Moves what is usual toward this window's value. `lessons` came before.
  std::int64_t learn(std::int64_t usual, std::int64_t value, int lessons) const {
    return usual + (value - usual) / std::clamp(lessons + 1, 1, kLearning * span);
  }
  // Time on the path as a part of the job's, as that worker's crew feels it.
  Ratio of_job(Nanos time, WorkerId worker) const {
    const Nanos whole = withholds ? kWindowLength : std::max(active, times(kWindowLength, kLeastActive));
    return std::min(kOne, scale(time, dilution.at(worker), whole));
  }
  // When something that usually takes this long is overdue.
  Nanos overdue(Nanos usual = 0) const {
    return std::max(kPatience, times(std::max({usual, step, before.usual_step}), kOverdue));
  }
};

// The part of `actual` that is beyond `expected`.
constexpr Ratio beyond(std::int64_t actual, std::int64_t expected) {
  return actual > expected ? kOne - ratio(std::max<std::int64_t>(expected, 0), actual) : 0;
}

// Sets `value` beside the `sorted` values of its like, but for the one at the place `own`. All are shown in `unit`s.
Evidence compare(std::string measure, std::int64_t value, std::int64_t typical, std::span<const std::int64_t> sorted,
                 std::int64_t unit, std::size_t own = SIZE_MAX);

}  // namespace holdup::analysis
